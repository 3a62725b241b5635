# Checks excused needless moves and long waits

- **Found by** a model that audited the checks.
- **How it showed.** By reading. Two long runs of 6d9dd96 had ten moves from working edges that no check reported.
- **Cause.** In the campaign, a fault of any replica or shield excused every move, and a page's rebalancing was not checked. A benchmark allowed 10 s without a segment beside a running stream, and did not measure lag before a rebalancing move.
- **Fix.** Only a shield of the edge's own region excuses a move, and a replica only if the viewer was refused: an edge cannot fetch a segment while all replicas are down. Pages name their region, and their rebalancing is checked. A benchmark allows 5 s from when the segment is due, and measures that lag. A stock player may freeze for 5 s in an upgrade, instead of until 15 s after it.
- **Cost.** None.
- **Test.** `TestOnlyItsOwnShieldsExcuseAMoveFromAnEdge`, `TestRebalancingOfAPageNeedsAReason`, `TestStarvation`, `TestLiveLag`
