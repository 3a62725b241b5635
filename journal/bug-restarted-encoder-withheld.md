# A restarted encoder was withheld for 6 s

- **Found by** a model that tested ingest independently.
- **Symptom.** ffmpeg probes a network feed for 5 s, and then sends two segments at once. The first was listed 6.3 s after its upload.
- **Cause.** After a burst, the first entry waited three target durations for tracks that a packager has yet to declare, on the assumption that no viewer waits.
- **Fix.** It does not wait if the ladder has as many tracks as the previous encoder's. Otherwise the wait ends when a segment follows in real time. It remains while a track has begun that the playlist lacks.
- **Wrong guess.** Without that last condition, a delayed multivariant playlist of Shaka Packager lost the first audio files.
- **Test.** `TestEncoderThatBeginsWithABurstIsNotWithheld`.
