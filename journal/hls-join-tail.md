# The slowest HLS joins, packet by packet

## Problem

The start p99 in the kickoff of `broadcast.yaml` was 800 to 930 ms, against a target of 600 and a [floor](hls-join-floor.md) of 604. The copies of a first segment's packets had been tuned to a p80 of 798 ms on mobile links, and the product now had 830 to 860.

## Where the time goes

A temporary change to the link's forwarder logged the first 600 packets of every viewer. In seed 9101 on 32 cores, the slowest 2% of 1,912 joins were 38 HLS viewers: 12 browsers and 26 built-in players.
All were on mobile links, with a round trip of 52 to 80 ms, and all had their first segment from steering. So no cold connection to an edge is left to remove.

| Mean of the 38, ms | Before | With the fix below |
|---|---|---|
| Five round trips with their jitter | 388 | 383 |
| A lost SYN: two built-in players with 1 s, and one browser with 250 ms | 61 | 61 |
| A lost packet of the ClientHello: 120 for the first, and 340 to 440 for the last | 58 | 58 |
| Lost requests, and the acknowledgements of HTTP/2 that precede them | 89 | 138 |
| The segment and its audio, of about 104 kB, with repairs | 332 | 293 |
| Start | 929 | 934 |
| The run's p99 | 839 | 827 |

The second column's fix was the HTTP/2 server below, which has the same effect on the copies. The columns are one run each, and do not hold the same viewers. The second includes one transfer of 1,483 ms that was not traced further; without it, that row is 261. Below the p99, the 38th slowest join took 677 ms instead of 737.
The first three kinds of loss are of the viewer's packets, which no server can repair. They take about a quarter of these starts.

## The copies had stopped

No packet after the first 32 kB had a copy, and no retransmission either. One lost retransmission then costs a timeout of 200 to 250 ms.

Steering ends the copies when the viewer has acknowledged its first segment, and asked the kernel for that length after the handler's write. Since the frames of an HTTP/2 response are batched until the handler returns, the kernel had none of them.
The segment counted as acknowledged at once. For the same reason, the start time that steering reported lacked the segment's transfer. The test of the copies uses HTTP/1.1, and does not end them.

The length now includes the batch (`TestStartIsReportedOnceTheSegmentIsAcknowledged`). `BenchmarkJoin -container synthetic -link mobile` ran both side by side on 6 cores, with the same 600 links and a prototype of the fix.

| Player | p50 / p80 before, ms | After | The transfer's mean excess over the link's rate | Sent for a join |
|---|---|---|---|---|
| Built-in | 644 / 862 | 610 / 820 | 145 ms, then 114 | 137 kB, then 172 |
| Browser | 607 / 792 | 585 / 760 | | |

## What gained nothing

Each row ran beside its baseline, with the same 1,750 to 1,800 links. Cells are p50 / p80 in ms.

| Attempt | Built-in | Browser |
|---|---|---|
| **Copies of the first 32 kB, and from 80 kB** | 603 / 797 | 585 / 753 |
| Of everything | 599 / 822 | 582 / 765 |
| Of the first 16 kB | 610 / 798 | 584 / 747 |
| From 60 kB | 600 / 794 | 583 / 749 |
| Of the first 48 kB, and from 70 kB | 604 / 809 | 580 / 758 |
| An initial window of 48 packets | 601 / 799 | 584 / 754 |
| **The baseline of a second run** | 608 / 796 | 580 / 748 |
| An HTTP/2 PING when the next request is 0.3 round trips late | 604 / 788 | 579 / 744 |
| No acknowledgement of half a ClientHello | 604 / 803 | 584 / 749 |

- The schedule is flat because a copy and a repair cost about the same. What remains is the receive window of 72 to 80 kB: a loss in the first flight keeps the last 25 kB back for a round trip.
- The PING's answer shows a lost request to the viewer's kernel before its timeout. It gains 4 to 8 ms, which is within the noise.
- Linux probes after two round trips while two packets are unacknowledged, but waits 200 ms longer for one. An nftables rule therefore dropped the server's plain acknowledgements before its first write. By arithmetic that gains 20 ms at p80.
  It gained none, and one join never started. Whether the rule matched in time was not traced.

**A short first entry** was not built again. It [gained 110 to 160 ms](hls-join.md), and is the only known way to 600 ms. As two byte ranges it [takes a sequence number](bug-start-pathway-numbering.md), and it doubled the stalls.
Moving the boundary into the next entry saves only a quarter of the video before that entry exceeds the target duration. `EXT-X-PART` takes no number, but the gain in the scenario would come from a change to the models, and the real Media3 already parses a segment while it arrives.

## A dead region

In one run of the first 52 s of `peak-failures-broadcast.yaml`, the start p99 after the region's loss was 3,319 ms. Its nine slowest joins each waited 2.5 s for the application's fallback, and then took 0.6 to 1.1 s in another region.
The region's machines are silent, so no server sees a join before that. 0.5.1 had lower figures because its benchmark killed only the processes, whose kernels refused the connections at once.

