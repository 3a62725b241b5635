# Each low-latency part counted as an error

- **Found by** a model that tested ingest independently.
- **Symptom.** The guide says that parts are named once, but each gave an error after 30 s.
- **Cause.** A part waited as a segment that no playlist lists.
- **Fix.** A file that `EXT-X-PART` names is dropped when that playlist arrives.
- **Cost.** None.
- **Test.** `TestLowLatencyPartsAreNamedWithoutErrors`.
