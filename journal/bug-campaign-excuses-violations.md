# The campaign excused broken promises

- **Found by** a model that reviewed the checks independently.
- **How it showed.** Records with these passed: a viewer frozen for 9 s beside healthy edges, needless moves of lossy viewers, pages and HLS players, skips of pages, 102% of the capacity, and a rebalancing move from an edge at 81%.
- **Cause.** Each check had an exemption or allowance that the promise lacks.
- **Fix.** They are removed. A frozen viewer is excused only within 5 s of a fault of its own edge, two faults of one role or an overload, where `failover` and `progress` apply or nothing can. A source counts as full from 90%.
- **Cost.** None.
- **Test.** `TestFaultOfAnotherEdgeExcusesNoViewer`, `TestEgressHasNoAllowance`, `TestRebalancingNeedsAReasonAndHasNoCost`
