# An overloaded node gives HLS viewers no answer (partly open)

- **Found by** a model that compared the documents with the promise of an explicit refusal.
- **Symptom.** An edge without spare CPU time closed the connection of a viewer that had lost its slot, with no response.
- **Cause.** The request was aborted like a new connection, although its handshake was already paid for.
- **Fix.** It gets the usual refusal with `Retry-After`, and the connection is then closed.
- **New connections** were all closed, however few came, also those of admitted players. A full edge now accepts 30 per second for each core that it can get.
- **Open.** Further ones are still closed without an answer, because an answer costs the TLS handshake that the node has no time for.
- **Cost.** One short response for each such connection, and up to about 3% of the CPU time for the handshakes; neither was measured.
- **Tests.** `TestOverloadedEdgeAnswersAConnectedViewerWithoutASlot`, `TestClosedGateAdmitsCallersWithinItsRate`, and `TestShedViewerGetsRetryAfter`, which is expected to fail.
