# A cue that a splice had overtaken was lost

- **Found by** the model that fixed [late subtitle files](bug-late-subtitle-file-delays-all-cues.md).
- **Symptom.** A subtitle file from before a splice that arrived after the first entry behind it was discarded, or saved beside other video.
- **Cause.** A late cue travels in the next entry, which here has other timestamps. Its own entry had an empty segment, which nothing can fill.
- **Fix.** An entry has a gap for a subtitle file that is listed and has not arrived. At a splice, each other file that the track's numbers still lack gets a remainder entry with a gap. An overtaken file fills its gap.
- **Cost.** Such a cue is only in the replay. Subtitles that pause in the last three segments before a splice add up to three entries of 1 ms.
- **First attempt.** Remainders alone added an entry for every file that was lost near a splice, which `TestRandomBroadcasts` rejects.
- **Test.** `TestCueThatASpliceOvertakesIsSavedBeforeIt`.
