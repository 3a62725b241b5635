# A slow reader of the events lost the last ones

- **Found by** a model that tested the fix for a blocked reader independently.
- **Symptom.** `publish --history-only --events -` exited with 0 after 227 of 300 acknowledgements, if its reader needed 20 ms for a line.
- **Cause.** The events had moved to the log's queue, which waits only 3 s at the exit.
- **Fix.** A publisher that has finished waits until the queue is empty. The timeout applies after a signal or an error.
- **Test.** `TestFinishedPublisherWaitsForASlowReaderOfItsEvents`.
