# An audio segment exceeded the target duration

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** An encrypted audio playlist had `EXTINF` 3.008 under a target of 2.

**Cause.** The header considered the entries' durations, but not those of a track's files.

**Fix.** It considers both.

**Cost.** None known.

**Tests.** `TestTargetDurationCoversTheFilesOfATrack`.
