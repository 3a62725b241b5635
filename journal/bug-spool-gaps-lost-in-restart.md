# A restart with a full spool left its losses unmarked

**Found by** a model that tested the fix independently.

**Symptom.** The spool filled during an outage, and the publisher was restarted with a higher limit. Five segments were missing from the replay, without a gap.

**Cause.** The gaps were only in memory until the next record fitted the spool.

**Fix.** The newest gap gets a file regardless of the limit. It counts the gaps before it, and replaces their file.

**Cost.** One header per channel beyond `--max-spool-size`. A disk that takes no file at all still cannot record the gaps.

**Test.** `TestGapsOfAFullSpoolSurviveARestart` in `internal/publisher`.
