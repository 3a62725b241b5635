# 75 edges on each core

## Problem

`cup-final.yaml --scale viewers=0.05,media=0.01` collapsed on 32 cores ([scale.md](scale.md), section 2). We worked on a quarter of it: 10 regions, 600 edges and up to 82,500 viewers
on 8 cores of a KVM guest (AMD EPYC), whose other 24 cores ran other work. "The ramp" is that topology with 1,100 joins per second, from 10,000 viewers to 82,500. Each figure is from one run.

**The host decided more than any change.** A pointer chase through 2 MB took 14 ns per step in some minutes and 250 ns in others, and the same run then needed up to twice the CPU time.
Commit 088b3df, which had carried 82,500 viewers on 8 cores of another host, was invalid here at 40,000. Only runs side by side, on 4 cores each, compare well.

## Where the time goes

At about 75,000 viewers on the ramp, with the changes below, in cores. No function has more than 6% of a role: a process that runs for 100 µs every 25 ms finds nothing in a cache.

| Role | Total | Largest parts |
|---|---|---|
| Generator | 2.8 | Viewers' handling of datagrams 0.9 |
| Edges | 2.5 | Viewers' system calls 0.5, engine 0.55, Go scheduler and waits 0.45, reports and fetches 0.4, heartbeats 0.2 |
| Steering | 1.1 | 0.6 without joins. A join is 3.3 datagrams, and each wakes the node. |
| Shields | 0.3 | Heartbeats 0.1 |

A wrong guess: full edges no longer exchange 7.6 messages per segment. With spare CPU time they send 1.5 and receive 1.7. More than that is a symptom of overload.

## The monitor thread

An edge's threads were scheduled 111 times a second. 71 of those were the Go runtime's monitor thread, which took a quarter of the edge's CPU time.
Every Go timer wakes it, and so does every system call that the scheduler is told of.

| Change, cumulative | Its wake-ups per second |
|---|---|
| None | 71 |
| A timerfd for workers and supervisor, raw reads and writes on a single-threaded node's connections, no HLS sweep without sessions | 14 |
| A raw `clock_gettime` for the process's CPU time | 6 |

Side by side, 300 edges with 5,000 viewers took 1.31 cores with these changes and those below, and 1.77 before them.

## Who runs first

| Option | Result |
|---|---|
| Edges at nice 10, as before | The generator got 2.3 cores, fell behind, and the edges repeated their announcements. Collapse at 25,000 to 50,000 viewers. |
| Edges at nice 19, other nodes at 0 | Collapse before 21,000. Steering and shields took the cores for handshakes with edges that could not answer. |
| **Edges at 19, shields and steering at 10** | Collapse at 63,000. Side by side and with the other changes, joins started 8 ms late at p99 instead of 48. |
| **Two steps of nice less for each doubling of an edge's capacity** | In one collapse, 11 of the first 24 isolated edges were in the largest of 10 regions. Not measured alone. |
| Generator threads pinned to cores, shared or their own | Four of five runs collapsed before 33,000 viewers. |
| Edges pinned, or `SCHED_BATCH` | No gain beyond the noise. |
| Huge pages for the nodes' text and heap (`MADV_COLLAPSE`) | 3% to 6% of the edges' time, for 4 MB each and a slow start. Dropped. |
| A timer slack of 72 ms for edges | Both runs collapsed early, on a slow host. Dropped. |

The generator also sleeps 3 ms longer and collects garbage a third as often on a dense machine. Its collector had taken up to 0.6 cores for 2 s at a time. Neither was measured alone.

## Backing off

A wake-up may send only what the uplink's queue holds. An edge that waits for its core therefore loses capacity, and used to keep its grants.
It now sets its interval to a multiple of the mean wait, up to three times `edge.wake_interval`, and grants that much less. Its reports keep the full capacity, since a move to an edge on the same cores gains nothing.
The ramp collapsed at 75,000 viewers with this, at 2.1 Gbit/s, and at 63,000 without it, at 4.6 Gbit/s. **The price is about half of the bitrate** while the machine is nearly saturated.
The multiple was 8 in these runs. It is now 12, so that the backoff starts earlier; we have no comparison of the two on an equal host.

## What turns a short overload into a collapse

In a collapse, TLS handshakes took about 2 of the 8 cores. An edge that does not run takes its own delay for that of its peers.

| Cause | Change |
|---|---|
| Each report beside an unanswered one opened a connection | One in flight per steering node. The newest waits. |
| Each probe that timed out closed its connection | One in flight per edge. It fails after 1 s, and runs for 5. |
| Lower renditions add concurrent fetches, and all edges dialed for them at once | With a wake interval, a request first waits for the connection in use. |
| Hedges after 300 ms, whose losers close their connections | With a wake interval, they start 14 intervals later. |
| Viewers probed 250 ms after the announced time, and each probe was answered | The announced time is 14 intervals later, and probes that queued together share an answer. |
| Half-empty edges sent within the same 0.8 s | With a wake interval, transfers spread over the whole segment interval. |

