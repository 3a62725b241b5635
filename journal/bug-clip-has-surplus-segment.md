# A clip with two offsets had one segment too many

- **Found by** the model that built [clips](clips.md).
- **Symptom.** `watch --from 12s --to 8s` wrote three segments of 2 s.
- **Cause.** `watch` did not know where in the first segment its offset lay, and counted from that segment's end.
- **Fix.** Every announcement already has the live point. `client.Segment.LiveDistance` passes it on, so the protocol is unchanged.
- **Limit.** If a segment is saved during the first download, `--to` counts from that newer live point, but the clip is never longer than before.
- **After a stream's end,** a model that tested this fix independently still got three segments. The end's entry of 1 ms counted in the live point, so `--to` lay 1 ms inside the next segment. `LiveDistance` now excludes it (`TestDistanceToTheLivePointExcludesTheEndOfAStream`).
- **Tests.** `TestClipWithTwoOffsetsHasExactlyTheSegmentsBetweenThem` and `TestSegmentStatesItsDistanceToTheLivePoint`.
