# Results of versions 0.5.0 and 0.5.1

These figures were in the manual until 0.6.0, and were measured before its redesigns. They are the baseline for a repetition.

The hardware was a KVM guest with 32 AMD EPYC vCPUs, Linux 7.3 and Go 1.26. Where a figure names fewer cores, other work ran on the rest.
In runs of 0.5.0, "no violation" leaves out the `silent_stall`, `failover` and `live_lag` of HLS viewers, which count since 0.5.1.

## Kickoff

    spillway bench scenarios/kickoff.yaml --seed N

300 native viewers become 6,000 in 20 s, and then the busiest edge is killed. With seeds 1 and 3, playback starts in 51 ms at p50 and 153 and 147 at p99.
Nobody stalls, the bitrate ratio is 0.991, and the failover p99 is 2.8 s. Seed 2 was invalid on a contended host, with 47 violations.

## Failures at the peak

    spillway bench scenarios/peak-failures.yaml --seed N

Five seeds with 11,000 viewers and one with 13,000 ran at `bytes=0.2`, two at a time. All were valid, with no violation or refusal. One of three with the longer pause refused one viewer.

| Fault | Native viewers | Target |
|---|---|---|
| Steering pauses | Start p99 370 to 375 ms | 380 |
| A region dies | Start p99 454 to **525** ms | 500: **missed** twice |
| The publisher pauses for 7 s | From 5 s later: no stall, bitrate ratio 0.99 | |
| For 15 s, three seeds | No stall, bitrate ratio 0.99. Joins wait for the stream, 8.8 s at p99. | 0.0005 |

In `peak-failures-broadcast.yaml`, the publisher's pause made nearly all HLS viewers miss the lag limit.

## Match day

In `spillway bench scenarios/matchday.yaml --seed N`, all HLS viewers are modelled hls.js. Seeds 1, 2 and 3 were valid, with no violation. Over the whole run, HLS viewers' stall ratio is
0.00047, 0.00021 and 0.00023, their bitrate ratio 0.91 to 0.92, and 2, 0 and 0 of about 1,900 miss the lag limit. All viewers' stall ratio is 0.00031, **0.015** and 0.00015.
Seed 2 **missed** the target of 0.0005 because native viewers stalled outside the window `kickoff`, for a cause that is not known. A second run of it had 0.00028.

## Gateway and browser player

    npm ci && npm run build && go build -tags release ./cmd/spillway
    sudo go run ./test/players -rtt 60ms -loss 0.05

This needs ffmpeg and Chromium's headless shell. Real players have a link of 12 Mbit/s with random loss in both directions, on 4 or 8 cores. The video is padded to its bitrate.
The page's clock starts at the navigation of a repeat visit, with no open connection. A stall is a freeze of over 250 ms.

| The page | 60 ms, 5% loss | 120 ms, 8% loss |
|---|---|---|
| First frame over HLS, ms: median and worst of 25 or 15 joins | 641, 1,244 | 1,136, 2,071 |
| The same over WebTransport | 534, 903 | 736, 1,032 |
| First minute over WebTransport with `-broadcast cenc -subtitles en`, 5 runs | | 6.7 to 7.4 Mbit/s, median 7.0; **one stalled** for 0.6 s, while a licence took 1.3 s |

With Brotli, the page is 170 kB, of which hls.js is 152 kB. The WebAssembly viewer adds 1,087 kB, and loads only on a lossy link.

### Tracks and encryption

    sudo go run ./test/players -players client -play 0 -joins 550 -broadcast clear -audio es

The start with real fMP4 video at 60 ms and 5% loss, in ms at p50 / p99. The client's channels ran one at a time, on 2 and then 4 cores, and the others at once.

| Player | Joins | Multiplexed (`-fmp4`) | Default language | Second language |
|---|---|---|---|---|
| `client` with `Parts`, two runs | 550 | 94 / 154; 95 / 141 | 100 / 211; 100 / 163 | 99 / 144; 100 / 151 |
| hls.js, gateway | 50 | 398 / 660 | 427 / 600 | 418 / 508 |
| The page, over WebTransport | 100 | 534 / 835 | 614 / 1,046 | 618 / 809 |

With `-broadcast cenc`, the p50 of 25 joins is 98 ms for the client and 1,292 for the page, whose licences take 493.

## Edge throughput

