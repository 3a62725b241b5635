# A locked takeover skipped the rest of a short segment

- **Found by** the fault test with real encoders. A model that tested independently showed it with one script.
- **Symptom.** The primary stopped 0.8 s into a segment, with which a delayed standby began. The channel had 308 of 320 pictures, and the others only as missed media.
- **Cause.** A short last segment waited only for standbys that the origin knew.
- **Fix.** With shared timestamps, a short segment with `EXT-X-ENDLIST` waits for 5 s unless another session has media.
- **Cost.** The last fraction of a locked stream is on air up to 5 s later. Its end follows 12 s after it, as before.
- **Open.** An unknown standby that is later still leaves the rest to the missed media, because the origin cannot cut a segment.
- **Test.** `TestShortLastSegmentWaitsForAnUnknownLockedStandby`.
