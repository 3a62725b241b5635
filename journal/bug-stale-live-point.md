# Replays were resolved against a stale live point

**Found by** a model that tested the running cluster independently.

**Symptom.** A steering node of a region that was cut off for 40 s sent `replay=10s` to a healthy edge, 41 s too early. `from=` played live, and a saved clip got status 404. An edge without its shields did the same for a placed URL.

**Cause.** Both took their newest pushed entry for the live point, and checked the feed's age only if they had no entry.

**Fix.** Refusing every replay without the feed would end replays whenever the origin lacks a quorum. A node cannot tell that from its own isolation, but placement already does: an edge without the feed stays active only if no node is ahead and the region is not cut off.

- Steering resolves against its newest entry only while all its active edges lack the feed too. It never denies a later time. A clip, or a start in a stream that has ended, needs no live point.
- A live DASH join counts the missing time as played, not as lateness, which had put the viewer that far behind.
- An edge that is behind its peers refuses the placed URL of a replay. A redirect to the viewer's new edge worked too, but failed a client that follows none. Without the feed, an edge also refuses where it answered 404 for a later segment, initialization section, period or track.

**Cost.** After the loss of the regions of two replicas, the remaining region counts as cut off, and refuses `replay=`. No node can distinguish that from a partition.

**Tests.** `TestNodeWithoutFeedResolvesOnlyKnownPositions`, `TestEdgeWithoutFeedResolvesNoPlacedReplay`, `TestEdgeWithoutFeedDeniesNoLaterSegment`.
