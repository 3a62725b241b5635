# The cup final with every viewer on another machine

[The run with 6.6 million viewers](scale.md) kept most of them on their edge's machine. Here all their packets cross a tunnel that has one thread per machine, and saturates at
130,000 to 250,000 packets a second. At most 2,048 cores were available. Each row is one run, with 1% of the fixed-line viewers on HLS.

## Which machines

One region of 60 edges, with a ramp to 168,000 viewers at `media=0.002`:

| Machines × cores | Result |
|---|---|
| 24 × 1 | Stuck at 21,000. This measured a bug of ours: the HLS forwarder slept in the kernel on the generator's only scheduler processor. |
| 24 × 2 | First stalls at 119,000, with the same bug |
| 12 × 4 | 167,000 without a violation, with the busiest tunnel that we read at 80% |
| 6 × 8 | The tunnels dropped packets from 24,000, and the run collapsed at 118,000. |

Five regions, of which one dies, at `media=0.001`, which halves the packets:

| Machines × cores | Viewers | Result |
|---|---|---|
| 47 × 4 | 609,000 | 59,000 `failover` violations. The dead region's viewers sent five times their usual datagrams, through three tunnels. They now get five times the machines. |
| 108 × 2 | 426,000 offered | Collapsed. Busy guests lost a quarter of their time to the host. |
| 54 × 4 | 426,000 | No violation through the region's loss. Then one host withheld a third of a guest's time, which exposed [a collapse in the edge](control-traffic.md). |
| 30 × 6 | 274,000 | No violation and no refusal |

The first table suggested 7 million viewers on 500 machines of 4 cores. That was the wrong model: the slowest machine decides a run, and about one guest in 30 had a bad host at any time.
Beyond 256 machines, the network also delays the first packet to a peer, which every viewer of a dead region sends. We chose 248 machines of 6 cores, and never tried the full audience.

## The full topology

| Scale | Machines | Result |
|---|---|---|
| `viewers=0.4` | 128 + 120 | 2.4 million played and none was refused, but 67,000 had stalled by 136 s, so we stopped it. Half of them were on one generator, to which rounding had given a whole region. |
| `viewers=0.2` | 128 + 94, without the 26 worst hosts | Valid, with 1.32 million viewers and 3 violations |

All three violations are mobile viewers that left a healthy edge shortly after some other edge died, in two cases far away. We suspect the rule for [slow edges](slow-edge.md#mobile-viewers-left-healthy-edges),
but 1.6 million **simulated** viewer seconds with these segments did not reproduce it.

The hand-over of viewers between generators stays, because only it reaches the full audience on such machines.

## Why the bitrate ratio was 0.783

The ratio's reference is 85% of the capacity, in media bits. A full edge grants 88% of it, in wire bits. So the ratio at the peak is at most 0.88 / 0.85 / (1 + overhead), and at `media=0.001` the top segment is two packets
and an announcement. Eight full edges on one machine had 0.737 at an overhead of 0.325, and with `media=0.003` 0.891 at 0.153, for the same CPU time. Full-size segments have an overhead of 0.07.
The cause was the scale factor, so we changed that and not the product.

## What broke in version 0.5.0

Each trial had a twelfth of the event on 18 machines of 6 cores, which is the density of the large runs: 549,000 viewers with two audio tracks, for 125 s.

| Finding | Cause | After the change |
|---|---|---|
| On one machine, 26,600 viewers took the generator 2.4 cores and 4.9 GB. | A bundle's reader listed 1,024 pieces and decoded JSON, for each viewer and segment. | 0.9 cores and 1.2 GB |
| The first trial collapsed at the first death, with 25,993 `failover` violations. | Steering's first part was an event, which kept a viewer on its generator. Only 40% were handed over, and the tunnels saturated. | 32 violations, and 6% of the bytes between machines instead of 49% |
| Full edges sent at their pacer's limit throughout. | Grants left out the bundle's header of about 450 bytes. | Stall ratio in the penalty 0.0000002 instead of 0.00006, together with the next row |
| Mobile viewers left full, healthy edges, all in the same second. | After a large segment, transfers wait up to 1.5 s for the pacer. Once a viewer had lost one probe, it counted prompt answers as misses. | 3 violations |
| The same, more rarely | A session that had started a fetch still counted as fetching while it waited for the pacer, so its status said `Late`. | On one machine with 90,000 mobile viewers for 90 s: no move in three runs, instead of 3, 19 and 4 |

These moves have nothing to do with a death. They happen at every large segment, and the checker sees only those within 5 s of one. The count of moves in each second showed that, and a ring of each viewer's last 96 packets, printed at a move,
showed why. We first blamed the hosts, which withheld up to 35% of a guest's time.

## The large runs

[Earlier results](earlier-results.md#the-cup-final-between-machines) has the figures of 24a58d7. Both runs failed. The last fix above had been checked on one machine only, and no trial between machines had been free of violations.
Hosts withheld 4% of the median guest's time, and up to 54% of some in 5 s. The trial with the lost region had as much, and only one violation, so that alone is no explanation.

**The lost region.** The region's loss itself had a stall ratio of 0.00001 and a bitrate ratio of 0.924.

- Two machines with 18,000 viewers each, the most of any, exchanged 70,000 packets a second. At 272 s over half of their viewers began to move, the traffic doubled, and the tunnels dropped 16 million packets until the end.
  Probes and joins sustain that state, as they would behind any full link that viewers share. We did not find the trigger. `media=0.003` had used up the margin that 0.001 left.
- Edges on the guest that lost the most time around kickoff, 28%, cut their capacity 160 times in 215 s. They seem to take its pauses for a congested uplink. 47,584 viewers were rebalanced in the run, and some lost a rendition by it.
- Viewers of 53 other machines have 969 `failover` violations, of which 12 machines have 869. Many are on fiber, so they are not the moves that we traced above.
- The `capacity` violations that the report quotes are at most 1.2% over. The generators count bytes when they arrive, so a tunnel's backlog may explain them.

**The full audience**, without the 22 guests that had lost the most time. One machine went from 34% of its cores to 100% within 5 s, half of it in the kernel, and stayed there from about 95 to 120 s. A generator was up to 17 s late.
Its host withheld only 11%, and we have no profile. Unlike [earlier](scale.md#5-the-full-runs), the machine recovered, and the peak of 6.6 million had a stall ratio of 0.0000001 and four moves.

| Violations | Where |
|---|---|
| 52,834 | That machine |
| 1,085 | Viewers of its region on two other machines |
| About 150 | Viewers elsewhere who left that region's edges at 128 s |
| 15 | One guest that lost up to 49% of its time |
| About 20 | Mostly rebalancing moves that followed another within 30 s, some within 0.1 s, or lowered a rendition. Not traced. |

Both reports say `valid`, because that judges the generators' lateness over all machines together.

A repetition needs at most about 10,000 viewers behind each tunnel, and a profile of any machine that saturates.
