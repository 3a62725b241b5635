# Chromium's own player showed a replay with other sound

**Found by** a model that tested the players independently.

**Symptom.** With separate audio, the picture began at the position, and the sound near the live point.

**Cause.** [The short first playlist](bug-hls-replay-start.md) ended with the first video segment, which Chromium requests before its audio playlist.

**Fix.** A track's playlist stays short until the player has requested a segment of a track.

**Cost.** None known.

**Tests.** `TestReplayOfAPinnedPlayerBeginsAtOnePositionInAllStreams`.
