# Viewers per whole core

## Problem

`spillway bench peer hls` runs a closed loop on loopback, and divides by the process's CPU time. It gave an edge 7 Gbit/s per core.
On links with a rate and a delay, most of the cost is the kernel's pacing timers and the acknowledgements. They run in interrupts, mostly while the process sleeps.

## Method

`spillway bench peer core` plays the same modelled viewers, on the same links, from an edge and from nginx.

- The server has one core. Receive packet steering brings the acknowledgements there, and those of each 524 µs arrive together.
- A loop with `SCHED_IDLE` counts its uninterrupted time on that core. The rest, less the hypervisor's stolen time, is the cost.
- nginx 1.22 with OpenSSL 3.0 serves files that a packager writes on other cores. It has no access log, tokens or sessions.
- The publisher, the players and the checker are those of `spillway bench`, so every byte is verified.

Figures are from a KVM guest on AMD EPYC with Linux 7.3, without `fq`, kernel TLS or a network card. A timer interrupt costs about 8 µs there, and bare metal should be cheaper.

## Roofline

These are percent of one core for 100 viewers at 8 Mbit/s, from one `perf` profile each, with bursts of up to 64 kB on both sides.

| Work | nginx | Edge | Can it go? |
|---|---|---|---|
| Acknowledgements, with their interrupts | 16.1 | 17.7 | No. The links' jitter reorders packets, so there is one for each 2.7 kB, whatever the sender does. |
| Pacing timers and sending | 3.6 | 5.0 | Not at 64 kB. With default bursts it is about 25. |
| The cipher and the copy into the kernel | about 4.6 | 3.5 | No |
| HTTP, sessions, the runtime | about 2.8 | 7.9 | In small steps |

The floor is thus 23: **2.1 times nginx with BBR, and 1.17 times nginx with the same bursts**, for a server whose requests cost nothing.
The targets were 2 and 1.2. The first needs nearly all request handling gone, and the second is above the roofline, because the larger bursts come from a setting that nginx gets too.

## Options

Each option alone, with 100 viewers at 8 Mbit/s and seeds 1 to 3 on an idle machine. The edge had its own record layer.

| Option | Times nginx with BBR | Bitrate ratio on broadband | Overhead behind queues of 20 and 5 ms, two seeds |
|---|---|---|---|
| nginx with BBR | 1 | 0.97 to 0.98 | |
| nginx with CUBIC | 1.63, 1.85, 1.92 | 0.73 to 0.75 | |
| nginx with `tcp_tso_rtt_log=15` | 1.59, 1.92, 1.87 | 0.96 to 0.98 | |
| Edge with BBR | 1.01, 1.06, 0.99 | 0.94 to 0.98 | 8 to 9%, 16 to 18% |
| CUBIC where the handshake takes under 30 ms | 1.18, 1.21, 1.16 | 0.88 to 0.94 | |
| `tcp_tso_rtt_log=15` | 1.47, 1.80, 1.59 | 0.95 to 0.96 | **20 to 22%, 48%** |
| The same with bursts of 4 ms at the delivery rate | 1.16, 1.14, 1.19 | 0.91 to 0.98 | 8%, 13% |
| 8 ms | 1.28, 1.29, 1.18 | 0.92 to 0.97 | 9 to 10%, 16 to 18% |
| 8 ms, and CUBIC as above | 1.23, 1.36, 1.28 | 0.86 to 0.97 | |
| A half or a third of the longest queue seen, up to 16 ms | 1.20, 1.36, 1.30 | 0.93 to 0.98 | 10%, 20% |
| **From 8 to 32 ms at the pacing rate while the path is clean** | 1.34 to 1.81, in a later series | 0.98, in one run | 9%, 16 to 17% |

Behind the queue of 5 ms, the setting alone lowered the bitrate ratio from 0.63 to 0.71 down to 0.38 to 0.51. With the chosen rule it is 0.67 to 0.82.

Linux sends 1 ms at the pacing rate for each timer, plus 64 kB that it halves for each 2^`tcp_tso_rtt_log` µs of the round trip. No socket option raises that.
`MSG_EOR` lowers it, because the kernel joins no buffers across that mark. So `spillway tune` raises the limit for the machine, and `pacing.BurstSizer` chooses each connection's own.
A new connection begins with the kernel's default, so a join is unchanged. A burst also stays within 1 ms of the edge's capacity, which keeps small and cut uplinks as they were.

