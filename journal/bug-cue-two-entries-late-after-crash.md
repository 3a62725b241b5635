# A cue was two entries late after a crash

- **Found by** `TestRandomBroadcasts`.
- **Symptom.** The publisher crashed between a subtitle playlist and its file, and the cue was saved 4 s after its video.
- **Cause.** The file waited for the next playlist, but only a process's first entry waited for a subtitle track without files.
- **Fix.** The second entry also waits if a subtitle file is pending.
- **Cost.** That entry can wait for `--rendition-deadline`.
- **Test.** `TestCueWhosePlaylistPrecedesACrashIsOneEntryLate`.
