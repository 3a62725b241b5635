# Recorded subtitles ignored every timestamp map but the first

- **Found by:** A model that tested the clients independently.
- **Symptom:** With one map per segment, all cues were at 00:00:00.200.
- **Cause:** Cues were copied unchanged under the first header.
- **Fix:** Each cue's times are converted to the first map.
- **Cost:** None.
- **Test:** `TestSubtitlesFollowEachTimestampMap`.
