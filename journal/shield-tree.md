# Feeding 1,000 regions from one origin

**Problem.** Every shield read from the origin: one copy of each segment, three timeline streams and up to 15 connections for each region. `many-sites.yaml` at 20 sites measures 20.1 copies.
At 1,000 sites that is 4.3 GB for each sequence number, or 0.7 s on two links of 25 Gbit/s.

## Options

Only the first was built. The others were rejected by arithmetic or by reading.

| Option | For | Against |
|---|---|---|
| **A fixed tree from the configuration** | Warm connections. The origin never hears of the children. | It ignores distance. |
| Referrals, as [between edges](fan-out.md) | No membership. | Every shield still asks the origin for every segment, and each referral costs a handshake over a long path. |
| Parents chosen by RTT | Shorter paths. | The fan-out needs admission and rebalancing. A detour costs a live segment about one RTT. |

There are 40 roots, so the cup final's 40 regions are unchanged, and 10 of the 50 permitted copies remain for hedges. 24 children for each make exactly 1,000 regions.

## What the simple version got wrong

- **Heartbeats add up.** Each hop adds up to 250 ms to the age of a confirmation, and an edge is stale at 750. A stream to a shield therefore forwards each advance of 50 ms at once.
- **A cycle is not harmless.** We first thought that it only wastes streams. But ages omit the propagation delay, so each turn makes a confirmation younger, and it never expires. Fetches would also wait for each other.
  Each request states its level. A shield refuses any that is not above its own, and a reload ends the requests of the former level on both sides.
- **The origin cannot be an ordinary last resort.** After a loss of the quorum all parents are stale, so all 960 children would search it. A child uses the origin only while all three parents fail their health checks
  with something other than an answer of the protocol. That includes the status 403 of version 0.5.
- **A fetch kept its first list of upstreams.** In the test with opposite configurations it retried refusing parents for 6 s, and failed. A failure now starts a health check, and the fetch changes its list: 340 ms.
- The race detector crashed in `runtime.(*timer).maybeRunChan` with hundreds of relays under `testing/synctest`, at a receive from the follower's expired timer. That timer now has a callback, and the large tests run without the detector.

## Results

`go test ./internal/distribution/relay -v -run 'OnlyTheRoots|FaultyParent' -regions 1000`: production relays, a simulated clock, and no propagation delay, which would add up to four round trips to a hedge.

| Fault of a root | Longest delay of any other region, ms | Origin's copies |
|---|---|---|
| None, or killed | 0 | 40, or 39 |
| Silent, or cut off from the origin | 300 | 39 |
| Slow from the origin, or to its children | 300 to 500 | 40 |

A child does not request upcoming segments, because that response needs a length, and a parent forwards a segment while it arrives. It pays one round trip to its parent, which overlaps the parent's own fetch.

A starting replica asks every shield and steering node at once where the channels end, which costs one handshake for each. We tried 40 regions at a time, roots first, until 40 nodes knew a timeline.
That missed an entry which a root had forwarded before it failed with the origin, so a restored log could have used its number again.
