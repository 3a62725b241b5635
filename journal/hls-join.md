# A shorter HLS join

## Problem

On 088b3df stock hls.js showed its first frame after 1.5 to 1.8 s at 80 ms and 5% loss, and after 1.0 to 1.1 s on plain nginx.

| Step | 088b3df | nginx | Now |
|---|---|---|---|
| TCP and TLS to the first server | 2 | 2 | 2 |
| Multivariant playlist | 1 | 1 | 1 |
| TCP and TLS to the edge | 2 | | in parallel |
| Media playlist | 1 | 1 | 1 |
| A second connection, because the blocking reload takes the first | up to 2 | | |
| 100 kB in slow start | 3 to 4 | 3 to 4 | 3 to 4 |
| Round trips | 9 to 12 | 7 to 8 | 7 to 8 |

Each cold connection also has a 10% chance to lose its SYN or SYN-ACK at 5% loss, which costs a second. That sets the tail.

## Options

| Option | Result |
|---|---|
| **Steering serves the first playlist and segments, as a pathway of its own** | Used. One cold connection before the first frame. |
| Steering's playlist names segments on the edge | Players would reload from steering for ever: 3 million requests a second. |
| Steering redirects the playlist to the edge | hls.js asks the original URL again for each reload. |
| Edges answer joins | It removes the second connection for good, but the first edge is then chosen by DNS and not by load. |
| The media playlist as a `data:` URI | One round trip less than nginx. Not built: it cannot be reloaded, and a page's Content Security Policy can forbid it. |
| HTTP/2 | It saves only the second connection, which polling saves too, and [halves the throughput](hls-throughput.md). |
| HTTP/3 | Not built. quic-go has only Reno, which gets about 1 Mbit/s on this link, and a cold browser needs an HTTPS DNS record to try it. |

Only script players get the start pathway. A player without Content Steering would stay on the steering node whenever it plays the lowest rendition.

Three smaller changes were made with it and not measured alone: no ML-KEM key share, which makes the server's flight one packet; gzip, which
keeps the multivariant playlist near one packet; and `TCP_RTO_MIN_US` of 50 ms instead of 200, for losses at the end of a flight.

## The played bitrate

The first frame was then ahead of nginx's, but the bitrate was not. These are runs of `BenchmarkBrowser` with `-play 20s -browsers 10`, at 12 Mbit/s,
60 ms and 5% loss, on 8 cores, each change added to the one before. A run has 10 to 20 joins of each server, so differences under 0.2 are noise.

| Change | Spillway, Mbit/s | nginx in the same run | Ratio |
|---|---|---|---|
| The start pathway, left after 2 s | 2.42, 2.20 | 3.94, 3.65 | 0.61, 0.60 |
| No blocking reload, and the start pathway left after 5 s | 2.88 | 3.87 | 0.74 |
| The response's header in a full TLS record | 2.97 | 3.60 | 0.83 |
| `BANDWIDTH` from the recent segments | 3.11 | 3.78 | 0.82 |
| Steering serves the renditions up to 3 Mbit/s | 4.10, 3.82 | 4.15, 4.04 | 0.99, 0.95 |

A trace of each segment's download rate (`-test.v`) found each cause.

- **Blocking reload** holds one connection, so segments alternated between two. Each had its own slow start: the first two segments from the edge
  both came at 5 Mbit/s. Polling also spreads the viewers of a busy edge over the segment interval, which blocking reload had to imitate.
- **A pathway change** makes hls.js fetch the segment under way again. After 2 s its buffer was still short.
- **Wrong guess: equal TCP gives equal estimates.** The first segment measured 3.3 Mbit/s against nginx's 4.8. hls.js starts its clock at the header.
  nginx sends that in a 16 KiB record, which takes two flights, so one round trip of slow start is not counted.
- **`BANDWIDTH`** was 1.25 times the nominal bitrate, and hls.js steps up at 1.43 times that. It now comes from the recent segments. nginx gets the
  same attributes in this benchmark.

- **The slow start of the edge's connection** fell on the second segment, of 250 kB, which measured 5 Mbit/s against nginx's 10. hls.js weights its samples
  by time and forgets them slowly, so it reached 5 Mbit/s several segments later. No socket option sets the initial window. Padding the edge's first playlist
  would hide it, and cost a slow link half a second. If steering serves the climb instead, the slow start falls on a segment of 1.25 MB, which measures 8.

