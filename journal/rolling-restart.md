# Restarting every node during a match

## Problem

An upgrade restarts every process. It must cause no violation and keep `stall_ratio` under 0.0005.

## Who restarts a node

| Option | Result |
|---|---|
| One systemd unit per node, restarted over SSH | Rejected: the operator would have to script the order and the readiness checks, and one wrong step takes two origin replicas down. |
| `spillway cluster` restarts its own children in turn | Rejected: it sees one machine, and the replicas are on three. |
| `spillway restart` asks each node to exit, and any supervisor starts it (chosen) | It sees the whole deployment, needs no login, and can refuse an unsafe step. |

The command waits for a new start time, not only for readiness, because the old process can still answer after the request to stop.

## Measurements

`spillway bench scenarios/rolling-restart.yaml --scale viewers=0.6`: 16 processes, 900 viewers, 6.6 Gbit/s, 8 cores of an AMD EPYC guest.
The second and third runs used a later build than the first. No run had a violation or a refusal.

| Seed | `stall_ratio` | While origin replicas restart | While edges restart | Bitrate while edges restart |
|---|---|---|---|---|
| 1 | 0.00002 | 0.00010 | 0.00000 | 0.880 |
| 1 | 0.00017 | 0.00047 | 0.00004 | 0.876 |
| 2 | 0.00002 | 0.00000 | 0.00003 | 0.891 |

In the second run, 66 viewers had stalled before the first restart. The cause was not found.

In the first run, a replica was ready again after about 180 ms, a shield or steering node after 80 ms, and an edge after 0.4 to 4.8 s including its drain.
The cost is in bitrate, not stalls. A moved viewer starts again at the lowest rendition, and five edges carry the load of six until
new viewers fill the restarted one: the fullest edge reached 1.44 times the average. Moving viewers back would fix that, at the price
of a second move for each, and was not built.

In a separate run with 375 viewers, three reloads that rotated the ticket key and the authority moved no viewer, and `spillway drain` moved
67 viewers in 2.8 s without a stall.

## The package

`systemd-analyze verify` accepted the unit, but in a booted minimal Debian system `systemctl reload` failed: `/bin/kill` belongs to a
package that such a system lacks. The unit now uses the shell's own `kill`.