These are parts of `sudo spillway bench peer egress`, which counts [only the process's time](../internal/bench/baseline/egress/doc.go). Native delivery needs segmentation offload for most of its advantage.

| Part | Result |
|---|---|
| `density`, four rounds on 8 or 10 cores | Of 48,000 viewers at 400 kbit/s, one core admits 32,500 to 34,200, with a stall ratio under 0.000002. The target of all is **missed**. |
| `browsers`, three rounds with `--duration 12s` | At 5% loss, one core serves 120 browsers 7.6 to 7.7 Mbit/s without a stall, and is 71 to 74% busy. The target of 200 is **missed**: they get 4.7 to 5.1 Mbit/s, with a stall ratio of at most 0.00002. |
| `overload --viewers 600`, five rounds on 8 cores | Offered 84,000 viewers, one core keeps 93% to 97% of its peak throughput. From 10 s after a 3 s pause the stall ratio is 0 to 0.0003. |
| `flood`, two rounds on 10 cores | The edge fills to 5,000 viewers, and none of the first 1,000 stalls. It answers all 36,000 further requests, in 27 and 41 ms at p99. The 4,000 newcomers join in 0.78 and 0.91 s at p99. |

## Loss and a narrower uplink

    spillway bench scenarios/repair-spiral.yaml --seed N [--set edge.shared_budget=false]

600 mobile viewers fill four edges. Loss rises from 2% to 8%, then the uplinks lose 30% of their capacity without notice, and then both recover.
Seeds 1 to 3 ran on 4 cores, with no stall and no violation. The one run without the shared budget violated the edges' capacity 16 times.

| Window | Overhead | Bitrate ratio | Overhead without the budget | Stall ratio without it |
|---|---|---|---|---|
| `high_loss` | 0.129 to 0.140 | 0.91 to 0.92 | 0.176 | 0 |
| `capacity_drop` | 0.121 to 0.170 | 1.07 to 1.09 | 0.477 | 0.0004 |
| `low_capacity` | 0.146 to 0.157 | 0.88 to 0.90 | 0.399 | 0.0006 |

## Sharing a link with TCP

    sudo spillway bench peer lossy --duration 50s

One native viewer and one TCP download share a clean 10 Mbit/s link at 40 ms RTT, on 8 cores, once with each of them starting first.
Each cell is the lowest share of the link in any 10 s, Spillway / TCP, from 10 s after the second flow's start. No viewer stalls. The target of 20% for each is **missed** with PIE and BBR.

| Queue | CUBIC | BBR |
|---|---|---|
| Drop-tail, 30 ms | 50% / 28% | 23% / 61% |
| Drop-tail, 100 ms | 26% / 68% | 23% / 67% |
| Drop-tail, 400 ms | 26% / 72% | 26% / 71% |
| PIE | 26% / 35% | 18% / 58% |
| CoDel | 26% / 46% | 20% / 65% |
| PIE with ECN | 26% / 37% | |
| CoDel with ECN | 26% / 50% | |

Five viewers that share the 100 ms queue only with each other play 1.39 Mbit/s without a stall. Twelve play 0.64, lose 38% of their bytes, and stall for 7.5 s in all.

## Placement

One run each, with the file's own scale factors. All were valid and refused nobody, and only the textbook baseline had violations.

| `spillway bench` with | Cores | Result |
|---|---|---|
| `scenarios/cut-off-region.yaml`: a region loses its backbone | 4 | No stall among 3,600 viewers |
| `scenarios/large-region-loss.yaml`: 4,000 of 10,000 viewers lose their region | 8 | No stall. The slowest failover takes 2,959 ms. The bitrate ratio is 0.976 while the region is down, and 1.000 after its return. |
| `scenarios/herd.yaml --scale viewers=0.2,nodes=0.2`: twice 8,000 joins in 2 s | 8 | Load ratio 1.03, join p99 94 ms, bitrate ratio 1.000 |
| The same with `--set steering.algorithm=textbook` | 8 | Load ratio 10.2, join p99 278 ms, bitrate ratio 0.771 |

`spillway bench peer steering` saturates one core of each server over loopback. In three rounds on 4 cores, steering makes 76,600 to 83,400 UDP placements per CPU second.
HAProxy 2.6 with `hash-balance-factor` makes 25,100 to 27,000 with a token check, and 33,600 to 39,300 without.

## Shields

In `spillway bench scenarios/stampede.yaml`, two regions of 60 edges fetch each segment from the origin 2.0 times: once per region.

`spillway bench peer shield` sends 200 concurrent misses of a cold segment to servers with 2 of 8 cores each. Each makes one origin fetch.

| Server | p99 in ms for 0.1 MB: median (range) | For 2 MB |
|---|---|---|
| Shield, mutual TLS | 32 (30 to 32) | 203 (196 to 209) |
| Varnish 7.1 behind HAProxy's TLS | 39 (35 to 49) | 452 (447 to 470) |
| Varnish without TLS | 17 (17 to 20) | 96 (91 to 123) |

    sudo go test ./internal/bench/baseline/shieldfill -run '^$' -bench Distant -benchtime 1x \
        -rtt 100 -loss 0.5 -edges 60 -entries 7 -shield-bandwidth 1000 -edge-bandwidth 1000

60 edges fetch all five renditions over links of 1 Gbit/s, from an origin at 100 ms with 0.5% loss. In three runs on 8 cores, a segment is ready 267 to 304 ms after its save on average, and 548 to 676 ms at p99.
With `-edge-bandwidth 120` that is 320 to 332 ms, and 655 to 687.

## Ingest

When the encoder on air is killed and its backup takes over, hls.js and `spillway watch` do not freeze, and Shaka Player does for at most 0.3 s
(`go test -v ./test/video -run 'BroadcastReaches|ChangeLanguage'`, once on 4 cores).

## The load generator

In `spillway bench scenarios/kickoff.yaml --scale viewers=0.2`, 1,200 native viewers at 9.5 Gbit/s take 2.4 of 8 cores, and about 1.8 MB each.
[HLS viewers](../docs/guides/bench.md#hls-viewers) cost far more.

## Origin

    go test ./internal/origin -run '^$' -bench 'BenchmarkUpload$|LeaderFailure' -benchtime 1x

Three replica processes and a publisher share 4 cores and one disk. An upload is five renditions, 4.2 MB on average. One run:

| Upload to acknowledgement, ms | p50 | p99 | Slowest |
|---|---|---|---|
| To the leader | 43 | 71 | 100 |
| Across kills of the leader | 36 | 238 | 275 |
| Across pauses of the leader | 36 | 422 | 505 |
| Across stalls of its disk | 50 | 1,068 | 1,092 |

A backlog of 2 minutes is saved in 2.6 to 3.6 s (`-bench Backlog/full-size`, three runs on 2 cores).

## Monitoring

A stopped publisher, origin or set of shields raises an alarm in 2.9 to 4.9 s, and a failed node in 0.4 to 3.0 s (`go test ./cmd/spillway -v -run OperatorSees`).

## Stock players without service addresses

Without [service addresses](../docs/guides/service-addresses.md), this is the longest freeze in seconds, over both containers and two ladders on loopback and 32 cores, from `go test ./test/video -run PlayerMatrix -matrix -timeout 0 -v` on version 0.5.0. Only GStreamer's drain is newer.
No picture is damaged. Each player that stops does so behind plain web servers too. "Drain" includes the edge's stop, 5 s later:
while a drained edge [still runs](../docs/guides/operations.md#drain-and-restart), every player continues.

| Player | Full edge | Silent edge | Silent region | Drain |
|---|---|---|---|---|
| hls.js, default or configured | 1.9 | 0 | 0 | 0 |
| Shaka Player | 1.8 | 8.7 | 10.7 | 0 |
| Shaka Player, configured | 1.9 | 0 | 0 | 0 |
| video.js 8 | 1.9 | 0 | 0 | 0 |
| Chromium | 0 | Stops | Stops | Stops |
| VLC | 1.0 | Stops | Stops | Stops |
| mpv | 0 | Stops | Stops | Stops |
| ffmpeg | 0 | Stops | Stops | Stops |
| GStreamer | 0 | Stops | Stops | 0.1 |

## One region between machines

On commit 756a8d7, `scenarios/one-region.yaml` ran 60 edges and 450 viewers with full-size segments on 93 machines, two of which were destroyed. It had no violation or refusal,
but **missed** the target for the time from a save to the edges. [The journal](one-region.md#the-report-of-the-last-run) has its command and figures.

## The cup final between machines

Both runs have commit 24a58d7 and all 2,643 nodes. They shrink the segments, because the full event is 50 Tbit/s. Their times therefore leave out most of the first transfer,
and headers take a larger share of a full edge, which lowers the bitrate ratio.

    spillway bench scenarios/cup-final-tracks.yaml --scale media=0.004 --set edge.wake_interval=8ms --timer-slack 1ms --hosts ...
    spillway bench scenarios/cup-final-region-loss.yaml --scale viewers=0.2,media=0.003 --hosts ... --viewer-machines 102

| | Full audience, two audio tracks | A lost region |
|---|---|---|
| Machines of 6 cores | 220 | 230 |
| Traffic that crossed machines | 4% of the bytes: joins, segments after a move, and that between nodes | All of the viewers' |
| Viewers at once | 6,599,907 | 1,317,358, 1% of them on HLS |
| Refused viewers | 0 | **1** |
| Start p99 at kickoff | 137 ms | 100 ms; 482 on HLS |
| Bitrate ratio, and its lowest window | 0.911, 0.861 | 0.917, 0.861 |
| Stall ratio | 0.0003 | **0.0074** |
| Failover p99 | 2.9 s | 3.0 s |
| Violations of `silent_stall`, `live_lag` | **30,397, 22,116** | **39,682, 34,901** |
| Of `failover`, `capacity` | **1,591**, 0 | **2,485, 73** |

**Neither run holds the promises.** In the first, one machine's cores were saturated for 25 s, for an unknown reason; over 99% of the violations are in its region.
In the second, the tunnels of two viewer machines saturated at 272 s and never recovered, which accounts for every `silent_stall` and `live_lag`. The other machines have 969 of `failover`:
viewers left healthy edges, or lost a rendition by a rebalancing move. Hosts withheld up to half of a guest's time, but [that cause is not proven](cup-final-between-machines.md#the-large-runs).

![Viewers over time](../docs/images/cup-final-viewers.svg) ![Start time over time](../docs/images/cup-final-join-time.svg)

The reports of these two sections are in `results/scale/`.

## One region on 150 machines

    spillway bench scenarios/one-region-broadcast.yaml --service-addresses=false --hosts ... --viewer-machines 80 --external-outage 30

This is one region's whole audience: 8,000 viewers become 160,000 in 90 s, and 104,000 of them are modelled HLS players on real TCP and TLS. Segments have 1% of their size.
Each of 60 edges has a machine of 6 cores, each steering node one of 8, and the viewers 80 more. The busiest edge is killed at 40 s, and another's machine is destroyed at 60 s.
The network could not move an address between machines, so there is no takeover.

| One run of b6edb598 | Native | HLS |
|---|---|---|
| Start p50 and p99 in the surge, ms | 51, 237 | 258, 1,560 |
| Stall ratio | 0.00001 | 0.0036; at most 0.0009 with Content Steering |
| Bitrate ratio | 0.998 | 0.982 |
| Failover p99, ms | 2,929 | 10,000 or more. Players without Content Steering stop. |
| Refused viewers | 0 | 47 |

Over all viewers, that start p99 is 1,370 ms. **The run is not clean.** It has 2,201 violations of `failover`, 1,114 of `silent_stall`, 863 of `live_lag` and 2 of `capacity`. It is also invalid, because a generator was once 1.1 s late.
At the peak an edge used 1.4 cores and a steering node 1.6. Hosts withheld 11% of the median edge machine's time, and 59% of the worst one's.
[Its entry](one-region-broadcast.md) has all runs, and `results/scale/one-region-broadcast.json` the report.

## The edge of version 0.6.0

These were in the manual until [requests became cheaper](request-cost.md), and are from another host than that entry's runs of the same version.

    sudo spillway bench peer core --duration 8s --seed 21 --viewers 110 --baseline OLD_PROGRAM
    sudo spillway bench peer core --duration 8s --seed 21 --viewers 280 --max-bitrate 2.5Mbps --baseline OLD_PROGRAM

Modelled players use the links of `broadcast.yaml`, and a core's time [includes the kernel's](../internal/bench/baseline/wholecore/doc.go), but no checkpoints or physical network card. Cells are viewers per core in three alternating rounds.

| Server | 8 Mbit/s | Bitrate ratio | 2.5 Mbit/s |
|---|---|---|---|
| **Edge with `spillway tune`** | 265, **260**, 233 | 0.95 | 596, **564**, 544 |
| Version 0.5.1 | 138, 148, 162 | 0.96 to 0.97 | 415, 385, 401 |
| nginx 1.22 with BBR | 175, 164, 145 | 0.96 to 0.98 | 489, 404, 412 |
| The same with `spillway tune` | 292, 273, 272 | 0.97 to 0.98 | 799, 647, 764 |

An edge serves 1.6 and 1.3 times the HLS viewers of nginx with BBR, and 0.91 and 0.75 times those of tuned nginx. The targets of 2 and 1.2 are **missed**; [the floor](whole-core.md#why-tuned-nginx-was-cheaper) allows 1.24 for the second.
[On a busier host](whole-core.md#final-runs) it served 212 to 231 at 8 Mbit/s, and a third fewer without `spillway tune`. nginx with CUBIC served 261 to 360 there, at a bitrate ratio of 0.85.

Checkpoints and their copies [together](connection-checkpoints.md#together-with-the-copies) add 5 to 8% to the edges' CPU time at 8 Mbit/s, and 8 to **10.4%** at 1 Mbit/s, where two of four pairs of `spillway bench` missed the limit of 10%.
A response waits 66 µs for them, and 1.6 ms at p99 on shared cores (`go test ./internal/edge/resumption -bench CopyDelay`).
