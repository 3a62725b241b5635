# A complete segment of 2.5 s got a false gap

- **Found by** a model that tested the clients independently.
- **Symptom.** Among segments of 2 s, one keyframe came 0.5 s late. The entry had all frames but was listed with 2 s, and 0.5 s of filler overlapped them. `watch` reported a skip, and recorded 657 of 751 packets of separate audio.
- **Cause.** An entry may last 2.499 s. A clip was split only if a sample *began* after that, so one that was too long by at most a frame counted as one whose last frame is held, and was truncated.
- **Fix.** The last sample is held only if it outlasts the previous one by more than an entry may exceed the target duration. Every other clip that is too long is split.
- **Check.** ffmpeg pushed 12 sources as MPEG-TS and fMP4, each with and without separate audio, and as CMAF. With segments of 2.47 to 2.6 s at 2 to 60 frames/s, `watch` recorded every packet in all 45 cases. The 15 cases with a longer dropout keep their filler.
- **Cost.** The second part begins without a keyframe, as that of any longer segment does. An audio-only channel with files of 2.5 s raises its target duration at the second overlong file, not at the first.
- **Tests.** `TestSegmentNearMaxDurationCausesNoGap`, `TestSplitLeavesOnlyHeldSampleBeyondMaxDuration`, and the script `segment_of_2500_ms_gets_false_gap`.

## What remains

If frames continue to 2.3 s and the last is then held until 3.2 s, the entry is still listed with 2 s, and the filler overlaps 0.3 s of frames (`gap-overlaps-frames-before-dropout`).
No fix was tried. A cut at 2 s would only move the problem to a part without a keyframe, and a longer entry needs all renditions to agree on the dropout's start.
