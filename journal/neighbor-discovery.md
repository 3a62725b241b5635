# Finding a steering node's neighbors among 1,000 regions

**Problem.** A node fetched every region's summary to learn its RTT, four a second, and kept the connection and the summary. From 20 to 100 sites it grew from 55 to 215 sockets, and from 15 to 53 MiB.
A full fleet, a dead one, or one viewer on an unknown edge made it poll all regions. After a loss of the stream, all nodes of the fleet polled the replicas' three regions.

## Options

Only the first was built.

| Option | For | Against |
|---|---|---|
| **One TCP handshake with each region, 160 a second** | Exact in any geometry, and works with older nodes. | The total at the start is linear, like reading the configuration. |
| Gossip of neighbors' neighbors, or network coordinates | A bounded total. | Needs RTTs that form a metric, which those between access networks do not. Each step is a TLS handshake. |
| Locations in the configuration | No traffic. | Operators must maintain them, and distance is not RTT. |

The probe ends with a reset, and the listener has `TCP_DEFER_ACCEPT`, so the probed process does not wake.
Every other fetch has a limit: 8 near regions in any state, up to 64 with needed room, one search for each tick, and 8 homes of viewers for each tick, of which one may be dead.
The cost is that room behind over 8 full regions is found at four regions a second. A region with parents asks those whether the stream continues.

**A wrong guess.** We ranked regions by the probe's RTT and the summary's alike. A summary includes its processing, so a polled region always looked farther than an equally distant one that was only probed,
and nodes kept changing their neighbors. Among 200 equally distant sites, the measured node had 79 sockets, against 25 among 20. A probe now counts 3 ms more.

**The configuration.** `BenchmarkLoad` reads 7,000 nodes in 155 ms, half of it in the YAML library, once for each start or reload. We left that. Each new connection converted all entries to find
its peer's name, and each node resolved all shields' and steering nodes' names; both now cover only the regions concerned.

## Results

[Scale](../docs/scale.md#many-sites) has them. With the margin, that node has 15 sockets. On only six cores, 20 sites of `many-sites.yaml` saturated the machine before these changes (875 violations).
With them, one run was clean at 71%. A later one, with other changes too, saturated the cores (822 violations), and did not recover. We did not trace that run.
