# Chromium's own player failed to start with short audio files

**Found by** a model that read the player's source. Another reproduced it.

**Symptom.** With two audio files for each video segment, a start during an encoder's outage ended with `DEMUXER_ERROR_COULD_NOT_PARSE`.

**Cause.** The player needs [a reload with a new entry](bug-chromium-start-in-outage.md). It alternates between one request for video and one for audio, so the edge held no reload of such a channel, whose audio would have fallen behind.

**Fix.** The edge holds a video reload once the player has requested the last listed audio file.

**Cost.** After an outage the player resumes with one entry instead of two, because it takes only three new files from a reload.

**Tests.** `TestReloadOfChromiumWaitsOnceItHasRequestedAllShortAudioFiles`.
