# Recorded subtitles did not show over their recording

- **Found by:** A model that tested the clients independently.
- **Symptom:** A clip of 6 s had cues at 16 to 21 s, and mpv showed none.
- **Cause:** The cues kept the encoder's times. A player of a file counts from its start, and ignores `X-TIMESTAMP-MAP`.
- **Fix:** The cues count from the first segment, and the file's timestamp map names that segment's timestamp.
- **Cost:** The cue times change. A program that applies the map gets the same media times.
- **Test:** `TestSubtitlesHaveTheTimesOfTheRecording`.
