# video.js froze on a cloned pathway

**Found by** a model that tested stock HLS players independently.

**Symptom.** After two drains in one region, video.js froze for good.

**Cause.** video.js 8.24 creates the loaders of its audio groups once, so a cloned pathway has no audio. It also keeps the port of the clone's base. With one region, only two edges were listed.

**Fix.** A join lists a third edge even without another region. A player that has passed over a clone is marked in its manifest's URL, and then moves to a listed edge whenever one works. The manifest's own edge is no longer a standing clone if there is a reserve.

**Rejected or wrong.** Naming each group after its pathway makes video.js copy the group, but by its source no loader is created for the copy. A pathway that steering redirects would work once only: the audio loader keeps the first redirect's target. Neither was built.

**Cost.** Rebalancing moves such a player only among its listed edges. **While all three are down or full and there is no CDN, it still freezes.**

**Tests.** `TestPlayerThatHasIgnoredACloneMovesToAListedEdge`, `TestHLSJoinListsAThirdEdgeOfItsOwnRegion`.
