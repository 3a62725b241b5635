# One late subtitle file delayed every later cue

- **Found by** a model that tested the players independently.
- **Symptom.** After one file had been 1 s late, each punctual one was saved one entry late.
- **Cause.** The late file counted as the next slot's upload, whose own then counted for the slot after it.
- **Fix.** An upload just after a slot belongs to that slot, unless the previous upload has just preceded it.
- **Cost.** None known.
- **Remaining.** A cue that is overtaken by the first entry after a splice has no entry with its timestamps (`TestKnownIssues/cue-overtaken-by-splice`). A gap for it would need an entry without video at every splice at which subtitles pause, which was not built.
- **Test.** `TestOneLateSubtitleFileDelaysNoLaterCues`.
