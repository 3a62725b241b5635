# Chromium's own player failed to start during an encoder's outage

**Found by** a model that read the player's source; its fixer then reproduced it.

**Symptom.** The player ended with `DEMUXER_ERROR_COULD_NOT_PARSE` 5.7 s after its join.

**Cause.** When playback begins or resumes, it needs a [reload with a new entry](stock-players.md). The edge held that reload for only two target durations.

**Fix.** The edge holds it for up to 5 minutes, unless it is leaving.

**Cost.** Such a viewer sees nothing until the encoder returns. The CDN holds no reload, and can still meet the failure.

**Tests.** `TestReloadOfChromiumWaitsThroughAnEncoderOutage`.
