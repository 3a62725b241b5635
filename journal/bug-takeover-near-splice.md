# A takeover near a splice lost segments

- **Found by** `TestRandomBroadcasts` with several faults per broadcast.
- **Symptom.** A backup that took over just before an advertisement began without that advertisement's first segments.
- **Cause.** `takeOver` chose the held segments by their timestamps, which go back at a splice.
- **Fix.** Across a listed splice, the playlists give the order.
- **Cost.** None known.
- **Test.** `TestTakeoverNearASpliceLosesNoSegment`.
