# The floor of an HLS join, and what lies above it

## Problem

With the [three built-in players](built-in-player-models.md), the start p99 in the kickoff of `broadcast.yaml` was 951 to 1,025 ms, against a target of 600.
Mobile HLS viewers are 5% of that audience, so the figure is about their p80. It rests on 19 joins of a run, and differs by 150 ms between seeds.

## The floor

A Monte Carlo model drew 400,000 of the scenario's links. A join has five round trips with their jitter: TCP, TLS, two playlists and a segment. It then receives 104 kB at the link's rate, with no window
and no repair. A lost SYN costs 1 s, or 250 ms in Chromium; the last packet of the ClientHello 200 ms and a round trip; and any other flight of the viewer's that loses a packet 1.25 round trips.

| Assumption | All viewers, p99 | Mobile built-in, p50 / p80 / p99 | Mobile browser |
|---|---|---|---|
| No loss | 504 | 423 / 503 / 672 | 425 / 504 / 680 |
| **The viewer's packets are lost, which no server can repair** | **604** | 469 / 600 / 1,605 | 471 / 597 / 925 |
| That, with the video inside a browser's media playlist | 579 | | 394 / 516 / 812 |
| That, with everything inside its multivariant playlist | 557 | | 310 / 422 / 725 |
| That floor, with a first segment of 26% for all | 528 | 412 / 526 / 1,571 | 412 / 521 / 847 |

So 600 ms is the floor for whole segments. The three built-in kinds have the same one.

Packet traces of 600 joins show the rest. The segment's request arrives 45 ms after its 4.5 round trips at p50, and 160 ms at p80, mostly for lost packets of the viewer's.
Its first 88 kB then take 160 ms at p50, where the link needs 60. Linux opens a new receiver's window to 80 kB, so the segment has two flights, and nearly always a repair.

## Media3 begins with the first variant

Two kinds ignored the start pathway, and opened two cold connections to their edge. On mobile links their p80 was 1,290 to 1,370 ms, against 800 for the kind that obeys `PATHWAY-ID`.

| Option | Verdict |
|---|---|
| **List the start pathway's variants first, for Android's `User-Agent`** | Chosen. The three kinds now start alike. |
| For every player | An unknown television would reload from steering for ever, or stop at the error that should move it. |
| Its tracks first too | Before 1.10, Media3 selects one playlist of a language and has no fallback for it, so its audio would never leave. |
| Redirect the reloads | Media3 asks the first URL again, so status 410 ends the pathway instead. It comes with the first reload, unless the session has fetched a manifest. |
| Edges answer joins | A viewer knows only steering's addresses, and DNS would choose the edge instead of the load. |

Before 1.10, Media3 excludes the failed variant for only 60 s. It then asks steering again, and stops if that address is dead. So the order needs a service address, or the application's `start=steering`.

These rules were read in the source of Media3 1.11.2, which was not run. The real player differs from the model, which takes its audio from the variant's pathway and has HTTP/2.
By its source it needs ten round trips without this change and eight with it; the model needs seven and five.

## Which packets to send twice

The rule was "the first 64 kB on a lossy link", but a trace showed two copies. The limit counted written bytes, and a whole segment is written before the kernel sends it. The connection now waits for the kernel at each step.
`BenchmarkJoin -container synthetic -link mobile` had 1,080 joins in each of three runs on idle cores. Cells are the median p50 / p80 in ms, and runs differ by about 15.

| Copies | Initial window | Pacing limit | Built-in | Browser |
|---|---|---|---|---|
| The former rule | 32 | | 629 / 838 | 601 / 788 |
| The former rule | 64 | | 635 / 853 | 592 / 791 |
| Everything | 32 | | 628 / 834 | 609 / 797 |
| From 80 kB | 32 | | 607 / 793 | 588 / 770 |
| **The first 32 kB, and from 80 kB** | 32 | | 602 / 798 | 573 / 748 |
| The same | 20 | | 619 / 800 | 590 / 754 |
| The same | 48 | | 598 / 797 | 589 / 756 |
| The same | 48 | 10 Mbit/s | 591 / 784 | 566 / 749 |
| The same, but later on links under 5 Mbit/s | 32 | | 628 / 828 | 597 / 767 |

**Wrong guess: enough copies remove the repair.** They take as long as the repair does, and RACK finds a loss only when the queue before it has drained. The pacing limit would cap a player's first estimate, for 14 ms.

The path's round trip selects the rule, because the five packets before a segment reveal only about half of the lossy links. On a clean link of 1.5 Mbit/s and 60 ms with a short queue, the p50 was 1,016 ms with it and 1,055 before.

