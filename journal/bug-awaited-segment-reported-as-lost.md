# A segment that a suspended replica held was reported as lost

**Found by** a model that tested the fix independently.

**Symptom.** A file was absent on both replicas beside a suspended one with an intact disk. An HLS request for it got status 404.

**Cause.** A segment request used the log's test for a lost file, which ignores a suspended peer.

**Fix.** The segment is unavailable until that peer answers or an operator accepts the loss.

**Cost.** Until then a replay does not skip the file, also if the suspended replica turns out to lack it.

**Test.** `TestSegmentOfASuspendedReplicaIsNotLostAndStopsNoUpload`.