| Option | Result |
|---|---|
| The start pathway for Media3 when its edge is in a third region | Not built. 40 of 280 HLS joins began on an edge, 200 to 250 ms later. The three slowest were not among them, and Media3 before 1.10 would depend on two regions. |
| The application also requests the other region's playlist after 300 ms, and continues there if that arrives first | 1,405 ms with the same seed. **Rejected:** of the 767 HLS joins before the loss, which include a steering node's pause, 21 made a second join and 5 started in another region. An overloaded steering node holds handshakes for up to 700 ms, so every join would then be made twice. |
| A probe of `/readyz` instead | Not built. Viewers would take the places of health checkers in the overload queue, and it has the same handshake. |

No delay under about 1.3 s tells a dead region from a lost SYN, so 1,200 ms cannot be had without such joins. The floor with the guide's code is 2.5 s plus a join from another region, or about 3.1 s. A health check in DNS, which the scenario lacks, ends the wait for later joins.

## Steering's CPU time

`BenchmarkJoin -container synthetic -threads 1 -load 86` sends about 480 kB for each join. `perf` gave these shares of 4.9 ms: the runtime's monitor thread 16%, our handlers 17%, the TLS handshake 10%, writes with their encryption and loopback's TCP 10%,
reads 5%, the scheduler 7%, stack growth 5%, and the collector 3%. Most of the rest is net/http's HTTP/2.

| Version | Side by side on a contended host, 86 joins/s | The same, 250 joins/s | Alone on 6 cores, 86 joins/s | The same, 250 joins/s |
|---|---|---|---|---|
| Before | 6.00, 5.88 | 3.05 | 4.74, 4.47 | 3.52 |
| **Reads, writes and `TCP_INFO` without notifying the scheduler** | 5.56, 5.29 | 3.19 | | |
| An HTTP/2 server of our own | 4.92, 5.01 | 3.02 | 4.41 | |
| Both | 4.71, 4.52 | 3.05 | 4.37 | 2.83 |

In the side-by-side runs, the first and third rows already had the direct `TCP_INFO` call.

**Wrong guess: an HTTP/2 server of our own halves the time.** The commit "Serve HTTP/2 from the handler's goroutine" has one in 600 lines, on the frame parser of golang.org/x/net, with one write for each response.
Chromium played from it, and it passed 135 of the 145 cases of h2spec; the others send invalid input, which it ignores or answers with another error. It saved 7 to 18% at 86 joins/s, and with the direct calls 0 to 20% at 250.
That does not pay for a second implementation of a protocol on a public port, so it was reverted.

The time falls with the load because most of it follows a wake-up: a join is about ten separate events on an idle core. The handshake, the writes and the reads alone are 1.2 ms, which is the floor of this workload with Go's TLS.

## Result

The landed version and 0.5.1 shared one machine of 32 cores, on which the browsers, the scenario and the CPU benchmark had separate cores. Its vCPUs waited 1,818 s for the host in 329 s, so every absolute figure is too high.
On a less contended machine, hls.js had started in 739 ms at p50, and a join had taken 4.5 to 4.9 ms before any change.

The scenario was the first 48 s of `peak-failures-broadcast.yaml`, with seeds 9201 and 9202, in alternation. Each version ran its own benchmark, so 0.5.1 had the one kind model, and refused connections in the dead region.

| Figure | 0.5.1, both runs invalid | Now | Target | Floor |
|---|---|---|---|---|
| Start p99 while steering pauses, ms | 3,525, 3,837 | 1,056, 1,056 | 1,500 | Not computed |
| Start p99 while the region is dead, ms | 1,600, 1,455 | **3,455, 3,455** | 1,200 | About 3,100 with the guide's code |
| Bitrate ratio then | 0.929, 0.932 | 0.841, 0.852 | | |
| Violations of the run | 33, 34 | 45, 51 | | |
| Steering's CPU time at 86 joins/s, ms | Not recorded | **5.65, 5.58, 5.89** | 2.5 | 1.2 |
| The same with RSA | Not recorded | 6.81, 7.08, 6.71 | | |

The equal percentiles are buckets of the report's histogram. At 250 joins/s a join took 3.7 ms, but the node was saturated, and 2 to 22% of the joins did not start on it.
The script missed the format of 0.5.1's CPU figure. This run therefore does not confirm the 7 to 10% that the direct system calls saved side by side.

| Spillway's start / the peer's, at p50 and p99 | Router | Tuned router |
|---|---|---|
| hls.js | 0.57, 0.59 | 0.69, 0.81 |
| Shaka Player | 0.42, 0.33 | 0.67, 0.77 |
| Chromium's own player | 0.67, 0.61 | 1.01, 1.02 |
| ffmpeg, in a separate run before these changes | 0.30, under 0.44 | 0.76, 0.64 |
| The four models on mobile links, at p80, with 360 joins each | 0.39 to 0.44 | 0.39 to 0.45 |

Chromium's own player has no start pathway, so it makes the same two connections as behind a tuned router. The models' run had only 4 cores, and its tuned router was slower than in the earlier run, whose ratios the manual keeps.
The kickoff's p99 of 827 ms above is 223 ms over its floor. That run had one violation of `live_lag` and a stall ratio of 0.00013, against none and 0.00003 before the fix; one pair cannot tell that from noise.
