# A benchmark passed although its HLS viewers stalled

- **Found by** a model that reviewed the checks independently.
- **How it showed.** A run of `broadcast.yaml` reported no violation, with 13 misses by HLS viewers.
- **Cause.** The checker put their silent stalls, failovers and lag in a separate count, which did not affect the exit code.
- **Fix.** They are violations. Stored reports and partial results are read with that count added.
- **Cost.** Runs that passed can now fail. New reports have no `unpromised_hls_misses`.
- **Test.** `TestSilentStall`, `TestStoredMissesOfHLSViewersAreViolations`
