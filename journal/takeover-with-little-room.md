# Takeovers with little room

## Problem

No scenario had survivors that are nearly full, a second death, more viewers than slots, or a large edge. `scenarios/takeover-*.yaml` are these four, with the audience of `broadcast.yaml`.

## Runs

A temporary log had each HLS request's connection time, first byte and end. The full-size runs shared an idle machine in pairs, with 16 cores each.

| Scenario, seed | Failover p99 and maximum, s | Stall ratio | Violations |
|---|---|---|---|
| `takeover-full`, 8398 | 2.7, 2.9 | 0.00013 | 2 `live_lag`, 1 `silent_stall` |
| `takeover-twice`, 8399 | 3.5, 5.5 | 0.00019 | 2 `failover`, 2 `live_lag`, 2 `silent_stall` |
| The same with `bytes=0.1` on six cores, 11 | 3.0, 3.4 | 0.00029 | 4 `live_lag`, all before the fault |
| `takeover-excess`, 8400 | Never for the excess | 0.031 | 12 `live_lag`, 30 `silent_stall` |
| The same with `bytes=0.1` on six cores, 12, after the fix below | Never for the excess | 0.033 | 13 `live_lag`, 17 `silent_stall` |

- **`takeover-full`.** Both viewers were on the mobile link, and their waits began before the fault. Each needed 1.2 to 2.3 s for a connection to its first edge, as after a lost SYN. One did so three times.
- **`takeover-twice`.** One viewer's segment was cut by the second death, and its Range request took 4.4 s: 1.0 s for the connection, 1.5 s to the first byte and 1.9 s for 2.3 MB. The last two are not explained.
  Another, on the mobile link, abandoned a segment 12 s after the fault, and needed 1.2 s to connect. The second `failover` was not traced.
- **`takeover-excess`.** No edge exceeded its cap, and the excess was refused. A successor that was a ticket's last edge held its refusal for 2.5 s, although the request was on the dead edge's pathway, so that the viewer heard nothing for 5 s. That is fixed.
  A stock player that every pathway refuses stops for good, 19 of them in the second run, and the checker counts that as a silent stall.

## On a whole machine

These runs are of 9bf3159b with the temporary log. They precede the [fix of a hanging handshake](unanswered-connections.md#a-lost-copy), and were not repeated after it.

| `broadcast.yaml`, seed | Start p99, ms | Failover p99, s | Stall ratio | Violations | Cause |
|---|---|---|---|---|---|
| 8501, generator short of CPU time | 806 | 3.2 | 0.00014 | 1 | A segment of 232 kB took 2.6 s on the mobile link. |
| 8502, invalid | 835 | 3.2 | 0.00027 | 3 | One hanging handshake |
| 8503 | 827 | 3.3 | 0.00027 | 3 | One hanging handshake |
| 8504 | 779 | 8.3 | 0.00037 | 7 | Two hanging handshakes; at least one `live_lag` was not traced. |
| 8505 | 823 | 3.6 | 0.00018 | 4 | One hanging handshake, and a join at the fault whose first playlist never came |

`takeover-large` (seed 8506, valid, 55% of the cores) moved 2,475 viewers, in 2.7 s at p50, 4.9 s at p99 and at most 8.2 s. Its stall ratio was 0.012, with 474 `live_lag`, 239 `silent_stall`, 19 `failover` and 4 `capacity`.
In two traced viewers, the new connections were ready 1.6 to 2.0 s after the fault, and each later request took 0.5 to 1.0 s. The scaled successors have 88 Mbit/s, of which handshakes probably take much. The `capacity` violations were not traced.

## Runs that showed nothing

- Two `broadcast.yaml` at once on 32 cores (seeds 8402 to 8409) had 23 to 103 violations each. The emulated links were 26 to 35 ms late at p99, and segments on fiber took 4 to 10 s. The scenario needs the whole machine.
- With `media=0.02`, an edge has 20 Mbit/s. `takeover-twice` and `takeover-excess` together on six cores then had 6 and 55 violations, with links that were 51 and 64 ms late.
- A first `takeover-large` had 6,200 viewers, and saturated 16 cores before its fault. The present one has 3,620, and saturates six.
