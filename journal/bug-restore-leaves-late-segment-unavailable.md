# After a restore, replays hung at a late segment

- **Found by** a model that tested the core independently.
- **Symptom.** The backups were taken between an entry and its late segment. The shields kept listing that segment, and every request for it got status 503, so a replay never passed it.
- **Cause.** A replica answered any unknown digest as unavailable, since it might only be behind.
- **Fix.** If a quorum confirms that the entry lacks the digest, the replica answers that it is lost. A native replay then gets another rendition or a gap, and an HLS request status 404.
- **Test.** `TestLateSegmentThatTheLogLacksIsLost`.

## A file that a campaign could not read

A campaign once got status 503 from all replicas for a file of an entry whose filler a late segment had replaced at once. Its record does not say which file, so this is an inference from the code.
A late segment for a candidate that is still held replaces the filler outright, because no viewer has been listed it. The publisher's event still names the filler, and the campaign reads back every file of an event.
Replicas keep an unreferenced file for 10 s, which would explain why a first readback succeeded. No media is lost that way.
