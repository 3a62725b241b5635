# Control messages that displace media

## Problem

In a trial of five regions on 54 machines, the host of one machine withheld a third of its CPU time for 25 s. Its edges kept answering, yet 3,800 of their viewers
got no segment for over 10 s while the other edges had room. The machine had dropped only about 8% of its packets, which repair covers.

We reproduced it in **simulated** time: 1,000 viewers fill an edge, and its uplink narrows for 6 s. With segments at 1% of their size, nobody stalls even at 15% of the uplink.
At 0.1%, where a Status is as large as the lowest segment, halving the uplink stopped all media for 6 s. With a quarter, media stopped for 40 s, long after the uplink had recovered.
Production segments are far larger, but three cuts of the estimate can take an edge to the same ratio, and so can an audio-only channel.

## Causes

1. A viewer whose transfer was overdue probed twice a second, and each answer went ahead of media.
2. The answers overdrew the pacer without limit. The debt is kept as time, so what was charged at 2% of the capacity still had to be waited out at 100%.
3. The uplink estimate counted only symbols, but the pacer that enforces it counts everything. More answers meant a lower estimate, less media, and more probes.

## Options

The longest wait of any viewer for a segment, in seconds, for seeds 1 and 2. Each row adds to the last one that was kept.

| Change | Uplink at 50% | At 25% |
|---|---|---|
| None | 9.1, 11.3 | |
| Set `Overloaded` when the most urgent session is late (rejected) | 9.1, 11.3 | 42, 37 |
| Probes back off while a transfer waits for the pacer | 4.5, 4.5 | 21, 25 |
| Control messages overdraw the pacer by at most 500 ms | 4.5, 4.5 | 20, 15 |
| Set `Overloaded` when that debt is high (rejected) | 4.5, 4.5 | 21, 19 |
| Control bytes count in the [estimate](uplink-estimate.md) | 5.3, 5.4 | 10.4, 10.4 |

The first rejected rule never ran: an engine does not advance while its pacer is in debt, which is how we found the second cause. The other made the estimate worse, because viewers then report less.
At 25% the uplink is below what the lowest rendition and its announcements need, and the simulation evicts nobody, so some wait is unavoidable there.

## Two smaller defects of the same trials

- **HLS viewers of a full edge stalled** for 4 to 10% of the time. Their playlists were paced with their segments, but were not part of their grants. With 1,000 bytes per segment in the grant, it is at most 0.2%.
- **A rebalanced viewer could lose its rendition** in the surge that followed its move: 8 moves in one trial. It drew a random position in the order in which viewers step down.
  It is now last in that order for 10 s. We did not try guaranteeing its whole demand, because a fifth of an edge's viewers can have just moved.
