# The verdict of `status` did not mention lost segments

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** After a restore from an inconsistent backup, listed segments got status 404. The verdict said only "playing smoothly", while the replicas' details said "missing segments".
- **Cause.** The verdict had no counterpart of the alert `SpillwaySegmentsAreLost`.
- **Fix.** A warning under the same condition.
- **Cost.** None.
- **Test.** `TestLostSegmentsRaiseAWarning`. The restore was not repeated with real processes.
