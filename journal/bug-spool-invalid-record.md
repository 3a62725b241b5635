# An invalid record blocked its channel and filled the spool

**Found by** a model that tested the origin independently.

**Symptom.** After one tag in Windows-1251, its channel saved 3 of 20 segments, and another channel 11.

**Cause.** The publisher validated the entry before JSON replaced each invalid byte with three. The origin then refused it for ever.

**Fix.** Submissions and loaded records are validated as the origin decodes them. Text and time zone are repaired. Any other invalid record becomes a gap.

**Cost.** One more JSON round trip per entry.

**Test.** `TestInvalidRecordDoesNotBlockItsChannel`, `TestSubmissionWithInvalidTextIsRepaired` and `TestSpoolsOfVersions2And3AreUploadedWhole` in `internal/publisher`.
