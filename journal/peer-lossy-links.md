# Comparing with nginx and BBR behind the same links

## Problem

The load generator emulates links inside its own process, which TCP cannot use. A fair comparison needs both protocols behind one
link model, a good HLS player, and evidence that the model is right. Current figures are in [docs/guides/client.md](../docs/guides/client.md).

## The emulator

| Forwarding | Packets over 2 ms late, 16 links on 4 cores |
|---|---|
| A goroutine per link, blocked in `ppoll` until the next packet | 34 to 42% with four benchmarks at once. Each held a Go processor slot. |
| The same with a slot for each | 5.0%. Wakeups alone took 1.8 cores. |
| One thread for all, every 200 microseconds | 5.4% |
| That thread at real-time priority | 0.5% |

The third row surprised us: with far fewer wakeups, packets were as late. The likely cause is that each delivered packet wakes its
receiver on the forwarder's own core.

The link model was checked once against an independently written user-space emulator, with iperf3 at 12 Mbit/s, 60 ms RTT and a
100 ms queue. Each cell is ours / the other's.

| | No loss | 5% loss |
|---|---|---|
| BBR, Mbit/s | 11.34 / 11.34 | 10.73 / 10.56 |
| CUBIC, Mbit/s | 11.58 / 11.58 | 0.72 / 0.60 |
| UDP at 10 Mbit/s, lost | 0 / 0 | 4.9% / 4.8% |
| UDP at 20 Mbit/s, delivered Mbit/s | 11.73 / 11.73 | 11.18 / 11.15 |

## The HLS player

Where there was a choice, it went to nginx: no playlist reloads, no redirect, no DNS, a one-packet ClientHello, no slow start after
idle, and a second column without any steering. The player picks the highest rendition whose predicted download fits a share of its
buffer. Played Mbit/s and seconds of stall at 150 ms RTT, with 4 players:

| Share of the buffer | 2% loss | 5% | 8% |
|---|---|---|---|
| 0.5, 40 s | 7.51, 0 | 5.36, 0 | 3.41, 0 |
| 0.7, 60 s | 7.06, 0.2 | 6.97, 0.5 | 4.15, 2.3 |
| **0.9**, 40 s | 7.89, 0 | 6.97, 0 | 4.99, 0 |
| 0.9, 60 s | 7.83, 0 | 6.37, 3.8 | 4.29, 2.2 |
| 0.9, 60 s | 7.93, 0 | 7.44, 0 | 4.85, 3.9 |

Runs differ as much as settings do. We took 0.9, which gives nginx its highest bitrate.

## Results over those five runs

- The p99 join ratio was 6.2 or more in all 30 cells, and 5.0 or more against nginx without steering. Spillway's worst p99 was 538 ms.
- Spillway never stalled. nginx stalled in 6 cells, all at 150 ms. We expected more: at 60 ms, BBR with a 3.9 s buffer plays 8 Mbps
  through 8% loss almost perfectly. There the gain is the join alone.
- "Bitrate no lower" was missed in 4 cells, all at 60 ms, by at most 0.10 Mbit/s: up to four of 120 segments one rendition down. We did
  not find out whether the controller or the machine caused those. At 150 ms Spillway was higher in all 15.

A run with 10 players and 1,000 joins a cell overloaded its 8 cores. 5.7% of packets were late and nginx's median join rose by 300 ms,
which flattered our ratio, so it was discarded and the defaults were lowered.

## Against nginx before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

Each viewer has 12 Mbit/s, a 100 ms queue and random loss in both directions. With `--joins 400 --duration 40s`, each row has 400 joins and 4 players for each side.
A join ends with the first whole segment. nginx 1.22 serves HLS with TLS 1.3 and BBR to an adaptive player with the same delay. That player reloads no playlist, and takes the
multivariant playlist from a separate steering connection. Each cell is Spillway / nginx.

| RTT | Loss | Join p50, ms | Join p99, ms | p99 ratio | Ratio if nginx has no steering | Stall, s | Played Mbit/s |
|---|---|---|---|---|---|---|---|
| 60 ms | 2% | 205 / 670 | 262 / 1,964 | 7.5 | 5.9 | 0 / 0 | 8.00 / 8.00 |
| 60 ms | 5% | 208 / 918 | 255 / 2,829 | 11.1 | 7.8 | 0 / 0 | 8.00 / 7.89 |
| 60 ms | 8% | 223 / 1,122 | 300 / 5,128 | 17.1 | 12.9 | 0 / 0 | 8.00 / 7.61 |
| 150 ms | 2% | 383 / 1,608 | 425 / 3,221 | 7.6 | 5.7 | 0 / 0 | 8.00 / 7.79 |
| 150 ms | 5% | 398 / 2,095 | 451 / 4,977 | 11.0 | 7.8 | 0 / 6.0 | 8.00 / 5.29 |
| 150 ms | 8% | 394 / 2,435 | 458 / 8,669 | 18.9 | 11.5 | 0 / 0 | 8.00 / 3.78 |

`spillway watch` uses 1.5% of a core at 8 Mbps and 5% loss on Linux.
