# The browser player's replay had a later stream's tracks if their dates overlapped

**Found by** a model that tested the clients independently, as a lead. The model that fixed it reproduced it in Chromium with an encoder whose clock stepped back by 40 s at its restart.

**Symptom.** The first half had separate audio, and the second multiplexed audio. A replay of the first half played without sound.

**Cause.** The player asked steering for the earlier stream's multivariant playlist by date, which the later stream had too.

**Fix.** If a later stream has that date or an earlier one, the player asks by offset.

**Tests.** "a replay of an earlier stream asks for its tracks by date only if that is unique…" in `web/test/replay.test.js`.
