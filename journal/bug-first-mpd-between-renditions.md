# The first entry of a DASH push lacked a rendition

- **Found by** the model that [counted the packets](ingest-formats.md) of ffmpeg's push with `-c copy`.
- **Symptom.** Live viewers had a gap in the last rendition of the first entry. Its segment was saved 2 s later, for replay.
- **Cause.** ffmpeg counts an audio flush as a rendition's, and then writes each MPD before the last rendition's segment. That rendition continues with the longest timeline of its set, but only from a segment that both list, and the first version lists none.
- **Fix.** An empty timeline takes the set's only segment, if that has its start number and time scale.
- **Wrong guess.** Any push with `-c copy` was expected to show it. Only one of four inputs did: the one with audio at 48 kHz and no B-frames, whose first audio file precedes the video.
- **Test.** `TestFirstMPDBetweenTwoRenditionsLeavesNoGap`.
