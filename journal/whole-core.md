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

## Why tuned nginx was cheaper

We profiled both with `perf` on the server's core, with 260 viewers at 2.5 Mbit/s. Five benchmarks shared the machine, which raises every figure. Cells are percent of the core, as means of seeds 1 to 3.

| Work | nginx | Edge | Cause of the difference |
|---|---|---|---|
| Acknowledgements, with their interrupts | 20.4 | 21.2 | None: one for each 2.6 kB on both |
| Pacing timers and sending | 3.6 | **7.9** | 12 to 14 kB for each send, against 28 |
| The copy into the kernel | 2.3 | 2.4 | None |
| The cipher, requests and the runtime | 10.0 | **17.0**, of which the cipher is 3.0 | Sessions, tickets, `net/http` and the scheduler |
| All | 36.3 | 48.5 | |

A log of every write explained the second row. Viewers on mobile links had 8% of the bytes and about 60% of the timers, because their random loss held them at two packets for each.

The fourth row has no single cause. A request takes about 150 µs, and no function has over 5% of that. Parsing the header is the largest step, and the ticket, two routers, the meter and the response's header each take 1 to 2% of the edge's total.

**The floor** is nginx's first three rows and our cipher: 29.3, or 1.24 times tuned nginx. The target of 1.2 thus leaves 1 for all the requests, which take 14, and about 7 in nginx.

### Each option alone

These are viewers per core in the same runs. The last four options were added to batches of 25 ms. They and the batches of 50 ms ran without nginx beside them, which may explain up to 5% of their lead, so the profile is the better evidence.

| Option | Seeds 1, 2, 3 | Its row of the profile, before and after | Kept |
|---|---|---|---|
| Tuned nginx | 589, 595, 679 | | |
| The edge | 448, 446, 500 | | |
| Reads, writes, polls and `TCP_INFO` that bypass Go's scheduler | 431, 464, 493 | Wake-ups: 1.2, 0.9 | No |
| That, and requests in batches of 10 ms | 457, 453, 502 | Requests: 8.8, 8.3 | No |
| Of 25 ms | 418, 471, 483 | 8.8, 9.3 | No |
| Of 50 ms | 493, 474, 504 | 8.8, 7.8 | No |
| A batch's headers before its segments | 469, 478, 524 | 8.8, 7.5 | No |
| `GOGC=800` | 489, 480, 525 | Collector: 0.8, 0 | No |
| A socket filter that drops 7 of 8 reports of a short hole | 491, 503, 513 | Acknowledgements: 21.2, 18.7 | No |
| **Bursts of 8 ms on long lossy paths** | 509, 500, 532 | Timers: 7.9, 5.5 | In the form below |

- **Wrong guess: requests are slow because their code has left the caches, so batches would warm it.** Even 26 requests in a row saved only a tenth, for 25 ms of delay on average. We do not know why; cold data of each connection and the hypervisor's exits are candidates.
- **The filter** is the only way that we found to make acknowledgements cheaper than nginx's. It gains only where packets are reordered, as these links' jitter does and few real ones do, and it delays the repair of a loss. It and the batches are in the commit "Try batched requests and a filter for acknowledgements".
- **`GOGC`** trades memory for 2%. A run this short also overstates the collector, because its cache is nearly empty.
- **Not built.** `MSG_ZEROCOPY` can save at most the third row, and the TUN device copies such pages anyway. A connection loop in place of `net/http` would save about 5% by the profile. The meter's `TCP_INFO` takes under 1%. In this benchmark a whole segment fits under `TCP_NOTSENT_LOWAT`, so its writer does not wait.

### Bursts on lossy paths, again

