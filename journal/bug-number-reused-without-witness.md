# One number named two segments after a loss that nobody reported

**Found by** models that audited the origin.

**Symptom.** After a restore without a shield or spool, edges kept the lost entries under numbers that the origin used again. After a wipe, a viewer could continue on the new timeline at a restarted edge.

**Cause.** Only shields were asked, relays ignored an entry whose number they had passed, and viewers knew no timeline.

**Fix.** Replicas [also ask the steering nodes](bug-replica-ignores-reachable-witness.md). A relay that gets a later save under a number that it has passed drops the channel's entries, and an edge ends its sessions. An announcement ends in a tag of the timeline, and a viewer stops at another tag.

**Still open.** After a restore with no shield, steering node or spool, a CDN can keep the old segments, and a viewer whose edges have all restarted is not told. [No origin can tell](origin-loss.md#why-a-witness-is-necessary) that from a power failure. We did not start a new timeline at every such start, because it would end all sessions after a power failure that lost nothing.

**Cost.** A starting replica waits up to 1 s for a silent steering node. An announcement has 4 more bytes, which older viewers ignore.

**Tests.** `TestSteeringKeepsTheNumbersThatNoShieldOrSpoolRemembers`, `TestEdgeDropsEntriesWhoseNumbersTheOriginUsesAgain`, `TestViewerStopsAtASegmentOfAnotherTimeline`. `TestRestoreWithoutAnyWitnessReusesNoSequenceNumber` is expected to fail.
