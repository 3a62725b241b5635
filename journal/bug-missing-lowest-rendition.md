# A missing lowest rendition stalled a whole edge, and broke bitrate limits

- **Found by** two models that tested delivery and checked a record of sessions independently.
- **Symptom.** 139 to 157 of 160 viewers lost segments without a refusal, also on another channel. A viewer limited to 200 kbit/s got a segment of 2.2 Mbit/s.
- **Cause.** The edge sent the next higher rendition, but accounted for the lowest and ignored the limit.
- **Fix.** The higher rendition must be within the limit, and is reserved as the viewer's floor. Without room a live viewer gets a gap, and a refusal at the second in a row. Admission uses the same floor.
- **Cost.** On a nearly full edge one late file of the lowest rendition costs some viewers that segment.
- **Test.** `TestEdgeWithoutTheLowestRenditionRefusesWhatDoesNotFit`, `TestMaxBitrateHoldsWhenTheLowestRenditionIsAGap`.
