# The scaled cup final saturates one machine

## Problem

`cup-final-broadcast.yaml --scale viewers=0.001,nodes=0.1,media=0.02` had run on 9d3e4b67 at 84% of 32 cores, with about 630 violations. With service addresses it saturated them, and had 8,301.
**It still does.** This entry says where the time goes, and what did not help enough.

## Where the time goes

The run has 240 edges, 120 steering nodes and their 360 supervisors. We sampled each role's CPU time, and took two profiles of the whole machine with `perf`. Cells are cores, in one run of 108 s.

| Role | 300 viewers | About 3,200 | About 5,600 | Largest parts |
|---|---|---|---|---|
| Edges | 1.9 | 7.2 | 9.8 | Responses to HLS viewers 26%, the runtime's scheduler and monitor 15%, the worker 10%, the client side of requests to other nodes 11% |
| Generator | 1.8 | 6.7 | 8.7 | Forwarding packets 36%, the scheduler 17% |
| Supervisors | 2.9 | 4.3 | 4.5 | Lease rounds 22%, the scheduler 20%, receiving 16%, sending connection records 16%, the fence 9% |
| Steering | 1.0 | 1.6 | 3.6 | At the end, TLS handshakes 21%, which were 3% before |
| Shields | 0.6 | 0.7 | 0.6 | Heartbeats |

The supervisors' 4.5 cores are 14% of the machine, and so about the difference from 9d3e4b67, which had none in this run. One takes 8 ms/s when idle, which matters only with hundreds on a machine.
Checkpoints were a wrong guess: saving one, with its copy, is 3% of an edge.

Steering's rise begins when the regions fill. Each node then searches the other regions for room, and closed the connection after every summary.

## Changes

| Change | Reason |
|---|---|
| A steering node that is short of capacity keeps the connections of its search, to at most 64 regions | The search repeats. |
| An overdue summary's request continues for up to 5 s, and the next one waits for it | Cancelling it closed its connection. The late summary is discarded, because its time would overstate the feed's progress. |
| With a timer slack, the forwarders' slots last up to 2.1 ms instead of 0.5 | Packets of one slot share a frame and an acknowledgement. |
| The regions' bridges skip `br_netfilter` | It was 4% of an edge and 5% of a supervisor in a profile of three regions. |

**None was measured alone, and together they did not prevent the collapse.** One whole run followed, on a host that withheld more time. From 24 to 104 s its generator used 0.5 to 0.9 cores less, and the other roles were within 0.4 of the first run.

| Time, s | Edges | Generator | Supervisors | Steering | Idle | Media at the end, Mbit/s |
|---|---|---|---|---|---|---|
| 84 to 104 | 9.9 | 8.2 | 4.8 | 2.8 | 4.0 | 819 at 100 s |
| 104 to 124 | 12.5 | 6.2 | 6.6 | 4.7 | 0.1 | 52 at 120 s |
| 124 to 144 | 13.8 | 4.9 | 6.0 | 4.8 | 0.8 | 177 at 140 s |
| 144 to 164 | 7.0 | 3.7 | 3.9 | 4.1 | 11.1 | 463 at 160 s |
| 304 to 324 | 9.3 | 7.0 | 4.4 | 2.3 | 6.6 | 812 at 320 s |

## The collapse

It begins at 100 s, at about 5,650 viewers, and the cores are idle again after 50 s, with the same 6,000 viewers. Some of that relief is the players that have stopped for good: the stall ratio is still 0.22 at the penalty.
The run is invalid, refused 2,972 viewers, and has 8,184 violations: 4,716 of `silent_stall`, 2,164 of `live_lag` and 1,304 of `failover`. Among the earliest 2,000 of each kind, every large group lies between 100 and 160 s.

- Slow edges were not taken over. There were 364 acquisitions of an address, for 360 addresses and three killed edges.
- Edges that lacked CPU time sent their viewers away, from 100 s on. All edges share the same cores, so each move added work and gained nothing. We saw 1,740 moves in 20 s.
- Edges have the lowest priority on a dense machine. The supervisors and steering grew by 3.7 cores while the media almost stopped. We have no profile of that period.

Not tried: fewer renewals or a longer wait for connection records, since both change what a takeover survives. Running without service addresses would stop the built-in players of a killed edge.
`cup-final-recovery.yaml` has the same kickoff, so it cannot show a recovery on this machine, and we did not run it.
