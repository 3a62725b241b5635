# One late subtitle file delayed every later cue

- **Found by** a model that tested the players independently.
- **Symptom.** After one file had been 1 s late, each punctual one was saved one entry late.
- **Cause.** The late file counted as the next slot's upload, whose own then counted for the slot after it.
- **Fix.** An upload just after a slot belongs to that slot, unless the previous upload has just preceded it.
- **Cost.** None known.
- **Related.** [A cue that a splice has overtaken](bug-cue-overtaken-by-splice.md).
- **Test.** `TestOneLateSubtitleFileDelaysNoLaterCues`.
