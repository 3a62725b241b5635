# One region's whole audience between machines

## The question

One machine of 32 cores saturates at about 5,000 viewers of `cup-final-broadcast.yaml`, because it also runs 260 nodes and the viewers' TCP stacks. So no edge has had its real number of HLS viewers while steering placed a surge.
Do three steering nodes and 60 edges carry 160,000 viewers, 104,000 of them on TCP and TLS, through the loss of an edge and of a machine? If not, what saturates first?

A pilot with a tenth of the audience comes first. It tells how many viewers a machine and its tunnel carry, and so the smallest size of the full run.

## Pilots

Each has `scenarios/one-region-broadcast.yaml` with 16,000 viewers, service addresses and machines of 8 cores. Every process was limited to 20,000 file descriptors.

| Edges on each of 3 machines | Viewer machines | `media` | Result |
|---|---|---|---|
| 3 | 3 | 0.02 | Stalls began at 3,500 viewers and 500 Mbit/s for each machine. 15,942 violations. |
| 3 | 3 | 0.004 | It did not start: the first run had left a veth pair, whose namespace a closed socket kept alive. `bench` now deletes those. |
| 2 | 5 | 0.004 | Stalls began at the same audience, with a fifth of the media. 14,761 violations. |

An HLS viewer costs an edge about 0.7 ms/s at either bitrate, so with small segments the cost is that of the requests. The benchmark's relay and the tunnel each took about as much as an edge.
Three edges at their real audience would need more than 8 cores, the largest machine that we had. The full runs therefore have one edge on each machine, and no takeover.

At `media=0.004`, playlists and headers are 58% of an HLS viewer's media, and fill the scaled capacity. The full runs have 0.01.

Both pilots also showed viewers that left a healthy successor 1.5 to 2.3 s after the kill, all of them recent joiners. We first suspected the 2 s for which a manifest waits for a takeover, but its probes were answered after 1.1 s.
The takeover had reset a connection without a response, and the player then changed its pathway.

## The first full run measured the harness

134 machines, seed 11: 96,515 violations, and an HLS start of 3.7 s at p50 and 41 s at p99. No steering node used over 1.6 of its 8 cores, and no edge over 1.4 of 6.

We had two suspects.

1. `bench` gave a steering node two threads, and the edges half of the cores, to leave room for a generator. These machines have none.
2. Each connection and request passes `overload.Gate`, which holds one mutex during a round of the network poller. With slow wake-ups, that could limit a node of any size.

A trial had the first corrected, and compared the gate with one that skips its yield while a processor is idle. Three edges carried 11,200 viewers, 40% more each than in the region, without a fault.

| Gate | Start p99, ms | Edges' mean cores | Violations |
|---|---|---|---|
| Unchanged | 1,020, 1,329 | 3.83, 3.96 | 2, 19 |
| Skips its yield | 1,265 (invalid), 1,041 | 3.78, 3.84 | 34, 0 |

The second guess was wrong, and the change is dropped. In a microbenchmark, both gates pass 52,000 to 66,000 requests of 50 µs a second on six cores.

Of those violations, 47 are moves from a healthy edge. In the run that we read, they were of viewers that had joined 4.6 s earlier, all within the same moment.
A manifest moves a joiner whose first request has not reached its edge, and a pause of that edge's machine probably looks the same. That is not traced.

## The second full run

150 machines, seed 12, with all cores for the nodes. It had 3,878 violations instead of 96,515.

| One run of acb06523 | Native | HLS |
|---|---|---|
| Start p50 and p99 in the surge, ms | 82, 288 | 443, 2,148 |
| Stall ratio | 0 | 0.0036; at most 0.0009 with Content Steering |
| Bitrate ratio | 0.999 | 0.984 |
| Failover p99, ms | 3,003 | 3,095 to 3,507. Players without Content Steering stop. |
| Refused viewers | 0 | 84 |

**The run is not clean.** It has 1,785 violations of `failover`, 1,173 of `silent_stall` and 920 of `live_lag`, and is invalid, because a generator was once 770 ms late.
At the peak an edge used 1.5 cores and a steering node 2.3. Their hosts withheld over a third of the steering machines' time.

| Time that hosts withheld, from 10 to 130 s | First run | Second run |
|---|---|---|
| Median edge machine; the worst | 22%, 62% | 3%, 41% |
| Median steering machine | 36% | 36% |
| Median viewer machine; the worst | 27%, 63% | 8%, 42% |

The runs differ in that too, and the second had a quarter more viewer machines, so the threads' share of the gain is not known.

## The third full run

The same machines' sizes, seed 13, with the release's cheaper HLS join. [Earlier results](earlier-results.md#one-region-on-150-machines) has its figures.
Steering's peak fell from 2.3 to 1.6 cores, and the HLS start's p99 from 2,148 to 1,560 ms. But the median steering machine lost only 7% of its time instead of 36%, so the join's share of that is not known.

The failover p99 of players with Content Steering rose from 3.1 to 3.5 s to 10 s or more, while their p50 stayed under 1.1 s. In both runs a few waited that long, and here they are over 1%.
About one viewer in 60 of the destroyed machine had its manifest on the edge that was killed before, and can then only wait for its own timeout. That would explain it, but we did not trace it.

## The answer

Three steering nodes and 60 edges carry the audience and both losses without a collapse, and with no violation of `durability`, `integrity` or `order`.
Steering's machines are the busiest in the surge, and the HLS start's p99 is up to twice that of a small run.

A clean run is beyond this version even on perfect machines. About a fifth of the HLS viewers cannot leave a dead edge without a takeover, and one lossy HLS viewer in a few thousand misses a time bound in every benchmark.
So we did not run the whole event.