That costs steering about 1 MB per join instead of 0.2. A full kickoff of 525 joins/s per node would need 4 Gbit/s, so the budget of 2 Gbit/s gives part of
those joins only the lowest rendition. Serving all renditions would take about 5 MB per join.

## The first frame

| Version | Joins of each | Spillway p50 / p95, ms | nginx in the same run |
|---|---|---|---|
| The start pathway alone | 153 | 824 / 1,444 | 850 / 1,619 |
| All changes | 250 | 760 / 1,313 | 740 / 1,357 |

The two now take the same round trips, so they tie, and the shorter retransmission timeout helps the tail. In `matchday.yaml` the median start fell from about
450 to 190 ms. Its p99 is a mobile viewer that loses a SYN, and varies from 1.1 to 1.8 s with the seed.

# Built-in players and separate audio

## Problem

On 4d16799 only a browser on a multiplexed channel had the start pathway. `broadcast.yaml` has neither: a television opened three cold connections (steering,
the edge's video, its audio), and each lost SYN or SYN-ACK cost a second. Mobile HLS viewers are 5% of that audience, so the p99 of all viewers is about their **p80**.

The model got built-in players, separate audio and Chromium's second dial first, so that the baseline has them too.

**Wrong guess: hls.js loads audio and video side by side.** I had read its controller and modelled that. A trace of the real player showed each audio request 50 ms after the
end of the first video segment: in a live stream it waits for the video's timestamps. The correction moved the model browser's p80 from 849 to 1,074 ms.

## Each lever

`BenchmarkJoin -container synthetic -link mobile` draws that scenario's mobile links. Each row has 1,500 or 1,800 joins on an 8-core machine, with a 3 kB certificate chain, and two
runs of one row differ by about 15 ms at p50 and p80, and by 100 at p99. Commit 0911a9c has every lever behind an environment variable `SPILLWAY_JOIN_*`, except for
the pacing limit and the duplicated tail, which are in 0c5682d.

| Built-in player, start pathway, SYN-ACK twice | p50 | p80 | p99 |
|---|---|---|---|
| Whole segment, window 64, first 12 kB twice, HTTP/2, 3 PINGs | 653 | 880 | 1,817 |
| The same with HTTP/1.1 | 721 | 1,120 | 2,764 |
| Without the 12 kB of copies | 706 | 979 | 2,071 |
| Without PINGs | 673 | 895 | 1,989 |
| Window 10 | 697 | 885 | 1,969 |
| **Window 32** | 642 | 822 | 1,919 |
| Window 100 | 667 | 914 | 2,049 |
| Window 64, paced at no more than 15 Mbit/s | 685 | 942 | 2,099 |
| Window 100, the segment's last 50 kB and its retransmissions twice | 615 | 792 | 1,909 |
| Window 32, first entry of 50% | 553 | 738 | 1,834 |
| Of 35% | 538 | 716 | 1,830 |
| Of 26% | 524 | 711 | 1,780 |
| **Of 26%, all of it twice** (two runs) | 498, 489 | 665, 651 | 1,763, 1,739 |
| That without PINGs | 502 | 684 | 1,819 |
| That with window 10 | 521 | 667 | 1,746 |

| Browser, window 32, first 12 kB twice | p50 | p80 | p99 |
|---|---|---|---|
| Audio by URL | 805 | 1,074 | 1,823 |
| **Audio inside its playlist** | 651 | 854 | 1,400 |
| And 32 kB twice on a lossy link | 620 | 803 | 1,342 |
| And 140 kB twice on a lossy link | 604 | 796 | 1,311 |
| And 32 kB twice on every link, with and without PINGs | 613, 607 | 793, 795 | 1,442, 1,418 |
| 64 kB twice on a lossy link, no PINGs (two runs) | 616, 616 | 799, 806 | 1,425, 1,373 |
| **And the segment's last 25 kB and its retransmissions twice** | 592 | 753 | 1,250 |
| Its last 50 kB (two runs) | 594, 594 | 760, 764 | 1,327, 1,336 |
| All of it | 589 | 773 | 1,361 |

The product has a first entry of 30%. If the DSACKs for the earlier copies show loss, it sends the first 64 kB and the last 25 kB twice.

- **Wrong guess: a window of 100 sends the segment in one flight.** Packet traces stopped at 58 packets. A new Linux connection's *receive* window is about 64 kB, and a lost
  packet holds it shut for a round trip. A 100 kB segment thus needs two flights, each with its own repair. That is why a short first entry gains 110 ms and not the 40 of its bytes.
- **PING probes.** A lost request is the client's last packet, and waits for a timeout of over 200 ms. The answer to an HTTP/2 PING is a later packet, so the loss shows after one
  round trip. Traces confirmed it, but it gained under 20 ms, because HTTP/2's second request and acknowledgements already do the same. Deleted.
- **A preload link** for the first segments did nothing. Chromium 156 obeys `rel=preconnect` on the response to an XMLHttpRequest, but never requested a `rel=preload` there, from the same origin or another.
- **A short first entry for hls.js** had a p50 / p80 of 586 / 774 ms instead of 701 / 921, and then 77% of the model's joins froze, for 730 ms per join: it steps up after the first entry, and needs that whole segment.
  A pathway with one rendition would prevent that, but a page's quality menu would show one level, and Media3 rejects pathways with different variants.
- **Playlists and video as `data:` URIs in the multivariant playlist** need a gap to move hls.js on. Shaka Player and video.js send the same header fields and would skip it. Not built. The package's own player has `start=files`.
- **HTTP/3** was not built. The remaining tail is a built-in player's lost SYN, and the scenario's player has no HTTP/3.
- **Placement by the backend** has the same five round trips, one more to the backend, and a second cold connection for the audio. It is for sparing steering and DNS, not for speed.

## Costs

| Built-in player; browser. p50 / p99, ms | Default kernel | `spillway tune` |
|---|---|---|
| 12 Mbit/s, 20 ms, no loss | 149 / 157; 182 / 198 | 151 / 186; 187 / 200 |
| 1.5 Mbit/s, 60 ms, a queue of 30 ms | 717 / 1,315; 965 / 2,340 | 906 / 2,020; 1,071 / 2,631 |
| 12 Mbit/s, 60 ms, 5% loss in bursts of 4 ms | 454 / 1,771; 500 / 1,476 | 414 / 2,014; 476 / 1,427 |

These cells have 150 or 360 joins. A copy follows its packet at once, so a burst takes both.

The short first entry costs buffer. It must begin at a segment's key frame, where 40% of players would otherwise start up to 1.8 s further back, and an earlier start is itself less margin.
In the first 10 s on mobile links, built-in players froze for 84 ms per join instead of 20 (700 joins each), mostly at a step up or at the move to the edge's cold connections. The
model steps up as eagerly as hls.js does. So it is given only above 30 ms of round trip, or where the start is at a boundary anyway. In `broadcast.yaml`, seed 1:

| Short first entry | `kickoff` p99, ms | Stall ratio there |
|---|---|---|
| None | 914 | 0.00013 |
| For all built-in players (the generator was late, so the run is invalid) | 771 | 0.00060 |
| Above 30 ms | 752 | 0.00036 |

Its gain rests on the scenario's player, which needs a whole entry. Media3 parses a segment while it arrives, and would gain little. No built-in player runs here; hls.js decodes the two ranges under `cenc` and `cbcs`.

## A failed steering node

A killed node refuses the connection, and the next address is tried at once. A paused one completes TCP and never answers, and no health check is faster than the
joins that it already holds. Only the application can bound that, so the guide has it load a URL of another region after 2.5 s, and the model does the same.

In the first 60 s of `peak-failures.yaml`, with the tracks and players of `broadcast.yaml` and `viewers=0.15`, the slowest of 404 stock players that joined during the steering node's pause took 4.3 s,
and of 336 during the region's loss 2.3 s. With that region paused instead, at `viewers=0.04`, the slowest of 82 took 3.9 s.

## Result

`broadcast.yaml` on 32 cores, all viewers in `kickoff`, seeds 1 to 3. The first two rows alternated. The baseline is f9023e0 with the model's corrected audio order.

| Version | Start p50, ms | Start p99 (pooled) | Stall ratio | HLS stall ratio in the first 10 s, joins before 22 s |
|---|---|---|---|---|
| Baseline | 211 | 1,777, 1,831, 1,831 (1,808) | 0.017, of native viewers | 0.00002, 0, 0 |
| 3d99925 | 114 | 759, 819, 819 (786) | 0.00019, 0.00021, 0.00031 | 0.0003, 0.0004, 0.0005 |
| 48f8303, with the duplicated tail; seed 1 invalid | 118 | 748, 756, 823 (758) | 0.00040, 0.00042, 0.00062 | 0.0006, 0.0007, 0.0012 |

The baseline's HLS players start beyond the lag limit, and so have 2 s more buffer. Why the early stalls doubled between the last two rows is **not known**. The start pathway had become 3 s instead of 5.
Lengthening it to 6 s changed nothing for built-in players on mobile links (75 against 77 ms per join, 700 joins each, on a busy machine). Broadband links were not tried.

**Wrong guess: the duplicated tail causes those stalls**, by raising the first bandwidth estimate. e299d97 alternated with 7c99c48 without the code of b6d68f7, with seeds 1 to 3.
An asterisk marks an invalid run, in which the virtual CPUs waited 177 or 253 s for the host, against under 3 s in the others.

| Duplicated tail | With | Without |
|---|---|---|
| `kickoff` start p99 (pooled), ms | 779\*, 691, 827 (764) | 719, 741, 865\* (766) |
| Of browsers | 848\*, 726, 975 | 865, 831, 1,122\* |
| Of built-in players | 896\*, 823, 942 | 715, 1,005, 783\* |
| `kickoff` stall ratio | 0.00060\*, 0.00041, 0.00072 | 0.00056, 0.00076, 0.00057\* |
| Of browsers | 0.00017\*, 0.00013, 0.00034 | 0.00019, 0.00099, 0.00047\* |
| Of built-in players | 0.00135\*, 0.00096, 0.00160 | 0.00125, 0.00123, 0.00113\* |
| HLS stall ratio in the first 10 s, joins before 22 s | 0.00114\*, 0.00068, 0.00115 | 0.00109, 0.00114, 0.00109\* |
| The whole run's stall ratio | 0.0014\*, 0.0017, 0.0025 | 0.0014, 0.0022, 0.0088\* |
| Violations | 0\*, 0, 0 | 0, 0, 6\* |

The stalls remain without it, so it stays. The target of 0.0005 is missed either way, mostly by built-in players. The cause was [the phase of the reloads](hls-start-position.md#the-phase-of-the-reloads).

## Native viewers

4d16799 alternated with b50ba45 on 32 cores, at full size, with seeds 1 to 3. Figures are of the whole run. The valid runs show no difference, and had no stall, refusal or violation.
Seed 2 was invalid for both, with 599 and 312 s of waiting for the host, so it compares nothing.

| Scenario | Version | Start p50, ms | Start p99, ms | Failover p99, ms | Bitrate ratio | Load ratio | Seed 2 |
|---|---|---|---|---|---|---|---|
| `kickoff.yaml` | 4d16799 | 51, 230, 51 | 153, 7,205, 147 | 2,800, never, 2,857 | 0.992, 0.465, 0.990 | 1.05, 1.13, 1.06 | 5,615 violations, stall ratio 0.2 |
| | b50ba45 | 51, 63, 51 | 153, 546, 147 | 2,786, 6,684, 2,843 | 0.991, 0.977, 0.991 | 1.06, 1.07, 1.05 | 47 violations, stall ratio 0.0009 |
| `herd.yaml` | 4d16799 | 31, 267, 32 | 93, 1,246, 97 | 2,900, 2,974, 2,929 | 1.000 | 1.04, 1.13, 1.04 | 1 viewer refused |
| | b50ba45 | 31, 236, 32 | 93, 856, 98 | 2,915, 3,079, 2,915 | 1.000 | 1.05, 1.10, 1.05 | 10 viewers refused |

In `matchday.yaml` on b50ba45, seeds 2 and 3 had no violation, and `live_lag` was missed 10 times in 1,931 HLS joins and 6 times in 1,899. Seed 1 was invalid: its joins began 3.4 s late at p99, and it had 164 violations.
One of three earlier runs had a move from a healthy edge. Two valid runs do not show that it is gone.

# A short first entry for browsers

## Problem

On mobile links the model browser's p80 was 760 ms, against 690 for a built-in player, because it needed a whole segment. hls.js steps up after a short entry, and then needs that segment from its key frame.

## Options

| Option | Result |
|---|---|
| The other renditions list the lowest one's second byte range | Not built. hls.js appends an initialization section at each change of rendition, after which a browser drops pictures until a key frame. |
| The start pathway overstates `BANDWIDTH`, so that it does not step up | p80 629 instead of 809 ms in the same run. The first 10 s had 1.0 Mbit/s instead of 2.35, which `bitrate_ratio` would mostly not have shown. |
| **The other renditions list the lowest one's whole segment** | p80 582 ms in a small run, in which built-in players had 682. The first third is downloaded twice. Real hls.js makes the same requests, also under `cenc` and `cbcs`. |

Steering then serves all of a browser's playlists, and redirects the segments of high renditions.

**Wrong guess: with a handover after 2 s, steering need not serve the climb.** `BenchmarkJoin -play 10s` showed no difference, but its forwarder was overloaded. In a scenario of mobile viewers,
about 25 of 62 stalled viewers froze 2.3 to 2.9 s after the join, on a second segment from the edge's cold connection. The climb stays. Its budget is now checked at each request.
Without a limiter of its own it took whatever the node had: 2.1 Gbit/s at 530 joins/s, instead of 1.0.

These gained no more than the noise of 25 ms at p80, with 1,950 joins each: windows of 48 and 64 packets, a first entry of 25.5%, and copies on every path above 30 ms.

## Result

`broadcast.yaml` on 32 cores, alternating, seeds 1 to 3. The new version also has the handover in the join's phase, and whole segments in the kernel. Seed 1 of the old one was invalid.

| | 0427d1a | New |
|---|---|---|
| `kickoff` start p99 (pooled), ms | 708, 694, 810 (712) | 654, 701, 733 (707) |
| Of browsers | 763, 752, 995 | 722, 680, 843 |
| Of built-in players | 783, 823, 831 | 806, 852, 874 |
| `kickoff` stall ratio | 0.00052, 0.00047, 0.00061 | 0.00019, 0.00023, 0.00015 |
| First 10 s of playback, until 30 s | 0.00068, 0.00054, 0.00067 | 0.00016, 0.00029, 0.00013 |
| The whole run's stall ratio | 0.0035, 0.0017, 0.0010 | 0.0011, 0.0010, 0.0009 |

The pooled p99 did not move by more than its noise: nearly the same code as 0427d1a had 764 in an earlier run. It rests on 57 joins, and the slowest of them lost a packet of the viewer's, which no server can repair.

## The floor of a real browser

Five round trips of 60 ms and the 170 ms or more that hls.js needs from its first segment to the first frame make 470 ms. A median of 400 needs the playlists inside the first response, which only
our own player can use.

## Placement by the backend

`BenchmarkJoin -container synthetic -link mobile`, 750 joins in each cell, p50 / p80 in ms.

| Edge | Built-in player | Browser |
|---|---|---|
| **HTTP/1.1** | 898 / 1,353 | 1,009 / 1,323 |
| HTTP/2 | 829 / 1,119 | 952 / 1,264 |
| Copies of the first packets | 827 / 1,242 | 955 / 1,217 |
| Both | 733 / 927 | 851 / 1,072 |
| A join at steering, before the browser's short entry | 509 / 689 | 598 / 760 |

The viewer's call to the backend is a sixth round trip, so even an edge with the whole start pathway would be slower than steering. An edge cannot tell a join from a move during the handshake, and
HTTP/2 [halves its throughput](hls-throughput.md). Neither change was kept. Both are `ReceivesJoins` in the edge's `viewerhttp.Options`, with `tlsbatch.Write` unbatched for HTTP/2.

## A steering node that hangs after the playlist

Media3 aborts no request when its pathway changes, so no manifest can end that wait of 10.5 s. The application's timer in the guide, and in the model, now runs again from the multivariant playlist to the first segment.
It also restarts a healthy join, once, on a link that cannot carry the lowest rendition in about real time.

## 530 joins a second

The earlier result did not repeat. On 32 cores, `BenchmarkJoin -load 490` had a median start of 2.5 s with 0427d1a and 1.9 s with the browser's short entry, in one run each. Steering used 2.1 cores in both.
Whether that node or the benchmark's one process was the limit was not traced.

A later benchmark on 32 idle cores (`-duration 26s`, about 520 joins in each cell) had a lower median, but over 1% of the joins reached the timeout of 10 s. Cells are p50 / p80 / p99 in ms.

| Version | Joins/s | Built-in player | Browser | CPU seconds of the machine |
|---|---|---|---|---|
| c216ef4 | 40 | 412 / 540 / 1,547 | 400 / 519 / 808 | 48 |
| c216ef4 | 285 | 405 / 529 / 1,575 | 406 / 499 / 891 | 188 |
| c216ef4 | 530 | 889 / 3,688 / 10,000 | 845 / 3,824 / 10,000 | 301 |
| c216ef4 | 530 | 656 / 1,898 / 10,000 | 633 / 1,870 / 10,000 | 297 |
| 0427d1a | 530 | 792 / 3,833 / 10,000 | 840 / 3,903 / 10,000 | 311 |

So other work on the machine is not the cause, nor is a change since 0427d1a. Something saturates between 285 and 530 joins/s, with at most 12 of 32 cores in use.
The load's players share a process with the measured players and the link's forwarder. Moving them to their own process changed nothing in three alternating runs (medians of 711 to 927 ms for the built-in player).

**The limit was the launcher's `GOMAXPROCS=2` for a steering node**, which is why it used 2.0 cores in every run. In three alternating runs, the built-in player's median was 674 to 1,087 ms with two threads, and every run had timeouts.
With `-threads 8` it was 535 to 558 ms, and the slowest join took 3.7 s. We first took the rise from 412 ms for the load's, but 40 joins/s now have 542 ms too.
A bisection led to de843404, so it is the cost of [whole first segments](bug-start-pathway-numbering.md).

## Both scenarios at c216ef4

The versions alternated on 32 cores, with seeds 1 to 3. Each turn ran `matchday.yaml` and then `broadcast.yaml`. The last column is a run on a fresh machine, to see whether seed 2's failures repeat.

| | 0427d1a | c216ef4 | Seed 2 again |
|---|---|---|---|
| `broadcast.yaml`: violations | 0, 0, 0 | 0, **5 (invalid)**, 0 | 0 |
| `kickoff` start p50, ms | 118, 115, 115 | 111, 152, 111 | 110 |
| `kickoff` start p99, ms | 759, 715, 798 | 654, 3,507, 733 | 694 |
| Pooled over the valid runs | 774 | 702 | 700 with seeds 1 and 3 |
| `kickoff` stall ratio | 0.00058, 0.00046, 0.00035 | 0.00013, 0.079, 0.00020 | 0.00017 |
| First 10 s of playback, until 30 s | 0.00046, 0.00055, 0.00039 | 0.00013, at least 0.022, 0.00023 | 0.00012 |
| `kickoff` bitrate ratio | 0.968, 0.969, 0.964 | 0.963, 0.679, 0.964 | 0.967 |
| The whole run's stall ratio | 0.0028, 0.0020, 0.00095 | 0.00057, 0.149, 0.0015 | 0.00095 |
| `matchday.yaml`, whole run: violations | 0, 0, 0 | 0, 0, 0 | 0 |
| HLS viewers that miss `live_lag`, of 1,861, 1,931 and 1,899 | 7, 5, 2 | 2, 0, 0 | 2 |
| HLS viewers' stall ratio | 0.00012, 0.00011, 0.00019 | 0.00047, 0.00021, 0.00023 | 0.00042 |
| HLS viewers' bitrate ratio | 0.909, 0.911, 0.907 | 0.915, 0.909, 0.908 | 0.909 |
| HLS viewers' start p99, ms | 900, 900, 878 | 733, 810, 752 | 779 |
| Native viewers' stall ratio | 0, 0, 0 | 0, **0.044**, 0 | 0 |
| All viewers' stall ratio | 0.00008, 0.00007, 0.00012 | 0.00031, **0.015**, 0.00015 | 0.00028 |
| All viewers' bitrate ratio | 0.916, 0.914, 0.917 | 0.921, 0.917, 0.917 | 0.914 |

In `matchday.yaml`, browsers now start 90 to 170 ms sooner at p99, and stall about twice as much. Seed 1 is close to the limit of 0.0005.

The two failures of seed 2 were consecutive, and that turn took 148 s where every other took 127. Native viewers stalled outside `kickoff` in the first scenario, which was still judged valid.
In the second, the generator started joins 1,116 ms late at p99, with 2 violations of `failover` and 3 of `silent_stall`. That fits one disturbance of the machine, but does not prove it:
the vCPUs waited 28 s for the host, against 10 to 132 s in the other turns. No history or log was kept, so a rare defect is not excluded.