With all of these the ramp reached 82,500 viewers in a fast period of the host: one stalled viewer, no refusal or move, a join p99 of 103 ms, and 94% of the cores in the busiest 2 s.
In a slow period it collapsed at 37,000. **A collapse still does not end by itself:** timeouts of 5 to 10 s keep closing connections, and waiting viewers keep sending joins.

The limit from [CPU headroom](cpu-headroom.md) refused and shed nobody before a collapse in any run. An edge here uses 0.5% of a core on average, and that limit starts at half of one.

## The whole scenario on the quarter

| Scale | Host | Result |
|---|---|---|
| `viewers=0.05`, before the weights by capacity and with a multiple of 8 | Between fast and slow | Collapse at about 67,000 of 82,500 viewers, in the kickoff. **The target is missed.** |
| `viewers=0.025` | Slow | Valid, with 3 `failover` violations: rebalancing moves that lowered the rendition. |
| The same, with the fix below | Slow | Valid, no violation or refusal. 41,250 viewers, join p99 132 ms, failover p99 3.4 s, bitrate ratio 0.645, 92% of the cores at the peak. |

The backoff caused those violations, because steering saw room that the edges did not grant. A report now says that its edge has a backoff, and steering then offers no moves from or to that region.

## Removed

The whole topology on one machine is no longer a goal, because it runs between machines ([cup-final-between-machines.md](cup-final-between-machines.md)).
The wake backoff with its flag in load reports and placement, the wait before a second connection, the raw connection, the 14 intervals of
allowance in hedges and probes, and the full spread served only that run, and did not prevent its collapse. **Commit 4d16799 is the last release that has them.**
The plain interval stays. [overload.md](overload.md) has the model that replaces them.

## The last runs of the full topology on one machine

At commit 3758cc8, on 32 cores, `cup-final.yaml --scale viewers=0.05,media=0.01` had no stall up to 120,000 of its 330,000 viewers, and saturated the machine at about 240,000. With `viewers=0.025` all 165,000 played, at a bitrate ratio
of 0.546, in an invalid run with 7 `failover` violations. The edges used 10.9 cores, the generator 7.0, steering 4.4 and the other nodes 2.8. That run is no longer a goal.

## A timer that was always late

The kernel's timer needs an absolute time, so each one compared Go's clock with the kernel's once. A preemption between those two readings delayed all its deadlines by as much, also those of a UDP worker.
We found it by reading, after one edge of six on a busy machine called itself starved from its start until the run ended 2 minutes later. We did not prove that this was that edge's cause. The best of eight readings is now used.

## The supervisor

`many-sites.yaml` collapsed once its 600 edges and steering nodes had supervisors. Each supervisor handles about 60 events a second (heartbeats, checks, claims, replies and
connection records), and its threads were scheduled nine times for each. Two thirds of its time was the runtime's: the monitor thread, and a second thread that woke for each channel send.
Six sites of that scenario, side by side on busy cores; the first row is the range of four runs.

| Change | Wake-ups per second | CPU time, ms/s |
|---|---|---|
| None | 486 to 578 | 18 to 25 |
| `GOMAXPROCS=1` | 408 | 18, beside 22 |
| That, and a timer slack of 1 ms | 270 | 14, beside 22 |
| **One thread, raw socket calls, kernel timers, and no write deadline** | 87 | 11, beside 25 |

Each datagram had set a write deadline, whose timer then fired 50 ms later. What remains is the kernel's work for the datagrams and the fence. Slower renewals were not tried, because a pause would then fence an edge sooner.
A timer slack cannot be set for the monitor thread without privilege. With the monitor thread asleep nothing preempts a goroutine, so a reader that finds 16 messages in a row makes an ordinary system call.
The first version passed `MSG_CMSG_CLOEXEC` to a packet socket, which refuses it, and spun.

With that, `many-sites.yaml` and a thousandth of `cup-final-broadcast.yaml` still saturated 32 cores, and the first never recovered. In a profile of saturated edges, mutual TLS handshakes took a third of the time, and viewers an eighth:
each overdue status poll closed its connection and asked witnesses. A request now outlives the polls that wait for it. Without that loop the profile is flat. An edge with 25 viewers takes 50 to 60 ms/s, of which the monitor thread has 11%, and no other function over 7%.

With that and a timer slack of 1.4 ms, `many-sites.yaml` was valid at 76% of the cores, with 15 moves from healthy edges. We took them for edges that call themselves isolated at the end of their own pause.
After that fix, two other seeds had no such move, on a host that also withheld less time. The cup final still saturates the machine.
