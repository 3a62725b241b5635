# Viewers behind one full link stalled instead of lowering their quality (partly open)

- **Found by** a model that checked a record of clients' requests independently.
- **Symptom.** 60 viewers on 50 Mbit/s, twice what their lowest rendition needs, froze for 4 to 13% of the time.
- **Cause.** In a simulation without a capacity cut, the link dropped 93% of the bytes while each flow still estimated 50 Mbit/s. A queue that never drains passes for the path's delay, it drops whole bursts like a radio, and the bursts that pass show the link's full rate. No stage compared what was sent with what arrived.
- **Fix.** `congestion/ceiling.go` does. Above 45% loss, the received rate limits pacing and the rendition, whatever the other stages say. The limit grows by 5% per second, and faster once the loss has ended. The same case then had no freeze, and 42% of the segments above the lowest rendition.
- **Deep queues** stall viewers before they drop much, so a late transfer behind over 500 ms sets the limit too. Behind 2 s, the simulated stall ratio of 60 viewers fell from 0.35 to 0.013, and that of 12 from 0.3 to 0. A sudden narrowing behind 1 s still freezes each viewer for about 0.7 s.
- **Several edges** on one link still froze viewers in 2 of 14 later runs: one edge yielded to another's queue until it paced below its floors, while the cut stayed provisional and so sent nobody away. Delay now cuts no lower than floors that the path carries, and a cut stands after 2.8 s. Twelve shortened runs then had at most 0.6%, and three full ones 0, 0 and 3.3%, so the script remains as an intermittent known issue. Traces still show cuts far below what an edge delivers. Viewers still stall while all 60 join, and up to 10 are moved. Runs whose delay emulator lacked CPU time failed, with round trips of up to 3 s.
- **Attempts.** Removing the floors, tried earlier, left 7.6% frozen. A second threshold of 20% for a flow that is already limited changed little. A limit during the first segment slowed the slowest joins from under 0.9 s to 1.1 s, so it starts with the second.
- **Cost.** In simulation, such a link still drops about 30% of the bytes. Random loss of 30% changes nothing. At 40% a viewer gets about 0.9 instead of 8 Mbit/s, and at 60% it stalls five times as much as before. A radio link recovers its quality more slowly: after 1.5 s with 85% loss, within 20 s instead of at once, and in over 30 s if it always loses 20%. It does not stall.
- **Tests.** `TestViewersBehindAFullLinkLowerTheirQualityWithoutACut`, `TestOnlyLastingHeavyLossSetsACeiling`, `TestDelayCutsBelowTheFloorsOnlyIfThePathDoesNotCarryThem`, `TestCutWithoutASuccessorDoesNotStayProvisional`.

What was left open here is traced in [bottlenecks](bottlenecks.md), and its test must now pass.
