# Invented track names bypassed the CDN's cache

**Found by** models that tested the CDN and the guards independently.

**Symptom.** One client caused 4,249 pulls of one file.

**Cause.** Any audio ID stood for the first audio track, and any subtitle ID had a playlist of gaps.

**Fix.** A pull gets 404 unless its track occurs in the replay window.

**Cost.** A viewer on the CDN must join again once a renamed track has left the replay window.

**Tests.** `TestPullNeedsATrackOfTheReplayWindow`.
