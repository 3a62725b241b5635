# A viewer of the CDN lost its audio after a renaming

**Found by** a model that tested the fix independently.

**Symptom.** A restarted encoder renamed its audio track. One retention later, the audio playlist of a running viewer had status 404.

**Cause.** [A pull needs a track of the replay window](bug-cdn-pull-track-names.md), but a player keeps the name from its join.

**Fix.** An edge remembers up to 256 tracks per channel that it has accepted.

**Cost.** An edge that first gets such a pull after the name has expired, as after its own restart, still answers 404.

**Test.** `TestPullOfARenamedTrackOutlastsTheReplayWindow`.
