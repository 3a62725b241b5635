# A restarted publisher saved a segment twice

**Found by** a model that tested the origin independently, and a model that read the uploader.

**Symptom.** After a power loss that outlasted the retention, segment 4 was saved again as 5. A restart without the numbering file could do the same at once.

**Cause.** The publisher could not recognize its own entry at the origin, and renumbered after every conflict.

**Fix.** The lease names the newest entry's source time, which identifies the record. The publisher recovers its numbering from it, and discards a refused record that is not newer.

**Cost.** None beyond the [lease's fields](bug-stale-backlog.md).

**Test.** `TestRestartSavesNoRecordTwice` in `internal/publisher`.
