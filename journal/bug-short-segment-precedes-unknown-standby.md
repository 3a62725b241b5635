# A locked takeover skipped the rest of a short segment

- **Found by** the fault test with real encoders. A model that tested independently showed it with one script.
- **Symptom.** The primary stopped 0.8 s into a segment, with which a delayed standby began. The channel had 308 of 320 pictures, and the others only as missed media.
- **Cause.** A short last segment waited only for standbys that the origin knew. The origin cannot cut a segment, so after the short one it can only skip or repeat frames.
- **First fix.** With shared timestamps, a short segment with `EXT-X-ENDLIST` waited for 5 s unless another session had media. A standby that was later still continued the stream, and still skipped the rest.
- **Fix.** The segment waits for as long as a standby can continue the stream: until its own end or an operator's is saved. If the publisher fails before that, it waits for the greatest delay between locked encoders, 30 s, and one segment. The rule has command version 8.
- **Rejected.** Appending the whole segment after the short one repeats frames, which an exact takeover must not do.
- **Cost.** The last fraction of a single locked encoder's stream is on air with the end, 12 s after it by default, instead of 5 s. Two locked encoders that end together release it at once.
- **Limit.** A standby that first uploads after the end begins the next stream, and that segment is [missed media](bug-backlog-stays-out-of-replay.md). So it is if the short segment had no `EXT-X-ENDLIST`, because nothing then shows that the encoder has stopped.
- **Tests.** `TestShortLastSegmentWaitsForAnUnknownLockedStandby`, `TestUnknownLockedStandbyWithALongDelayReplacesAShortSegment` and `TestShortLastSegmentWaitsOnlyForTheEnd`. `TestCommandsOfVersion7KeepTheirOutcomes` pins the previous rules. `TestWholeSegmentAfterItsAppendedBeginningIsMissedMedia` has the expected failure for a segment without that tag.
