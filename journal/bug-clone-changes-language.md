# A player changed its language when it moved to a cloned pathway

**Found by** a model that fixed [the same fault in playlists](bug-hls-track-changes-language.md), by reading.

**Symptom.** After an encoder had renamed its tracks, the clone gave the Spanish track the English playlist, or no URI at all.

**Cause.** A clone described the newest entry, but the player has the tracks of its join.

**Fix.** The URL of the steering manifest carries the join's tracks.

**Cost.** About 25 bytes per track in that URL. An edge of the previous release drops them.

**Tests.** `TestCloneKeepsTheLanguageOfARenamedTrack`.
