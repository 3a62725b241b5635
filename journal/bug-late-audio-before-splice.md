# Late audio and cues were lost before a splice or the end

- **Found by** a model that tested ingest independently.
- **Symptom.** With all audio 3 s late, a stream of 16 s had 14 s of audio and no gap. Audio or a cue that was 1 s late before a splice was lost too.
- **Cause.** An entry that leaves without its audio defers it to the next entry. After a splice that one has other timestamps, and after the end there is none.
- **Fix.** The last entry waits while audio is still arriving, and lists fillable gaps for what it lacks. So does a short entry whose audio file is already listed. In the remaining cases an entry of 1 ms without video carries the files and cues, or gaps that files can fill.
- **Cost.** That entry is a gap in each rendition. The last entry can wait 10 s longer.
- **Not built.** A gap in place of every deferral would silence live viewers whenever audio is 700 ms late. Holding the video until the next entry shows a splice would stall them.
- **Test.** `TestAudioThatTrailsTheVideoIsSavedThroughSplicesAndTheEnd`, `TestLateCueBeforeASpliceIsSaved`, `TestLateLastAudioIsSavedWithoutEndList`.
