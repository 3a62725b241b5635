# Chromium's own player fails in a replay that starts at an encoder's restart

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** With separate audio 1.5 s late, a replay from the new encoder's first two segments ends with `DEMUXER_ERROR_COULD_NOT_PARSE`, in fMP4 and MPEG-TS. It also shows after filled gaps, but does not need them.
- **Cause.** Not traced. No fix has been tried.
- **Test.** `chromium_fails_replay_after_restart_with_late_audio`, expected to fail.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
