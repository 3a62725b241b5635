# A ladder with two frame rates gets a false gap (open)

- **Found by** a model that tested the fixes of ingest independently.
- **Symptom.** One late keyframe gives segments of 2.48 s at 25 frames/s and 2.5 s at 50. The low rendition is listed as 2.48 s, a gap of 0.5 s and 1.52 s, and 16 s of media last 16.5 s. Shaka Player froze for 1 s there, in one run.
  Ladders of 12.5 and 25, or 15 and 30 frames/s show it too. With 30 and 60, where the low rendition is the longer one, `watch` recorded 809 of 900 frames.
- **Cause.** Each rendition decides alone whether and where to cut, and only one exceeds the maximum of 2.499 s. An extra keyframe in only one rendition of a longer segment gives both filler for the same reason.
- **History.** For these durations it is a regression of [the split of a segment that is one frame too long](bug-segment-one-frame-too-long.md). Before that, a related fault occurred one frame later, and for 2.5 s in any ladder.
- **Why it is open.** No fix was implemented, because none is small. Any threshold that each rendition applies alone has durations on both sides, so a tolerance only moves the fault. A revert restores the more common one.
  The first rendition's cuts would have to bind the others. An unsplit entry of 2.48 s then needs a rendition of 2.5 s, which exceeds the maximum, and a rendition that arrives after its entry needs the same cuts.
- **Test.** `TestLadderWithTwoFrameRatesGetsNoGapNearMaxDuration` is an expected failure (`half-rate-ladder-gets-false-gap`).
