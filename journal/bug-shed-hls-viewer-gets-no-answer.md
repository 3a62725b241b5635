# An overloaded node gives HLS viewers no answer

[Fixed shares for unadmitted work](overload-shares.md) later made these tests pass.

- **Found by** a model that compared the documents with the promise of an explicit refusal.
- **Symptom.** An edge without spare CPU time closed the connection of a viewer that had lost its slot, with no response.
- **Cause.** The request was aborted like a new connection, although its handshake was already paid for.
- **Fix.** It gets the usual refusal with `Retry-After`, and the connection is then closed.
- **Open.** A new connection is still closed without an answer, because an answer costs the TLS handshake that the node has no time for.
- **Attempt.** A full edge accepted 30 connections per second for each core that it could get. In `bench peer overload --roles edge --factors 3 --throttles stop --scale 0.4` on three cores,
  its useful work was 0.59 to 0.95 (four runs, mean 0.76), against 0.77 to 1.92 without that (eight runs, mean 1.39). The cause of that loss was not traced, and the change was undone.
- **Cost.** One short response for each such connection, not measured.
- **Tests.** `TestOverloadedEdgeAnswersAConnectedViewerWithoutASlot`, and `TestShedViewerGetsRetryAfter`, which is expected to fail.
