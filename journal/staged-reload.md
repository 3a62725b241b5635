# A reload that cannot empty the fleet

`spillway reload` sent one request to all nodes at once. With a `capacity` a thousand times too low, it evicted nearly every viewer and reported success.

## Options

| Option | Verdict |
|---|---|
| The edge refuses limits below its load. | Not built. It covers SIGHUP, but one edge cannot tell a deliberate cut with room elsewhere from a mistake on all. It also covers only two settings. |
| Try a few nodes, watch them, and revert. | Covers any setting, but the first edge's viewers pay. In a fleet of three, that is a third of them. Limits are per edge, so a harmless first stage proves nothing about the others. |
| Ask each edge what its file would give it, and add up the room. | Harms nobody, but covers only limits. |

The last two are combined. A node keeps its replaced state in memory, because the command cannot restore another machine's files.

## Measured

Twelve edges, two shields, two steering nodes and 300 native viewers, as processes on a shared machine. Two runs.

| Change | Result | Duration | Viewers 5 s later | Longest wait for a 2 s segment |
|---|---|---|---|---|
| `log_level` | 19 nodes reloaded | 9.1 s | 300 | 2.0 s |
| `capacity: 100kbps` everywhere | Refused: 278 evictions | 0.1 s | 300 | 2.1 s |
| `max_viewers: 1` everywhere | Refused: 289 evictions | 0.1 s | 300 | 2.0 s |
| Wrong ports for all shields | Reverted after 3 nodes | 3.1 s | 300 | 3.0 and 3.1 s |

## What failed

Readiness alone missed wrong addresses of all replicas. A shield stays ready for 3 s without the origin. Worse, it kept its stream from an upstream that the
reload had removed, while its fetches failed, so the fault stayed hidden until all shields had the change. A stream now ends with its upstream's entry, and a stale timeline counts as harm.

A revoked token's retries made a harmless reload look harmful, because most joins were denied after it. If a steering node has denied any, the command now first measures their share for 3 s,
and harm is the loss of half of the joins that this share predicts to succeed. The counts since the node's start were rejected as the baseline: they miss a recent flood, and an ended one would excuse a wrong key.

## Limits

- A fault that needs over 3 s to show, such as replaced ticket keys, passes (`reload-misses-late-harm`). No length of the trial closes that: an edge counts a denied HLS player for four more target durations, and a wrong token key shows only at the next renewal. Counting denied tickets as harm would cover one setting, and would revert the documented revocation of all tickets.
- A failure with another cause during a stage reverts a good change. That costs one more command.
- Limits are judged against the present audience. An empty fleet accepts any.
