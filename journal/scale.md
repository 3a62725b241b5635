# Running 2,400 edges and 6.6 million viewers

The goal was `cup-final.yaml` with every node a process and every viewer a real session.
Reports are in `results/scale/` of commit 24a58d7. Unless noted, a machine here is an 8-vCPU
AMD EPYC KVM guest on shared hosts, and a figure is from one run. The same work varied by 40% in CPU time between two runs on one
such machine, so only large differences mean anything.

## 1. The first guess was wrong by a factor of five

We expected about 20 µs per viewer and segment, from the system call costs. The largest region (412,000 viewers) would then just fit
on one machine, and 40 machines would carry the event with no viewer traffic between them.

One such region at `media=0.002` collapsed at 61,000 viewers, and at 92,000 with a slower ramp. That is 170 µs or more per segment.
A system-wide profile at 60,000 viewers, in steady state after the generator had been tuned, gave 1.45 cores for the edges and 0.96 for
the generator. Of the edges' share, 0.64 was the Go scheduler, 0.28 sending and receiving, and 0.22 our own code. An edge with 1,000
viewers wakes hundreds of times a second to do almost nothing.

The collapse does not heal. Once a machine is 250 ms behind, each viewer probes 16 times a second instead of reporting once in two
seconds, and the probes keep it behind. In production an edge has its own cores and the viewers have theirs; here they share them.

## 2. Wake-ups: 75 edges on each core

Full topology on 32 cores is 75 edges per core. We tuned on a quarter of it: 600 edges on 8 cores, `viewers=0.05,media=0.01`.

| Variant (GOMAXPROCS=1) | Viewers | Edge cores | Context switches/s | Result |
|---|---|---|---|---|
| Unchanged | about 16,000, rising | 2.7 | 130,000 when nearly idle | Join p99 already 522 ms |
| Workers wake only every 30 ms | 5,700 | saturated | 909,000 | Collapse |
| The same, with 4 ms of timer slack | 40,000 | 2.3 | 131,000 | Valid, join p99 226 ms |

The fixed wake interval was the obvious fix, and by itself it did not help. The cost was the runtime's monitor thread: it sleeps 20 µs at
a time for as long as its process is runnable, and with 600 processes waiting for 8 cores they nearly always are. The more they wait,
the more it polls. Timer slack (`PR_SET_TIMERSLACK`, inherited from the launcher) stretches those sleeps with no change to the node. We did
not run the slack without the wake interval. Both stay off by default, because they add about one interval to a join; `bench` applies them from
10 edges per core.

That was half the audience. At the full 82,500 viewers per 8 cores, each variant below ran once, on its own machine:

| Wake interval, slack | Other change | Stall ratio | Peak CPU |
|---|---|---|---|
| 30 ms, 4 ms | None | 0.34 | saturated |
| 30 ms, 4 ms | Edges at nice 10 / `SCHED_BATCH` / both | 0.31 / 0.13 / 0.20 | saturated |
| 30 ms, 4 ms | Nice 10, `GOGC=400`, 4 generator threads | 0.55 | saturated |
| 30 ms, 10 ms | Nice 10, 4 generator threads | 0.056 | 93% |
| 10 ms, 30 ms | Nice 10 | 0.073, at half the bitrate | saturated |
| 40 ms, 15 ms | Nice 10 | 0.00003 | 94% |
| 40 ms, 13 ms | Nice 10, 6 generator threads | 0 | 82% |
| The same on a busier host | | 0.079 | 96% |

The host mattered as much as any setting. We kept nice 10 because without it one run starved the generator (joins 4.4 s late, against 70 ms).
Reading the pacer then showed that a 40 ms wake-up could send 80 ms of capacity into a 50 ms queue. Bursts are now limited to the
remaining credit, and the interval to 36 ms; we did not measure this change alone. Spreading transfers over 95% of the segment interval
at any load, to flatten the CPU peaks, delayed the collapse but stalled 3,400 viewers before it, and was dropped.

**The run on 32 cores missed.** It held to 245,000 of 330,000 viewers. Half the audience still fell behind once, because the cost hardly
depends on viewers: scaling them down also scales each edge's capacity, so segments leave in more pieces. A nearly full edge exchanged 7.6
messages per segment, and a half-empty one 3.5. The next steps would be fewer messages per segment on full edges, and a backoff of the
viewers' probes when their edge is slow rather than dead.

GOMAXPROCS=1 alone, with 60 edges on 8 cores, cut context switches from 179,000 to 77,000 a second and did not cut CPU time
(2.6 cores against 2.3, within the noise).

