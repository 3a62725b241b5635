# Telling a dead edge from a lossy link

## Problem

A viewer has about 1.1 s of reserve when its transfer is due to end, so it must leave a dead edge quickly. But at 8% loss one probe
in seven fails, and bursts silence a link completely. A false move discards a transfer. Even a false request for a ticket counts at
steering as a placement, and as evidence against the edge.

## Options

Probing starts 250 ms after the edge was due, with one probe every 60 ms plus an eighth of the round trip.
`go test -run xxx -bench FalseMoves -benchtime 1x ./internal/viewer` simulates 10 viewer-hours against a healthy edge, at 150 ms RTT
and 8% loss, with total outages for 1% of the time. The figures are per viewer-hour; the rows differ in two constants of `failover.go`.

| Ticket at probe, move at probe | Silence before a move | 40 ms outages: tickets, moves | 200 ms outages: tickets, moves |
|---|---|---|---|
| 2, 4 | 490 ms | 221, 0 | 211, 3.5 |
| 4, 7 | 720 ms | 9.9, 0 | 17, 0.9 |
| **5, 10** | 960 ms | 1.7, 0 | 7.7, 0.1 |

## Decision

5 and 10. The ticket is fetched during the last probes, so it adds nothing to the failover. In the tests, at 40 ms RTT, no
viewer stalls at any phase of an edge's death, with or without its region's steering nodes.

We expected the short setting to cause many false moves. It causes few, because the old session stays open until the new edge
answers, and any datagram from the old edge cancels the move. What rules it out is one ticket every 16 s from each lossy viewer.

Probes are counted instead of timed, so a viewer whose own process was suspended does not blame its edge. Over HTTPS they are 175 ms
apart, because one lost TCP segment silences the edge for a retransmission timeout; that value is reasoned, not measured.

## The cost of keeping the rendition

The failover p99 of `kickoff.yaml` is about 0.2 s above that of commit 088b3df. That version sent the lowest rendition after every move, and the figure ends with a complete segment.
We simulated 400 edge deaths with each rule, a third on mobile links and the rest on 8 to 50 Mbit/s:

| First segment after a move | Until admission, p99 | Transfer, p50 and p99 | Failover, p50 and p99 | Its bitrate over the previous one | Stalls |
|---|---|---|---|---|---|
| Lowest rendition | 2,493 ms | 56, 271 | 1,306, 2,550 | 0.07 | 0 |
| **The viewer's rendition, if its deadline allows** | 2,493 | 535, 1,337 | 1,962, 3,005 | 0.95 | 0 |

The rule more than accounts for the difference. It stays: the time comes from the buffer, and the viewer sees neither a stall nor a lower quality.

## Steering's probe replaces the confirming ones

The failover p99 of `kickoff.yaml` ranged from 2,773 to 3,142 ms with the phase of the death. The slowest viewers had just received a segment, so they are the last to notice.
By then the first ones have made steering probe the edge. Its reply now says so if that probe has failed, and the viewer omits its last five probes.

| Option | Verdict |
|---|---|
| Fewer probes on a link without loss | Not built. A pause of the edge's process for 600 ms would move all those viewers. |
| Trust a suspension | Not built. It rests only on viewers' reports, which such a pause causes too. |
| A lower rendition for the first segment | Rejected above. |
| **Trust a failed probe** | It needs no further message, and a viewer whose own link is at fault never gets the flag. |

These runs had that scenario's 6,000 viewers and links at a twentieth of the bytes. Each pair shared 6 cores, and was invalid because the generator was late.

| Phase of the death | 0 | 0.5 s | 1 s | 1.5 s |
|---|---|---|---|---|
| Failover p99 before, ms | 3,064 | 3,438 | 3,064 | 2,959 |
| After | 2,843 | 3,003 | 2,857 | 2,664 |

A killed process refuses the probe at once. A silent machine fails it after 1 s, so fewer of its viewers gain.

## A probe between two segments

One full-size run still had a p99 of 3,173 ms, without a stall. A playing viewer could probe after 1 s of silence, and so find a death before its next segment is due.
That was rejected in simulation, before its gain was measured. An edge near its CPU limit went from no stall to a ratio of 0.04, and viewers left healthy edges after outages of their own link in two tests.

## Where the rest goes

In a history of `kickoff.yaml` with `--scale viewers=0.15,nodes=0.25`, the slowest viewers had completed a segment up to 0.3 s before the death, or were about to. They attached after 1.9 to 2.4 s:
one segment interval, 250 ms of silence and four probes. Their transfer added up to 0.5 s. The p99 therefore follows the phase of the death, which the seed sets. Three further seeds at full size had 2,509, 2,521 and 2,718 ms, so the run with 3,173 ms remains unexplained.
