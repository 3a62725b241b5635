# Audio and subtitle playlists had no cue tags

- **Found by** a model that tested ingest independently.
- **Symptom.** 3 of 3 tags were absent from each, and nothing was named.
- **Cause.** An entry has one list of tags, which only renditions' playlists showed.
- **Fix.** A track's playlist has those tags before its next file. A tag that no rendition has is named.
- **Cost.** None.
- **Test.** `TestCueTagsPrecedeTheNextFileOfATrack`, `TestTagThatOnlyATrackHasIsNamed`.
