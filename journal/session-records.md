# Session records for billing

## Problem

A session had one line, at its end, without bytes or an ID. A crash lost all open sessions. A slow log, a failed write, `log_level: warn`
and the journal's rate limit each dropped lines, and only the first was counted.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| Totals or differences? | Totals, with an ID and a sequence number, and the difference beside them. A repeated line is harmless, and a full queue postpones a record instead of losing it. | Only differences: each lost or repeated line changes the bill. |
| Which ID? | A random one for each admission. | The ticket's alone: an HLS viewer that pauses or returns is admitted twice on one edge. |
| Who starts a record? | The session's owner, at a viewer's report or the HLS sweep. | A timer that reads all sessions, which needs a lock in the send path. |
| Where do they go? | The log, whose failed writes are now repeated. | A synced file on each edge, which has no other state on disk. After a power loss, the log has what its reader had saved. |
| Where are TCP's bytes counted? | In the kernel's counters of the connection, which the egress meter already reads. | The body times 1.04, which misses retransmissions and assumes 1500-byte packets. |
| Steering's media? | Only in `spillway_steering_media_bytes_total`. | A line for each join, which takes 10 µs in all. |

## Against the benchmark's count

The load generator counts every IP byte that edges send. These are single runs of `broadcast.yaml` with `--scale viewers=0.06`, without its fault, and with an audience that leaves 12 s before the end, on a busy machine.

| Viewers | Records over the benchmark's bytes |
|---|---|
| UDP | 1.0000 (420 bytes fewer in 2.39 GB) |
| WebTransport | 1.0001 |
| HLS | 0.9999, and 0.9994 on a later commit |
| The scenario's mix | 0.9999 |
| HLS with only the 400 kbit/s rendition | 0.9937, and 0.9876 on that commit. Steering manifests and their handshakes belong to no session. The change is not traced. |

Manifests now have one line for each edge and interval. With 60 viewers of 400 kbit/s and sessions of 20 s, that raised the ratio from 0.9868 to 0.9922 in one run. The rest, about 4 KB for each session, is not traced.
A record for each viewer's manifests was not built: it would double the lines, and need a table of viewers that the edge has not admitted.

The benchmark has no tunnel. `TestRecordsHaveTheBytesOfEachDatagramTransport` compares that with what its client receives.

- **Wrong guess: manifests explain a deficit of 0.95% over HLS.** With an interval of 2 s instead of 1 minute it was gone, so sessions had probably been open when the benchmark killed the edges. The HLS rows use 2 s.
- That run had an excess of 0.24%. The meter counted a closing connection's unsent bytes, which the kernel discards after a reset.
- The meter's discount for packets that the local queue refuses also took those in flight at a reset. HLS had 0.9981 with that.
- With the audience still playing at the kill and an interval of 5 s, the records lacked 6 to 7% of a 50 s run: about half an interval.