## 3. A handshake storm that never ended

The first start of 600 edges on 8 cores had not finished after 170 s. With no viewers, the machine made about a million TCP connections and the
edges changed between isolated and available 38,000 times. Starting together saturated the CPU, so heartbeats were late, so every
edge asked six shields for their health four times a second. A cancelled HTTP/1.1 request closes its connection, so each round cost new
mutual TLS handshakes, which kept the CPU saturated.

Two changes followed. The relay keeps one health check per upstream in flight, never cancels it, and backs off. The launcher starts only
as many nodes at once as there are cores.

## 4. A region on several machines

A large region needs 6 to 8 machines, so most of its viewers would be on another machine than their edge. Between these machines,
packets cross a single-threaded tunnel. With viewers on one machine and edges on another, it carried about 150,000 packets/s one way and
115,000 the other, and dropped packets from about 10,000 viewers. We needed 50,000 per machine.

| Option | Why not, or result |
|---|---|
| Let the traffic cross | Measured above: 17,000 of 24,000 viewers stalled. |
| Bundle datagrams in a gateway on each machine | Not built. It doubles the system calls per datagram, and still sends 400 Mbit/s each way through every tunnel. |
| Split a region into one zone per machine, each with its own steering nodes | Not built. Steering would balance 7 edges instead of 60, which avoids the problem under test. By arithmetic, one dead edge would also raise its zone's load by up to 38%. |
| **Move the viewer to its edge's machine** | Chosen. 410,000 viewers on 8 machines: valid, 44% CPU at the peak, load ratio 1.04. |

The move needs no serialization of the viewer's state. A join request is a pure function of the token and the session ID. So the first
generator sends the session ID, the link's seed and steering's reply, and the second repeats the viewer's steps without sending
anything. Four details:

- The first generator also sends the symbols of the first part, and withholds their events.
- The ticket names the first machine's address, so the edge challenges the viewer. This adds a round trip: join p99 was 291 ms with
  the move and 198 ms without, on the same links. We kept it, because it errs against us and the alternative needs a second request to steering.
- The second generator must skip the link's random draws that the first used. Otherwise the draw that delivered the reply also delivers
  the attach request, and lossy joins look better than they are.
- A lost move would make a viewer vanish without a trace, so both ends count, and the run is invalid if the sums differ.

A viewer that fails over stays on its machine, so 11,000 viewers of a dead edge do cross the tunnel. They all resumed within 5 s.

## 5. The full runs

| Run | Machines | Result |
|---|---|---|
| 1 (`cup-final-108-machines`) | 108, up to 72,000 viewers each | Invalid. All targets held until 290 s, except for one `failover` violation. Then one machine, whose host had made the same work twice as slow, saturated in the penalty surge and collapsed as in section 1: 77,274 silent stalls. |
| 2 | 152 | Void, and no report was kept. A refactoring had left the queue for moved viewers nil, so most of them vanished. We did not look at the viewer count until the end. The two-machine test would have caught it in 20 s. |
| 3 (`cup-final-152-machines`) | 152, up to 52,000 each | Valid, at most 54% CPU on any machine, every figure on target, and two `failover` violations. |
| 4 (`cup-final-128-machines`) | 128, with the fix below | Valid, no violation, every figure on target. No viewer moved except those of the dead edges. |

With 108 machines, the slowest decides the run. Mean CPU use in run 1 was 33%.

**The violations were a real bug that only shows once in millions of sessions.** Run 3 had about 1,200 moves with no death nearby, at the same
seconds in all regions, while edges were full. Four edges with 14,000 mostly lossy viewers and larger size variation gave a few such moves in 30 s.

- Wrong guess: the viewer's byte allowance was in debt, so the edge ignored its probes. A trace showed no ignored probe. The guess still
  found something: below 32 kbps, repairing one symbol used seconds of allowance. A minimum rate took the stall ratio at 15% loss from 0.003 to 0.
- The cause: the edge ended a session 5 s after it last heard the viewer. A large segment made a full edge send one transfer 2.8 s after the
  one before. The viewer's only report on it was lost, the edge's reminders waited behind its backlog, and the viewer had been told not
  to expect anything for 2 s. Its first probe found no session. A session now also lives for 4 s after its last burst.

Steering's region summaries were the other cost that only this scale showed. When all regions are nearly full, every node polled 8 neighbors
each second: 415 KiB/s per node in run 1. Polling full neighbors every 5 s left 130 KiB/s in run 3.