## What failed

- **Choosing the controller for each connection.** It is the only option that needs no setting, and the commit "Use CUBIC on an edge's short paths" has it. BBR's timers are mostly on broadband, where CUBIC does not carry 8 Mbit/s.
  The choice is also final: a socket that has once had BBR stays paced, and CUBIC on it took 10,600 timer interrupts a second instead of 4,700. Beside long bursts it gains nothing.
- **The kernel's delivery rate as the basis of a burst.** Its last sample in a response is often a tenth of the link's rate, so the bursts were half as long as intended.
- **The longest queue seen.** It gave longer bursts than a fixed 8 ms behind the shortest queue. Loss is the direct signal.
- **Wrong guess: fewer timers would be enough for 2 times.** Earlier measurements on links without jitter had 3.2 Gbit/s with long bursts. Here nginx stops at 2.2.

We did not build pacing in user space. BBR would still divide each write into milliseconds, and the kernel could no longer finish a segment for a process that hangs.

## Lossy paths

The first rule gave a lossy path bursts of an eighth of its round trip, and the figures above and below are from it. With 120 viewers on broadband, short queues and mobile links, three seeds gave:

| Rule | Violations | Stall ratio on mobile links |
|---|---|---|
| The kernel's default | 0, 0, 0 | 0.0004, 0.0003, 0.0006 |
| An eighth of the round trip | 3, 2, 0 | 0.0020, 0.0014, 0.0004 |
| **The kernel's default from 1% loss**, in separate runs | 0, 1, 0 | 0, 0.0011, 0.0005 |

## The cost of a request

At 2.5 Mbit/s, requests are a third of the edge's cost, and the profile is flat. These are percent of a core for 300 viewers, of 57 in all.

| Work | Share |
|---|---|
| `net/http`: parsing, routing, headers and the background read | 4.0 |
| Garbage collection, and growing the stacks that it has shrunk | 2.0 |
| The scheduler and its monitor thread | 1.7 |
| The meter's `TCP_INFO` | 0.9 |
| Tickets | 0.8 |
| Playlists and grants | 1.1 |
| Setting an unchanged `TCP_NOTSENT_LOWAT`, now gone | 0.3 |

No step is above the spread of a run, so we made only the last. A connection loop in place of `net/http` could remove the first three rows, or about an eighth.

## Results

Gbit/s per core in three rounds on an idle machine, with seeds 11 to 13. Two series ran side by side at 8 Mbit/s. In the first round the host took the cores from nginx with BBR, whose three runs are invalid (0.62, 0.70 and 0.72).

| Server | 110 viewers, 8 Mbit/s | 280 viewers, 2.5 Mbit/s |
|---|---|---|
| nginx with BBR | 1.22, 1.19; 1.16, 1.19 | 1.07, 1.07 |
| nginx with CUBIC | 2.00, 2.20, 1.94 | 1.69, 1.86, 1.75 |
| nginx with BBR and `spillway tune` | 2.18, 2.31, 2.10 | 2.00, 2.01, 2.03 |
| Edge | 1.20, 1.21, 1.25 | 1.00, 0.95, 1.05 |
| Edge with `spillway tune` | 1.76, 1.64, 2.15; 1.74, 1.94, 1.84 | 1.46, 1.42, 1.65 |
| The same with 190 and 420 viewers, and a core as busy as nginx's | invalid, 1.86, 2.00 | 1.43, 1.53, 1.42 |

We had expected a busier core to be much more efficient. It is not, and at 420 viewers the bitrate ratio falls from 0.99 to 0.97.
The edge's bitrate ratio is up to 0.03 below nginx's with or without long bursts. Most of that is on mobile links, where it [lists lower renditions](hls-deadlines.md): 0.3 to 0.6 against 0.6 to 0.8.

With 90 viewers at 8 Mbit/s on six cores of a busy machine, release 0.5.1 had 1.06, 1.05 and 1.01, the tuned edge 1.79, 1.86 and 1.71, and nginx with BBR 1.34, 1.12 and 1.04.
With the final rule for lossy paths and the first two of those seeds, the edge had 1.75 and 1.73, and nginx 1.50 and 1.28. So the ratio depends on the seed and the host by more than a fifth.
