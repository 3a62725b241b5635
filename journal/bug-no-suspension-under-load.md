# A dead replica was never suspended under load

**Found by** a model that tested the origin independently.

**Symptom.** With 100 channels and 140 ms between replicas, a dead one was not suspended after 60 s, and a clean restart of another stopped publishing.

**Cause.** A suspension waited for an instant without any missing file, including those of uploads in progress.

**Fix.** Only the files of applied entries count. The replica was suspended after 20 s.

**Cost.** None.

**Tests.** `TestUploadsInProgressDoNotDelayASuspension`.
