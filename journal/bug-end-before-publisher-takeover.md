# A stream ended before a standby publisher could take over

- **Found by** a model that tested ingest independently.
- **Symptom.** With `--end-delay 2s` and 6 s segments, viewers got the end while the second encoder was sending.
- **Cause.** The end could precede that of the origin's lease.
- **Fix.** It waits at least 1.5 target durations and 3 s.
- **Cost.** A short `--end-delay` has that minimum.
- **Test.** `TestEndWaitsForTheTakeoverOfAnotherPublisher`.
