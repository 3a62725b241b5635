# An edge with many address prefixes did not find a slightly narrow uplink

- **Found by** a model that tested the fixes for full access links independently.
- **Symptom.** An edge of 185 Mbit/s had 60 viewers of 12 prefixes, and its uplink narrowed to 132 Mbit/s. From 6 to 26 s later the uplink still dropped 17% and 23% of the packets in two runs, and viewers froze. With one prefix it dropped none.
- **Cause.** Viewers report a rise in delay for 1.5 s, but prefixes without a transfer dispute it for 2.2 s. The queue then stood, which counted only after a cut, and the loss stayed under 35%.
- **Fix.** A queue that rose during a dispute counts for as long as it stands, until the first cut. The same case dropped 1%, and nobody froze.
- **Attempt.** An uplink with a queue of 10 ms shows no delay, so it is found only at 35% loss. Below that, simulated viewers stall for up to 0.4% of the time. A threshold of 20% while a fifth of the viewers report congestion changed none of those runs.
- **Cost.** A route change can cause a provisional cut, as it does with few prefixes.
- **Test.** `TestEdgeWithManyPrefixesFindsASlightlyNarrowUplink`.
