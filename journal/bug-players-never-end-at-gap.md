# hls.js and Shaka Player did not end if the last segment was a gap

**Found by** the model that fixed [Shaka Player's error at a gap](bug-shaka-fails-at-newest-gap.md), in the source of hls.js.

**Symptom.** Both stayed on the last picture without `ended`.

**Cause.** Each ends only after it has buffered the last listed segment.

**Fix.** The gaps that a script player has not been listed when the stream ends stay unlisted.

**Cost.** Such a player does not learn of those gaps.

**Tests.** `TestEndedPlaylistOfAScriptPlayerEndsWithMedia`.
