# An HLS viewer whose link slows

## Problem

150 modelled hls.js players have 3 Mbit/s on links of 7 to 9 Mbit/s and 80 ms. All links then slow to 1.6 to 3 Mbit/s with 6% loss, and a queue of 150 ms.
Half of the players got no segment for over 5 s.

**Wrong guess: the player abandons its download too late.** A log of its requests showed that it does so after 1 s. The edge had by then sent about three times what arrived,
because BBR keeps its former rate for ten round trips. The player's next connection overflowed the queue again, so the first 16 kB of the lowest rendition took up to 2 s.

## Changes

Each row adds to the one before. Cells are the viewers with a violation, in one run for each seed. Runs of one seed differ by a factor of two or more.

| Change | `silent_stall` | `live_lag` | Stall ratio | Bitrate ratio |
|---|---|---|---|---|
| None | 76 | 123 | 0.033 | 1.05 |
| A pacing limit for the session's connections after an overflow | 7 | 44 | 0.010 | 1.09 |
| Lower renditions in the playlist while that limit lasts | 0, 0, 5 | 12, 16, 10 | 0.009 to 0.013 | 0.91 to 0.92 |
| The same once per slowdown, and then renditions up to 75% of the link | 39, 22, 7 | 89, 62, 34 | 0.017 to 0.032 | 0.91 to 0.93 |
| A slowed link counts against the uplink for only 2.5 s | 11, 4 | 59, 28 | 0.015 to 0.022 | 1.01 to 1.02 |
| **Retransmissions are charged at the configured capacity** | 4, 6, 5, 3 | 23, 16, 29, 10 | 0.011 to 0.017 | 0.99 to 1.03 |

The third row looks best, but BBR overflows such a queue in every segment, so its viewers never left the lowest rendition.

A first limit had no floor, and took the rate of one measurement after a timeout. One healthy viewer of 800 then needed 5 s for 125 kB.

## The uplink estimate

All links slow at once, so the edges take that for a narrowed uplink, and cut their capacity to a third of what the links carry. The kernel's retransmissions were then charged
at the cut rate, and playlists waited 2 s behind that debt. With `edge.shared_budget=false`, the fourth row had 2 and 13 violations instead of 7 and 34.

The same debt delays viewers when the uplink does narrow. These are 80 viewers on one edge that loses three quarters of its capacity, with six seeds:

| Version | Violations | Mean stall ratio |
|---|---|---|
| First row | 2 | 0.0007 |
| Fifth row | 37 | 0.0035 |
| Last row | 1 | 0.0010 |

## What remains

- **A listed segment cannot change.** The player has asked for 6 Mbit, which take 4 s at 1.6 Mbit/s, and it has about 3 s of buffer. It waits, or abandons the download after 1 s and opens a connection,
  whose SYN or SYN-ACK is lost in one case of nine. Either can pass 5 s since its last segment, and hls.js keeps each stall as lag. Only the player could avoid that.
  Resetting the connection was not built: hls.js would avoid that variant for good, and Media3 requests the rest of the same URL.
- **The false cut** is the edge's own fault, and by the comparison above causes about half of the remaining violations (`access-link-with-many-prefixes`).

## With deadlines

[Renditions by their deadlines](hls-deadlines.md) replace the fixed fractions of a slowed link. Single runs then had 21 violations, 12 with held reloads, 8 with BBR's restart and the corrected model,
and 2 once the abandoned segment got a deadline too. The stall ratio fell from 0.010 to 0.0025. The five traced violations of the run with 8 had all abandoned a download, and then waited 0.9 to 1.7 s for a playlist.
A later run had one violation, of another kind: 300 kB took 4.7 s. That run also had one false cut of an uplink. Whether the cut was the cause is not traced.

## Every violation of five runs

A log of each request covered five runs of `hls-link-slows.yaml` on six exclusive cores. Two were of 293b9ee2, with 3 and 2 viewers in violation, and three had the change below, with 3, 0 and 3.

| Cause | Before | After | Who could avoid it |
|---|---|---|---|
| The first hold of a reload delayed a top segment by 1.1 s, just as the link slowed. | 3 | 0 | The edge. A radio link that is an entry behind now gets that entry at the assumed 2.5 Mbit/s. |
| The player abandoned a listed segment, and its next connection took 1.0 to 2.4 s, as after lost handshake packets. | 0 | 3 | Only the player, with a spare connection. |
| A playlist's request got no answer for 4.4 and 4.8 s. | 1 | 1 | Probably only the player, with a shorter timeout. It fits three losses in a row, but no capture shows their direction. |
| A segment of one of the two lower renditions took 4.4 to 5.4 s. | 1 | 2 | Not known. It fits TCP's backoff, or the false cut. |

So the first cause is gone, but the totals show no gain. In most runs, one or two edges still took 150 links that slow at one instant for their own uplink. That adds 0.3 to 0.7 s to each
playlist for about a second, and the stall ratio was 0.0034 in the run without it, and 0.005 to 0.009 in the others.

## After a policer

BBR keeps a policer's rate for 48 rounds. At 5 kB/s, with 30 lost packets to resend, that outlasts the policer by far, and the restart above did not apply: nothing was unsent, and the goodput had decayed too.
A connection with a backlog now also restarts when it is paced below one packet per round trip, which no window-based sender is.

Forty connections fetched 120 kB through a policer of 5 kB/s with a bucket of 40 kB, which ended after 3 s. Before, 30 of them finished after 6.8 to 12.5 s. Now the last does after 3.9 s.
