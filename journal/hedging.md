# Hedged fetches, and the handshake storm that they caused

## Problem

A viewer has about 1.5 s of slack. A shield that dies resets its connections and costs nothing; one that is paused, cut off or slow says nothing.
But a second request to another shield makes the region fetch the segment twice, and the origin's load must stay at one fetch per region.

## Options

Worst time from saved to ready on a simulated clock (`go test ./internal/distribution/relay -run ViewerMargin -v`):

| Rule | Shield paused | Replica paused | Shield stuck | Origin fetches when its path takes 0.5 s |
|---|---|---|---|---|
| Next upstream after 2 s | 2 s | 2 s | 2 s | 1 |
| Next upstream after 300 ms of silence | not run | not run | not run | 2 |
| The same, with progress responses and a limit of 900 ms | 0.85 s | 0.3 s | 0.9 s | 1 |

"Shield paused" includes moving the timeline stream. Plain silence cannot tell a hung shield from one that is far from the origin, so a shield that waits sends
`102 Processing` every 100 ms, as long as its own timeline is current and has that entry. At first replicas sent them too, and a hung disk then cost 900 ms
instead of 300; now only nodes that fetch do.

## What failed: a metastable overload

With 600 edges on 8 cores, a short CPU shortage never ended: 1.1 million TLS handshakes in 170 s, without a single viewer. Heartbeats came late, so every edge
checked all six upstreams every 250 ms. The checks that lost the race were cancelled, and in HTTP/1.1 cancelling closes the connection. Each new one cost about
2 ms of CPU, which made the heartbeats later. Hedged segment fetches fed the same loop. None of our fault tests showed it, because each broke some nodes and left the
others fast.

We reproduced it by slowing all of an edge's links at once for a minute (`TestSlowRegionCausesFewNewConnections`, 150 fetches). New connections of that edge:

| Delay per write | Before (1 or 2 runs) | After (175 runs) |
|---|---|---|
| 200 ms | 102 to 124 | 9 to 22 |
| 400 ms | 357 | 47 to 63 |
| 1,200 ms | 704 | 53 to 62 |

Four changes made the difference; we measured them only together:

- Each upstream has at most one health check in flight, shared by all callers and never cancelled.
- The search for a better upstream backs off from 250 ms to 4 s, with jitter, and to 8 s if it keeps moving the stream (without that, the middle row is 56 to 75).
  The first search after a calm period is still immediate; a real failure right after an overload can wait those 8 s.
- Hedges have a budget of 8, refilled at one in 4 s. Leaving a suspect upstream for one that is not suspect is free, since one hung shield can hold the fetches of many channels.
- A working stream returns to its preferred shield at most every 4 s.

The worst delays in the first table did not change; a slow shield went from 1.2 to 1.3 s. The lesson: a failover that costs CPU needs a test in which everything is slow, not only tests in which something is dead.
