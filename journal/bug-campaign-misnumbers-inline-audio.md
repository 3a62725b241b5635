# The campaign attributed a start pathway's inline audio to the wrong segment

**Found by** the long campaign with seed 13005, whose check `audio` failed for two segments of an HLS player that had moved to a steering node. One had the next segment's audio.

**Cause.** The modelled player was wrong. It learns an audio file's entry from the file's name, and a start pathway lists its first audio as a `data:` URI, which has none.
The model took that for the entry after the last named file, or for its media sequence number if it came first. But an entry can have no audio file, and a track's numbers can differ from the entries'.
After an entry without a file, that entry thus got the next one's audio, and the next one got none: two violations. Real players use dates and timestamps, not names.

The run's record is lost, so this is an inference. A later record of that seed has entries without a file, and the test reproduces both wrong answers on playlists of the product's renderer.

**Ruled out,** by reading: steering nodes and edges render a playlist, and locate a file, with the same functions and from the same entries.

**Fix.** The model also fetches the playlist without `position`, which has only names, and matches the files by media sequence number. It still reads the inline bytes. The check is unchanged.

**Test.** `TestInlineAudioIsAttributedToItsOwnEntry`.
