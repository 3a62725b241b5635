# One upload crashed the replicas or stopped every channel

**Found by** two models that tested the origin and its guards independently.

**Symptom.** The zone -00:01 made every replica panic at each snapshot. A gap with a file of 20 MB ended all timeline streams. A large `known.discontinuity` exhausted the edges' memory. Text that was not UTF-8 passed the publisher's check and failed the origin's.

**Cause.** `Entry.Validate` accepted more than gob, JSON, the feed, bundles and playlists can hold.

**Fix.** It now bounds those fields and names the one that is wrong. Times are stored in UTC. Entries that are already saved are normalized when they are applied or decoded. By reading we also found that a late track kept its gap's file lengths, and that a false length in an upload changed the length with which a missing file was fetched.

**Cost.** New limits: 100 Gbit/s, a target duration of 1 ms, 2^42 sequence numbers.

**Tests.** `TestValidateNamesTheField`, `FuzzAcceptedUpload`, `TestDataDirectoryWithInvalidEntriesServes` with a directory written by 69f8337, `TestLateTrackBringsItsOwnFiles`, `TestFalseLengthInAnUploadDoesNotChangeAMissingFile`.
