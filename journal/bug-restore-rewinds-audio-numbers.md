# A restore used audio sequence numbers again

**Found by** a model that tested the operator's tools independently.

**Symptom.** The audio playlist went back by 8, and 14 numbers named two files.

**Cause.** Each gap counted one file for each track, but an entry can have several or none.

**Fix.** A channel's status has each track's next file number. The gaps share the lost files, so the numbers continue without a hole, also after a wipe.

**Cost.** About 45 bytes for each track in an upload and its reply.

**Tests.** `TestLossKeepsTheFileNumbersOfTracks`.
