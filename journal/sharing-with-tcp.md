# Sharing a bottleneck with TCP

## Problem

Beside one TCP flow on a clean 10 Mbit/s link, each side should keep a quarter. The controller kept a fixed number of bits in a
standing queue, so its rate fell as TCP deepened that queue. It also ignored loss that left no deficit at the tail of a burst.
`spillway bench peer lossy --parts sharing` showed both: 8 to 11% for the viewer behind a 400 ms queue, and 18 to 20% for CUBIC
behind a 30 ms one.

## Two errors in the measurement

The first runs missed in 11 of 12 cells, and we blamed the controller for all of them.

- All cells shared one edge. Every viewer of that edge was congested at once, so the edge concluded that its own uplink was, and cut
  its capacity. The sign was a new cell in which two viewers, alone on 10 Mbit/s, played 0.7 Mbps. Each cell now has its own edge.
  With that, the unchanged controller already passed at 100 ms. An edge whose viewers really are all congested at home does the same.
- The emulator delivered up to 42% of packets late (see [peer-lossy-links.md](peer-lossy-links.md)), which distorts the burst
  spacing that the link rate comes from. Those runs were discarded.

## Options

Two mechanisms, in `internal/edge/congestion/floor.go`:

- **Floor.** In a standing queue the rate does not fall below 45% of the measured link rate. A flow at that rate cannot build a
  queue, so the queue is another's. The share shrinks while loss exceeds a limit, so that many viewers on one link still back off.
- **Loss response.** Loss in a standing queue, beyond what the link's random loss explains, lowers the rate by 10% per round trip.

The first row sets `maxFloorShare` to 0 and disables the loss response.
Cells are the viewer's share in percent, with TCP first and with the viewer first; for CUBIC at 30 ms they are TCP's share. The
last column is the share of bytes dropped with 3 and with 5 viewers and no TCP. Each row is one run of 40 or 60 s at 40 ms RTT.

| Variant | CUBIC 30 ms | CUBIC 400 ms | BBR 30 ms | BBR 100 ms | Dropped |
|---|---|---|---|---|---|
| Neither | 18, 20 | 11, 8 | 4, 8 | 26, 25 | 2%, 4% |
| Floor, limit 12% | 23, 19 | 27, 26 | 10, 22 | 24, 22 | 5%, 7% |
| Floor, limit 12%, and loss response | 31, 32 | 27, 26 | 6, 7 | 12, 18 | 5%, 8% |
| Floor, limit 18%, and loss response (commit ea7153a) | 36, 35 | 26, 26 | 23, 14 | 26, 27 | 10%, 13% |
| Floor, limit 6%, loss response only above the floor | 36, 34 | 26, 26 | 9, 5 | 26, 26 | 5%, 5% |
| **The same, limit 3%** | 34, 39 | 26, 26 | 10, 9 | 26, 26 | 3%, 5% |

From the fourth row on, the share also moves more slowly and loss is averaged over twice as many symbols. CUBIC at 100 ms and BBR at
400 ms give 26 to 28% in every row.

## Decision

The last row. The floor fixes the deep queue, and the loss response is what gives CUBIC room in the short one. Applied at
every rate, the loss response lost to BBR at 100 ms, and raising the limit to win that back made viewers that crowd one link drop 13%
of their bytes. Stopping the response at the floor needs neither. In the edge's simulation, mobile join p99 (432 and 429 ms) and
mobile bitrate (6.17 and 6.20 Mbps) did not change.

## The miss

Beside BBR in a 30 ms queue the viewer keeps 10%. BBR holds that queue full, and a trace showed the viewer losing about 15% of its
packets even at 1.5 Mbit/s, so backing off does not reduce its loss. Only ignoring that loss would win the share, and a flow cannot tell
it from the loss of many viewers that overload one link. We chose the lower rendition; it does not stall.

[Active queue management and BBR](queue-management.md) revisits this miss.
