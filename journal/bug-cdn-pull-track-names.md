# Invented track names bypassed the CDN's cache

**Found by** models that tested the CDN and the guards independently.

**Symptom.** One client caused 4,249 pulls of one file.

**Cause.** Any audio ID stood for the first audio track, and any subtitle ID had a playlist of gaps.

**Fix.** A pull of a segment gets 404 unless its track occurs in the replay window.

**Cost.** It first cut off the viewers of a [renamed track](bug-cdn-renamed-track-expires.md).

**Tests.** `TestPullNeedsATrackOfTheReplayWindow`.
