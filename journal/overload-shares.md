# Fixed shares for unadmitted work

## Problem

A simulated edge stayed overloaded after a pause, a shared core or a flood of joins. A full edge closed every new connection, and the operator's handshakes were refused with all others.

The benchmark had hidden the size of this. Its mixed audience let cheap native viewers replace HLS viewers, so that `useful_work` exceeded 1 on a node that wasted half of its time.
That noise also decided [the revert of the attach queue](attach-queue.md). It now has one kind of viewer per run, the origin, and an operator.

## Nodes

Each kind of new connection has a gate. It gets idle time, and otherwise a share of the wall time, to which its handshakes are charged. Attach requests have their socket and quota again, which replace the credit for answers.

Cells are `useful_work`, and in brackets the share of the operator's calls that failed. Each is one run of `bench peer overload --throttles stop --factors 10 --duration 10s`, on 6 reserved cores of an AMD EPYC machine whose other cores were saturated.

| Version | Edge, native | Edge, HLS | Steering, native | Steering, HLS | Shield | Origin |
|---|---|---|---|---|---|---|
| Before | invalid | 0.49 (13%) | invalid | 0.61 (0) | 0.37 (100%) | 0.43 (100%) |
| Gates with shares, the attach queue, steering's shrinking socket buffer, and [upload queues](live-first.md) | invalid | 0.86 (0) | invalid | 0.52 (0) | 0.12 (0) | invalid |
| Refused nodes back off; steering holds a connection for 0.7 s before it closes it | 0.82 (0) | 1.33 (0) | 0.22 (0) | 1.46 (0) | 0.24 (0) | |
| **Refusals yield; 1% for a shield's handshakes; the edge and viewer changes below** | 0.72 (0) | 0.59 (0) | 0.44 (0) | 1.05 (0) | 0.33 (0) | 0.18 (100%) |

The invalid runs with viewers had 10,000 clients in one process, which had 20,000 file descriptors. The last two rows have fewer viewers at higher bitrates, so their figures for edges and steering do not compare with those above.
The calibration of one workload varied by up to a factor of 4 between runs, so these rows do not rank the versions. In the last, native viewers' tunnel handshakes took half of steering's time.
**The origin misses by far**, and was below the first row in its one valid run. Two others failed their calibration. The operator times out, so we have no profile.

**A refusal is not free.** Accepting and closing a connection takes about 30 µs, which was 35% of steering's time with HLS players, and 77% with native viewers that had fallen back to the tunnel.
Holding a connection lowers the rate of retries, and the loop now yields after eight refusals. A shorter listen backlog would let the kernel drop the excess, but with it the health checks. We did not build that.

**The shield got worse** once its handshakes no longer queued behind its transfers. It admitted further edges, whose heartbeats took 25% of its time. Its share for handshakes is therefore 1%.

## The simulated pause

1,000 viewers keep an edge 80% busy, and it stops for 3 s. Cells are the segments from 13 to 16 s after the pause, of which playback needs 1,500, and the sessions.

| Version | Segments | Sessions |
|---|---|---|
| The attach queue, and viewers with the first budget below | 988 | 814 |
| No reminder for 1.5 s | 1,234 | 900 |
| Probes of queued sessions are ignored too | 1,676 | 837 |
| The backlog of a pause sheds nobody | 1,872 | 1,000 |
| Instead of ignoring those probes: one answer and no reminder for 0.3 s | 1,045 | 938 |
| **The same for 1 s, with the second budget** | 1,872 | 1,000 |

Serving the viewers in turn instead of by deadline changed nothing. Ignoring probes altogether would make viewers leave an edge that has only just become busy.
The cost is that an overloaded edge notices the loss of a whole burst 0.7 s later. The simulation had omitted `FollowsPause`, which the real edge sets.

## Viewers on a full link

1,500 native viewers at `media=0.004` share a link for 150% of their packets, which carries 40% for 15 s. One run each, on shared cores.

| Viewer | Mbit/s at the end of the 15 s, of 48 | Moves | Result in the viewer's simulations |
|---|---|---|---|
| Before | 0.3 | 1,002 | |
| First budget: every repetition counts at once | 12.5 | 487 | At least seven tests fail: it returns late from an outage of its own link, and a hard failover exceeds 5 s. |
| **Second budget: misses count once their silence has ended** | 0.4 | 1,093 | All pass. At 70% loss, it sends 57 joins instead of 183, and 8% less feedback. |
| That, and one request a second after 3 s of search | 0.4 | | A lossy viewer leaves a healthy edge. |

The first three recover within about 10 s. With 800 viewers, 64% of them on HLS, and 25 s at 40%, the second budget leaves a stall ratio of 0.77 from 5 to 15 s afterwards, and the bit rate needs 30 s to reach 70%.
That resembles [the lasting collapse](cup-final-between-machines.md#the-large-runs). We did not trace which packets sustain it.
**The collapse on a full link is open.** A viewer cannot tell it from an outage of its own link, after which it must return at once. A signal from the edge or steering could.

## The budget delayed a real failover

After five outages of its own link, a viewer spaced all nine probes by up to 1.6 s, and left a dead edge after 7.8 s. Now nothing is delayed from 2 s to 5 s after the edge's last message.
On a full link some packet arrives within 2 s, so the budget keeps its effect: 58 joins instead of 57 in the simulation above. The longest of those failovers takes 2.6 s.
Exempting only the probes was not built, because a lost copy of the join or the attach request would still cost 1.6 s each.

## The origin, again

Publishers' probes passed the operator's gate, and reconnect at each timeout, so they now have a gate of their own. We also let one upload begin in each round of the scheduler, and removed that again.
With that round, four runs on idle cores gave 1.01 without the probes' gate and 0.24, 0.27 and 1.46 with it, against 0.75 in one run with neither. The operator failed 75 to 100% of its calls in all, so **neither is the cause**.
Its listen queue was empty, and a quarter of its time went to threads that return from the disk. The origin's figures in the manual are those four runs.

With 300 viewers on a shared link at 40%, every native viewer had a segment within 4.6 s of its end, and nobody stalled after 10 s. The HLS bitrate ratio was 0.48 then, and 0.79 after 35 s.

## The origin's scheduler rounds

`GODEBUG=schedtrace` showed 100 to 280 runnable goroutines on a throttled replica, of which 100 to 200 ran in a second. Each step of an operator's call, and each Raft message, then waits over a second, and the leader keeps changing.
A follower also spent 13% of its time decoding appends that it already held: a leader that probes repeats its append at each heartbeat reply, 50 times a second in the simulation.

Commit 12bd55a4 let one upload, one file and one fetch begin in each round, and limited those repetitions to four a second. **We removed it again.** Cells are one for each run.

| Runs | Version | Operator's calls that failed | `useful_work` |
|---|---|---|---|
| In turn, on busy cores | Before | 75% | 0.03 |
| | The gates, and a follower that drops repetitions | 0 | 0 |
| | 12bd55a4 | 40% | 0.16 |
| Six at once, on an idle machine with one disk | Before | 13%, 25%, 40% | 0.52, 0, 1.19 |
| | 12bd55a4 | 100%, 50%, 60% | 0, 0, 2.56 |

The gates did shorten the run queue, mostly to under 60. But a replica with a short queue still ran nothing for seconds, for a reason that we did not find.
The six runs served only 33 to 61% of their calibration's load, so they rank the versions poorly. A next attempt needs a calibration that the origin sustains.