## Not built

- **A first segment in parts** (`EXT-X-PART`) takes no sequence number. Media3 parses a segment while it arrives, and would gain nothing; only its model would, after a change to the model. hls.js would gain about
  [110 to 180 ms](hls-join.md), but only with chunked fMP4 or a new splitter for MPEG-TS, and Shaka Player and video.js, which send the same headers, would enter their low-latency modes.
- **Video inside a browser's playlist** lowers the floor by 25 ms. hls.js would measure 13 Mbit/s on any link, and each reload would repeat the segment.
- **Padding before the segment**, to open the window. It would take a slow link's idle round trips twice over.

## The handover

- **hls.js never started** if its first segment arrived between a change of pathway and that pathway's playlist. It drops the segment, and stays in `FRAG_LOADING`, because it has no transmuxer yet.
  **Wrong guess: a slow worker.** Delaying that reproduced nothing. The manifest now keeps a script player on the start pathway until its `_HLS_throughput` has changed. Holding the first manifest instead would leave it without a `TTL` for longer.
- **A cold connection at the handover** had as little as 2.5 s until the lag limit. On a long path, the handover is now half a segment later if that leaves more. Its gain was not measured alone: such violations were about 1 in 500 mobile joins.
- **A step up on a short path** goes to the edge with as little as 1 s of buffer, and had no deadline. With 15 to 28 ms and up to 2% loss, a deadline took the stall ratio from 0.00124 to 0.00036, and the bitrate ratio from 0.940 to 0.927, in one run each.
  It also lowered the second segment on loopback, so paths under 10 ms are exempt since the runs below.

## Violations and renditions

Seven runs of 450 mobile HLS joins with an edge's pause had about three viewers with a violation each. A log of every request showed these causes.

| Cause | Change |
|---|---|
| Viewers who had left counted as a shared silence, so one stalled packet moved a lossy viewer from a healthy edge. | A closed connection no longer counts. |
| A takeover's probe froze a connection whose request had been lost. | Fixed in the takeover. |
| Several of the viewer's packets in a row were lost, mostly on a cold connection, for 3 to 5 s. | None is possible. It is about one in 500 mobile joins. |

A start that "never" ends in a report was, in all 11 cases of those runs, a viewer that left 1.0 to 1.9 s after its join.

**Fast, distant links** dropped to low renditions, because BBR's startup lost 20% of a segment in a short queue, and the retransmissions counted as random loss for 25 s. 600 packets without a loss now end that.
Exempting links with twice the top bitrate had helped in only one of two trials with the real hls.js, because the link also counted as a radio link.

**The mobile bitrate ratio of 0.35** is [the price of the deadlines](hls-deadlines.md), and stays. A segment of the next rendition has up to 12 Mbit, which take over 4 s when a link falls to 3 Mbit/s.
The scenario's mobile HLS viewers meet about 60 changes of rate in a run, so by our estimate that rendition would add 0.7 violations to each.

**The rise to 1,185 and 1,426 ms** came with steering's service addresses. On saturated cores they added 70 ms at p80 for the same seed, in one run. The rest is probably noise, because the figure lay
where the joins with a lost SYN begin. It was not bisected: a later build with both, and with the overload queue, had 951 to 1,025.

## Result

`broadcast.yaml` on 32 cores. The rows did not alternate. All runs were valid.

| Version | Seeds | Start p99, ms | Violations |
|---|---|---|---|
| 0c5e93ee, before | 8101 to 8103 | 951, 956, 1,025 | 3, 5, 0 |
| c2a71333, without the deadline of a step up | 8201 to 8204 | 856, 848, 763, 694 | 0, 0, 0, 2 |
| 4df774d8 | 8301 to 8305 | 827, 810, 869, 810, 798 | 1, 1, 0, 1, 1 |

That is 200 ms above the floor. The last four violations were not traced: three were of mobile viewers, and one was a broadband viewer's move from a healthy edge, 6 s after its join.
One of the three looked like a later, traced case: an edge that had just returned from its pause cut its uplink estimate to 50 kbit/s, and its new connections hung. That is open.
`hls-link-slows.yaml` still had 1 and 4. The one that was traced followed an [abandoned download](hls-slowed-links.md).

In `BenchmarkJoin`, Media3 needs `-play 3s`. Without it no join reaches an edge, and with real video most playlists soon had one edge only, with which Media3 does not start on steering.

## `live_lag` after a join on a lossy link

