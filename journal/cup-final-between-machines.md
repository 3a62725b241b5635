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
