# Recorded cues are late in ffmpeg after a long skip (open)

- **Found by** a model that tested the clients independently.
- **Symptom.** After `--replay-for` has returned to live, ffmpeg decodes a recording of 16 s whose later cues are at 42 to 51 s.
- **Cause.** The recorded MPEG-TS keeps the encoder's timestamps, and the cues follow them. ffmpeg closes a hole of over 10 s in the video, but not in the cues.
- **Rejected.** Closing the hole in the cues alone would break mpv, which keeps it and shows the same file's cues at the right time. A fix must rewrite the timestamps of the recording; that was not tried.
- **Test.** `watch_subtitles_late_after_return_to_live`, which is expected to fail.
