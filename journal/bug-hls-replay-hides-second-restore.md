# HLS replays omitted the segments of a second restore

**Found by** a model that tested restores independently.

**Symptom.** After a restore from backups older than the channel, and a second from newer ones, an edge listed none of the 30 restored segments.

**Cause.** The first sequence number of an edge's replay window never decreased.

**Fix.** The edge asks for it again whenever its cached entries become invalid.

**Cost.** At such a time, a shield's cache can bring an expired entry back for up to 4 s. The origin still has its files.

**Tests.** `TestHistoryRegainsRestoredEntries`.
