# A Spanish playlist served English after an encoder's restart

**Found by** a model that tested stock HLS players independently.

**Symptom.** ffmpeg restarted with one more rendition, which renamed its tracks, and running players changed their language.

**Cause.** A track's URL held only a hash of its group and name. That name could vanish, or pass to another language.

**Fix.** With several languages, a playlist's URL has the language too, and the playlist lists that language's files. A new hash would have broken running sessions and edges of the previous release, which ignore the query.

**Cost.** None known. Pathway clones needed [a fix of their own](bug-clone-changes-language.md).

**Test.** `TestTrackKeepsItsLanguageWhenTheEncoderRenamesIt`.
