# One lost file and a dead replica stopped every channel

**Found by** a model that tested the fix independently.

**Symptom.** All replicas had lost one old file. One died, and the other two restarted in turn. Neither accepted an upload. Commit 69f8337 kept publishing.

**Cause.** [A replica that waited for a suspended peer's file](bug-ready-without-a-segment.md) refused uploads and reads. Only its readiness protects the last copy.

**Fix.** It serves and accepts uploads, and is still not ready.

**Test.** `TestSegmentOfASuspendedReplicaIsNotLostAndStopsNoUpload`.
