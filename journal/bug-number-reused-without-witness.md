# One number named two segments after a loss that nobody reported

**Found by** models that audited the origin.

**Symptom.** After a restore without a shield or spool, edges kept the lost entries under numbers that the origin used again. After a wipe, a viewer could continue on the new timeline at a restarted edge.

**Cause.** Only shields were asked, relays ignored an entry whose number they had passed, and viewers knew no timeline.

**Fix.** Replicas [also ask the steering nodes](bug-replica-ignores-reachable-witness.md). A relay that gets a later save under a number that it has passed drops the channel's entries, and an edge ends its sessions. An announcement ends in a tag of the timeline, and a viewer stops at another tag.

**The CDN.** After a restore without any witness, nginx gave new viewers the lost bytes for all four reused numbers. A segment's URL on the CDN now has the entry's save time as the query `v`, which is part of the cache key, and an edge refuses another entry's.
The same run then had no wrong segment. Initialization sections have no such time, so the CDN keeps them for 1 s, like playlists. We rejected three other forms:

| Form | Why not |
|---|---|
| The digest | A listed URI would change when a late segment fills its gap. |
| The time in the file name | A lost entry's gap has another time, and hls.js rejects a playlist in which more than a URI's query has changed. Edges of 0.5.0 would answer 404. |
| A new directory after each start of all replicas | An edge that still has the lost entries would fill it with them. |

**A limit.** After a restore with no shield, steering node or spool, the numbers are used again, and a viewer whose edges have all restarted is not told. [No origin can tell](origin-loss.md#why-a-witness-is-necessary) that from a power failure: every node has the same disk, clock and messages in both runs, so it chooses the same next number. We did not start a new timeline at every such start, because it would end all sessions after a power failure that lost nothing.

**Cost.** A starting replica waits up to 1 s for a silent steering node. An announcement has 4 more bytes, which older viewers ignore. The CDN must be configured for `v`, and otherwise behaves as before. A viewer that omits `v` can make it pull a segment a second time.

**Tests.** `TestSteeringKeepsTheNumbersThatNoShieldOrSpoolRemembers`, `TestEdgeDropsEntriesWhoseNumbersTheOriginUsesAgain`, `TestViewerStopsAtASegmentOfAnotherTimeline`, `TestReusedSequenceNumberHasAnotherURLOnTheCDN`, and `TestExcessViewersOverflowToCDN` for nginx. `TestRestoreKeepsLostSequenceNumbersOnlyWithAWitness` shows the limit.
