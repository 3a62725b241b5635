# Audio files that outlast a video segment became gaps

- **Found by** a model that tested the fix independently.
- **Symptom.** With audio files of 6 s and video segments of 2 s, the replay listed 12 s of 28 s of audio, and nothing was named.
- **Cause.** A regression of [the fix for late audio](bug-late-audio-listed-twice.md). A long file counted as late and filled one gap of 2 s, so its successor was overdue in turn.
- **Fix.** A track gets gaps only after its usual interval between uploads. A late clear file is split over its gaps, and its rest travels in the next entry.
- **Cost.** An encrypted file of such a track cannot be split. If it is late, as the first one always is, it follows the gaps for its time, and the playlist is that much too long.
- **Test.** `TestAudioFilesThatOutlastSeveralEntriesAreCarried`.