200 players of the hls.js model joined three idle edges in 20 s, with 65 to 95 ms, 3 to 6% loss, and renditions of 0.5 and 1.5 Mbit/s. A temporary log had each request's connection time, first byte and end.
The runs shared five cores with other tests, and did not alternate. A cell lists the viewers that missed `live_lag` in each run.

| Version | 200 players, seed 13 | Stall ratio | 450 players, seeds 13 to 15 |
|---|---|---|---|
| f6f1c6db, before this entry's changes | 1, 0, 0 | 0.00002, 0.00010, 0 | Not run |
| 09dce5a0 | 1, 0, 1 | 0.00035, 0.00012, 0.00034 | 2, 4, 4 |
| That, with the top rendition on steering for a long path | 2, 0, 0 | 0.00039, 0.00009, 0.00018 | 9, 14, 11 |

So the earlier version has the fault too. Its stall ratio is lower, but three runs cannot show a change in the rate of violations, and nothing was bisected.
With 450 players the emulated links were 41 to 68 ms late at p99, so that column includes the machine's overload. The traces show two causes.

- **The first playlist from the edge is late.** After its first segment, hls.js steps up to the top rendition, which only the edge has. It loads nothing until it has that playlist, and has 1.2 to 1.3 s of buffer.
  One viewer had its first segment at 3.84 s, its preconnected connection at 5.56 s, the playlist at 5.66 s and the second segment at 6.17 s. It kept the stall of 1 s as lag.
  The same viewer had the other violation of 09dce5a0. Among 450 players, one more waited 1.7 s for that connection, and one 2.2 s for the playlist's first byte.
- **A start of about 2 s or more**, mostly with a first segment that takes 0.8 to 2.2 s instead of 0.45. The position is fixed at the join and allows at most 1.5 s, so the rest remains as lag.

Lost packets are the likely reason for both; no packets were captured.

**Rejected: steering also serves a top rendition of up to 3 Mbit/s on a long path** (`countStartRenditions`). No violation of the first kind was among those traced, but the second remained.
The bitrate ratio fell from 0.992 to 0.995 to between 0.971 and 0.989, and the larger runs were worse. The edge's first segment then often has the top rendition on a cold connection, which took up to 4.3 s.

### A step up without a cold connection

That trial's larger runs had been on an overloaded machine, and it sent the top rendition's bytes. Now steering serves every variant's *playlist* on a path of 60 ms or more, and lists the renditions that it has anyway.
The player meets its edge at the handover, with two segments in its buffer. These runs had six exclusive cores, and were valid. They did not alternate.

| Version | Of 500 players, missed `live_lag` | Lag over 6 s | Stall ratio | Bitrate ratio |
|---|---|---|---|---|
| 293b9ee2 | 7 | 33 | 0.00109 | 0.978 |
| All playlists on steering | 0, and one `silent_stall` | 14 | 0.00012 | 0.941 |
| That, and 1.5 s instead of 1 s for the start from 75 ms on | 0 | 7 | 0.00028 | 0.920 |
| **That, and 1.3 s from 90 ms on** (seeds 13 and 14) | 0, 0 | 10, 7 | 0.00022, 0.00026 | 0.934, 0.936 |

The bitrate ratio pays for one or two more low segments in sessions of 18 s. The third row also cost steady playback: in `hls-link-slows.yaml` its bitrate ratio was 0.84 and 0.85, against 0.93 to 0.96 for the second and fourth.
The `silent_stall` was a top segment that took 3.2 s, which later segments do as often as the edge's first.

The second cause is only rarer. Four of the first row's seven had a first frame 1.8 to 2.5 s after their join, by lost packets, and the last row's worst lag was 6.47 s of the allowed 6.5.
No server can repair that afterwards: the player already has the playlist, and an error on its second segment would cost it 2 s of media to save a fraction of a second.

## Failures

While a steering node is paused, its service address gives a start p99 of 861 ms. While a region is dead it is 3,799 ms: its addresses are silent, so a quarter of the joins wait 2.5 s for the
application's fallback. No server can shorten that. The scenario has no health check in DNS, which would end it after some seconds.

## Steering's CPU time

A join on loopback has 6 s on the start pathway, with about 500 kB. With one thread it takes 6.7 ms with RSA and 5.0 ms with ECDSA at 86 joins/s, beside another benchmark, and 3.6 ms at 250 joins/s. The target of 2.5 is missed.
Sending each response's HTTP/2 frames in one write saves a packet for each playlist, but no measurable time: 5.03 against 4.92 ms on a busy machine.

The profile is flat: the handshake has 11%, our handlers 18%, `sysmon` 12%, and most of the rest is net/http's goroutine for each frame and request. Only an HTTP/2 server of our own would halve that.
