# Two full disks stopped expiry

**Found by** a model that tested the origin independently.

**Symptom.** Publishing had not resumed after 85 s, with a retention of 20 s.

**Cause.** The leader had appended an upload whose files no follower could store. The clock steps waited behind it.

**Fix.** After 3 s the leader gives up its term and removes the entries that it alone holds. Nobody else can have committed them, and it never leads that term again. It proposes uploads again when a peer has space. Publishing resumed after 31 s.

**Not built.** Letting those files use the log's reserve fails when less is free than the uploads need. Electing a full follower fails beside a dead replica.

**Cost.** One election.

**Tests.** `TestEntriesExpireWhileNoFollowerCanStoreAnUpload`.
