# An upgrade renumbered a running HLS replay

**Found by** a model that tested upgrades independently.

**Symptom.** After the upgrade from 0.5.0, hls.js and video.js loaded a segment of an earlier stream twice.

**Cause.** A replay's playlist now omits the ends of earlier streams, which changes their media sequence numbers. Edges did that also for the URLs of 0.5.0.

**Fix.** A URL without `live_end` gets the whole playlist with the origin's numbers, as in 0.5.0.

**Cost.** None known.

**Tests.** `TestReplayURLOfThePreviousReleaseKeepsTheNumbersOfTheOrigin`.