**Wrong conclusion: longer bursts stall mobile viewers.** The [first comparison](#lossy-paths) had too few of them. This one has 250 on mobile links, 24 behind queues of 20 ms and 24 behind queues of 5 ms, for 40 s. The four rules ran side by side on seeds 1 to 4, and all runs were valid.

| Shortest burst | Violations | Stall ratio on mobile links, in 10⁻⁵ | Their bitrate ratio | Overhead behind 20 and 5 ms |
|---|---|---|---|---|
| The kernel's default | 5, 1, 1, 6 | 59, 59, 52, 51 | 0.36 to 0.37 | 10%, 16% |
| 8 ms, from a round trip of 30 ms | 6, 4, 1, 2 | 78, 37, 18, 24 | 0.35 to 0.37 | 11%, 18% |
| **Half of the queueing delay** | 8, 1, 2, 0 | 50, 50, 40, 23 | 0.37 to 0.39 | 11%, 18% |
| All of it | 8, 3, 0, 2 | 133, 43, 35, 48 | 0.36 to 0.38 | 12%, **23%** |

The queueing delay is the smoothed round trip less the shortest. Unlike the longest queue seen, it forgets a delayed acknowledgement. The rule raised the bytes of a send from 14 to 20 kB, and costs one to two points of overhead behind short queues.

### Long bursts on and off

`broadcast.yaml` ran in turn with the kernel's default and with long bursts under the final rule, on an idle machine. All six runs were valid.

| Seeds 9401, 9402, 9403 | Off | On |
|---|---|---|
| Start p99 in the kickoff, ms | 794, 887, 928 | 771, 900, 942 |
| Stall ratio, in 10⁻⁵ | 9, 4, 9 | 6, 7, 13 |
| The same on mobile links | 5, 2, 33 | 20, 35, 46 |
| Bitrate ratio | 0.954, 0.941, 0.949 | 0.956, 0.943, 0.946 |
| Violations, all during the edge's pause | 1, 0, 1 | 0, 1, 3 |
| CPU seconds of the whole machine | 1,056, 1,065, 1,044 | 987, 1,016, 998 |

Start and bitrate are equal. Mobile viewers stalled more with long bursts in all three pairs, and less in the table above, which has about seven times their watch time. We follow the larger sample, but it has no failover, so an effect on that is not excluded.

## Final runs

These are viewers per core with seeds 21, 22 and 23, on b6edb598. The two bitrates ran side by side, and the servers in turn. All runs were valid.
The first series, on a quiet host, was the [manual's table](earlier-results.md#the-edge-of-version-060), and nobody stalled for a ratio over 0.00001. Its ratios in each round are:

| The tuned edge over | 8 Mbit/s | 2.5 Mbit/s |
|---|---|---|
| nginx with BBR | 1.51, 1.59, 1.60 | 1.22, 1.39, 1.32 |
| Tuned nginx | 0.91, 0.95, 0.86 | 0.75, 0.87, 0.71 |
| Release 0.5.1 | 1.92, 1.76, 1.43 | 1.44, 1.47, 1.35 |

Release 0.5.1 had only 90 and 100 of the 110 viewers in its first two rounds at 8 Mbit/s, which we did not trace. The edge is thus at 0.73 and 0.6 of a floor of 1.24 times tuned nginx, which we computed only for 2.5 Mbit/s.

In the second series, the machine waited for its host for up to 72 s in a minute, over all cores. The three runs in brackets had `other_tasks_busy` over 0.03, which the method discards.

| Server | 8 Mbit/s | kB for each send | 2.5 Mbit/s | kB for each send |
|---|---|---|---|---|
| Tuned edge | 212, 218, 231 | 23 to 25 | 458, 466, 498 | 17 to 19 |
| The same without the rule for queueing delay | 227, 250, 197 | 19 to 21 | 454, 501, 420 | 13 |
| Edge without `spillway tune` | (144), (140), 158 | 6 | (343), 388, 406 | 6 |
| nginx with CUBIC | 360, 261, 301 | 5 | 892, 637, 698 | 4 |

**The rule's gain is within the spread of these runs.** It removes a sixth and a quarter of the sends, which the profile values at about 5% of the cost at 2.5 Mbit/s, and less at 8.
CUBIC's bitrate ratio was 0.84 to 0.85 and 0.93 to 0.95, against the edge's 0.93 to 0.96 and 0.99. The untuned edge had stall ratios of up to 0.0009, the tuned one up to 0.0001, and CUBIC up to 0.001.

## After the request loop

The targets were then twice nginx with BBR, and no fewer viewers than tuned nginx. The request loop, the handler and the checkpoints have their own entries. This one covers the rest of the core.

### Results

Viewers per core on an idle AMD EPYC guest with 32 cores, with seeds 21 to 26, 110 and 280 viewers, and four series side by side. The servers ran in turn, and all runs were valid.

| Server | 8 Mbit/s | 2.5 Mbit/s |
|---|---|---|
| Tuned edge, 293b9ee2 | 201, 214, 237, 251, 234, 230 | 476, 497, 510, 533, 526, 496 |
| Tuned edge, 40d16d83 | 287, 282, 276, 310, 278, 281 | 666, 628, 690, 708, 647, 665 |
| nginx with BBR | 161, 159, 147, 163, 153, 159 | 453, 415, 404, 428, 414, 431 |
| Tuned nginx | 277, 295, 272, 300, 263, 270 | 788, 742, 738, 776, 681, 701 |
| 40d16d83 over nginx with BBR | **1.77 to 1.90** | **1.47 to 1.71** |
| Over tuned nginx | **0.95 to 1.06** | **0.85 to 0.95** |

Twice nginx is missed at both bitrates. Tuned nginx is matched at 8 Mbit/s, and missed at 2.5.

### The core by cause

Percent of the server's core, from one `perf` profile of 6 s each with seed 21, on an Intel Xeon guest. Other programs took 2 to 24% of that core and are left out, so the same work differs by up to a third between columns, and by 60% for the cipher.
"After" is 8074cd6f. nginx's cipher is in its last row. `perf` misses the entry into an interrupt, which is 1 to 4 more here, and much more on the EPYC guest.

| Work | 8 Mbit/s: before | After | Tuned nginx | With BBR | 2.5 Mbit/s: before | After | Tuned nginx | With BBR |
|---|---|---|---|---|---|---|---|---|
| Acknowledgements, with their interrupts | 12.5 | 12.9 | 12.7 | 12.8 | 14.8 | 11.3 | 12.5 | 12.9 |
| Pacing timers and sending | 3.9 | 3.1 | 6.1 | 9.7 | 4.3 | 2.4 | 2.0 | 7.9 |
| The copy into the kernel | 2.5 | 2.6 | 2.2 | 2.3 | 3.7 | 2.0 | 2.7 | 2.7 |
| The cipher | 4.5 | 4.4 | | | 4.7 | 2.9 | | |
| The meter and its reconciliation | 0.8 | 0.4 | | | 1.4 | 0.6 | | |
| The scheduler, its monitor and the collector | 0.9 | 0.6 | | | 2.5 | 0.4 | | |
| Requests, system calls and the upstream fetch | 6.4 | 3.7 | 9.6 | 9.9 | 14.4 | 4.8 | 10.9 | 11.3 |
| All | 31.5 | 27.8 | 30.6 | 34.9 | 45.7 | 24.4 | 28.2 | 34.9 |

Tuned nginx's 6.1 is an outlier: an earlier profile with 100 viewers had 2.2.

**The floor** is the first four rows: 23.0 and 18.6, so the edge is at 1.2 and 1.3 times it. A server whose requests cost nothing would reach 1.5 and 1.9 times nginx with BBR on this guest.
A pacing timer costs about three times as much on the EPYC guest, which is why the ratios above are higher. **Half of the core is now acknowledgements**, one for each 2.5 kB whoever sends.

### What we kept

| Change | Effect |
|---|---|
| No `ppoll` while the connection's writes since it was last idle cannot fill the socket | 0.89 calls for each request became none |
| Writes, polls and options bypass Go's scheduler, and allocate nothing. A write's bursts take one `sendmmsg`. | None alone, because any ordinary call wakes the monitor thread. With the request loop's raw reads, `nanosleep` fell from 1.0 to 0.14 calls. |
| A header takes no lock, channel or timer while no overhead write waits | Not measured alone |
| BBR restarts before a write of over 3,000 bytes, not at each request | `setsockopt` from 0.72 to 0.45 calls, and `getsockopt` from 0.79 to 0.64 |
| `TCP_NOTSENT_LOWAT` has 6 significant bits | It was set at most requests while viewers joined |

With 1,500 players and small segments, the first four took a request from 212 to 168 µs. That is one pair of runs on a busy machine, in which an unchanged process fell by as much, so only the counts of calls are evidence.
The meter now takes about 5 µs of a request in that profile, half of it for `TCP_INFO` and its observer. On lossy links between machines its reconciliation was 6.7% of a saturated edge, because a response there spans several.

On an edge of 200 Mbit/s with 120 HLS viewers on the links of the next section, the capacity held in three seeds before and after. Each side had one `live_lag` violation.
Before and after, the bitrate ratio was 0.83 to 0.85 and 0.84 to 0.86, the stall ratio 34, 73, 273 and 88, 10, 129 in 10⁻⁵, and the median start 538 to 650 and 512 to 660 ms. The machine was busy, and "after" includes the changes to the request loop and the join.

### Bursts, a third time

A trace of every send with 280 viewers at 2.5 Mbit/s had 2,980 sends a second from pacing timers, against 2,020 for tuned nginx and 1,960 for an edge that never divides a write.
At about 20 µs each on the EPYC guest, that is most of the remaining gap. Half of the excess is connections that carry only audio, which need 25 s for their first sample. The other half is mobile links.

The quality runs had 130 to 240 viewers for 30 or 35 s, on broadband, mobile links, and queues of 20 and 5 ms. The rules of one series ran side by side on the same seeds, and cells are means.

| Rule | Timers a second | Behind 5 ms: bitrate ratio | Overhead | Stall ratio, in 10⁻⁵ | Mobile stall ratio |
|---|---|---|---|---|---|
| Six seeds: BBR restarts for playlists too | | 0.59 | 13.1% | 113 | 66 |
| **The kept rule** | 2,980 | 0.61 | 13.4% | 63 | 36 |
| A first sample of 30 kB | 2,490 | 0.59 | 13.6% | 200 | 36 |
| That, and 3/4 of the longest queue at a sample's end | 2,200 | 0.56 | 13.6% | 68 | 33 |
| Eight seeds: the kept rule, in two series | | 0.61, 0.63 | 12.7%, 12.7% | 10, 11 | 14, 18 |
| A viewer's connections share their samples | | 0.59 | 14.4% | 179 | 20 |
| That, and half of the longest queue within a transfer | 2,230 | 0.60 | 13.4% | 88 | 11 |

Each rule would save 2 to 4% of the core by that estimate, and each costs viewers behind short queues, so we kept none. We had expected the last two to be safe by construction, and do not know why they are not.
They are the commits "Let a viewer's connections share what one has learned about bursts" and "Give a lossy path half of the deepest queue that it has just held".

### What else failed

- **Dropping 7 of 8 selective acknowledgements** within 40 kB of the cumulative one, with a socket filter. In one run their row fell from 10.0 to 7.1, and the stall ratio rose from 0 to 0.0013, also on fiber. That would still not be twice nginx.
- **Wrong guess: the cipher waits for memory.** It seals 2.4 GB/s in the edge and 4.3 in a loop. With variants chosen at random for each write, the median was 425 ps per byte; 501 and 518 after loading the record's source, or that and its
  destination; and 455 after touching each page. Batches of 64 kB had 419, and made the write 30 slower. Interrupts and the core's other thread are the remaining candidates.
- **Wrong guess: the `setsockopt` of a request was BBR's restart.** Most of it marks a connection whose close is withheld.
- **Not built: sealing into pages that `sendfile` lends to the kernel.** It would save the zeroing and the copy, 1.6 of 26. On loopback or a veth pair, the receiver holds such a page after it has acknowledged it, so no moment is safe for its reuse.
- The kernel has AES-GCM with VAES, but these guests offer neither kernel TLS nor `AF_ALG`. They lack `fq` too, whose one timer serves all connections.
- The UDP workers, the supervisor and the other periodic loops take under 0.2% of the core together, so we left them and the collector's settings as they are.
