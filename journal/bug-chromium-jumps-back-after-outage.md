# Chromium's own player returned to its start after an encoder's outage

**Found by** a model that tested the fix independently.

**Symptom.** With separate audio, some seconds after an outage of 10 s, playback jumped back by up to 32 s. It showed live, and in a replay that had reached the live point.

**Cause.** The held reload ended with the first new entry, so the player ran out of media at every later one. We infer that it then seeks to the start of its buffer.

**Fix.** After an outage the reload also waits for a second entry, for up to two target durations. A replay at the live point is held like a live playlist.

**Wrong guess.** That the replay's shorter hold was the cause. The longer one alone only delayed the jump.

**Cost.** The player resumes one segment later.

**Tests.** `TestReplayOfChromiumAtTheLivePointWaitsThroughAnEncoderOutage`.
