# The benchmark did not use the encoders' write path

- **Found by** a model that reviewed the design.
- **Symptom.** No scenario's result for durability or an origin's failover covered candidates or the origin's selection.
- **Cause.** A synthetic segment's bytes depend on its sequence number, so the publisher numbered its uploads itself.
- **Fix.** A schedule with a `session` is submitted like an encoder's segments, and the spool keeps its position. The origin gives one session's candidates consecutive numbers,
  so the checker still compares every byte, and a lost or repeated candidate shows as a violation of `integrity`.
- **Limits.** After a wipe of the spool, the numbers shifted (20 violations of `integrity` in one run), because the origin takes the new session for another encoder. A scenario with such a fault keeps numbered uploads, and so does a rehearsal. Ingest and filler are still outside the benchmark.
- **Test.** `TestSyntheticSessionUploadsCandidatesWhoseBytesMatchTheirNumbers`.

It changes nothing measurable in `kickoff.yaml`. These runs alternated on 32 cores with seeds 30300 and 30302, and were clean. Three earlier pairs on 16 cores each were saturated.

| Uploads | Start p99, ms | Upload p50, ms | Upload p99, ms | Origin, cores |
|---|---|---|---|---|
| Numbered | 146, 142 | 34, 22 | 46, 33 | 0.33, 0.28 |
| Candidates | 146, 142 | 24, 23 | 33, 30 | 0.28, 0.30 |
