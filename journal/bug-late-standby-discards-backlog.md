# A standby that started late made the primary discard its backlog

- **Found by** a model that tested the publisher independently.
- **Symptom.** The origin was unreachable for 14 s, and the standby's encoder started in that time. The standby returned first and continued with its first segment. The primary discarded five older ones without a gap.
- **Cause.** "Covered" meant "before the source time of the channel's end". That holds only if the end never passes over a time without saving its media. A gap, a restarted encoder and a late standby all do that, and nobody asked who held the time.
- **Fix.** All three are now one case, a skip, in `internal/publisher/skip.go`. Every other upload is unchanged.
  1. Each poll and upload states the times that its publisher holds. The replicas keep these offers in memory and pass them to each other. A publisher defers a skip while another one offers half a segment of it.
  2. It waits up to 5 s if the other may be about to return: after its own outage, or if the other's health probes have been missing since the skipped time began.
  3. A takeover that skips time reserves it as gaps, shaped like the previous entry. The old publisher still has those sequence numbers for its backlog, so its ordinary uploads fill them as late segments. Live viewers get no stale media. A publisher whose probes say that its spool is empty gets no reservation.
- **Failed attempts.** With rule 1, the random test lost segments in 6 of 400 seeds: the origin acknowledges a gap under any saved number, so a batch of gaps with an outdated numbering ran through the other's entries and took over. The poll before a skip now detects the takeover. A timer alone was rejected on paper, because the primary can stay disconnected for any time.
- **Cost.** The log has version 5. If the primary never returns, the time before a late standby's first segment is gaps instead of only a discontinuity. A skip takes one more request, and up to 5 s after an outage. A filled gap keeps its duration and has one audio file.
- **Still open** (`disconnected-publisher-cannot-fill-gaps`). If the publisher on air skips time while the other stays disconnected, the other's segments are lost. They need a discontinuity on both sides, and the discontinuity counts of saved entries cannot change. For the same reason a backlog fills a reservation only up to its next splice. Nothing is reserved beyond 10 minutes.
- **Test.** `TestSkipLeavesRoomForAnotherPublisher`, `TestReservedGapTakesOnlyAFittingSegment` and `TestRandomTakeovers` (`-seeds 800` for a long run).

[A later attempt](bug-disconnected-publisher-cannot-fill-gaps.md) fixed a part of `disconnected-publisher-cannot-fill-gaps`.
