# Filler for AV1 in short fragments repeated an inter frame

- **Found by** a model that tested ingest independently.
- **Symptom.** After a restart of a DASH push with fragments of 0.5 s, 30 pictures were damaged.
- **Cause.** The fmp4 package reports neither `first_sample_flags` nor the defaults of `trex`. The first sample of every fragment therefore counted as a keyframe, unless its codec was H.264 or H.265.
- **Fix.** The flags of each video sample are read from the boxes, by the code that CMAF ingest uses. Inspecting the frame would not work for an encrypted or unknown codec.
- **Test.** `TestFillerHoldsAKeyframeOfShortFragments`.
