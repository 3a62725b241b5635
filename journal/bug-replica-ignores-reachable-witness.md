# A restore reused numbers that a reachable node remembered

**Found by** a model that tested the fix independently.

**Symptom.** Segment 9 was saved, and the first save after a restore had the number 3, because the only running shield had been cut off from the origin. Upgraded replicas also ignored every shield of the previous release.

**Cause.** Replicas used either the shields' answers or the steering nodes'. A flag selected the shields if one had ever followed a quorum. A stale shield set it, and an older one did not have it.

**Fix.** Replicas ask both at once, and merge all answers. The flag is gone.

**Cost.** A silent steering node delays a starting replica's vote by 1 s, as a silent shield does.

**Test.** `TestStartingReplicasSkipTheNumbersOfShieldsAndSteeringNodes`.
