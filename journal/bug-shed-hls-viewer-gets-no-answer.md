# An overloaded node gives HLS viewers no answer (partly open)

- **Found by** a model that compared the documents with the promise of an explicit refusal.
- **Symptom.** An edge without spare CPU time closed the connection of a viewer that had lost its slot, with no response.
- **Cause.** The request was aborted like a new connection, although its handshake was already paid for.
- **Fix.** It gets the usual refusal with `Retry-After`, and the connection is then closed.
- **Open.** A new connection is still closed without an answer, because an answer costs the TLS handshake that the node has no time for.
- **Cost.** One short response for each such connection, not measured.
- **Tests.** `TestOverloadedEdgeAnswersAConnectedViewerWithoutASlot`, and `TestShedViewerGetsRetryAfter`, which is expected to fail.
