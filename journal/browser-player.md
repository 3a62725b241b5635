# The browser player

## Problem

The lossy fifth of the audience could not use error correction in a browser. The page played HLS over TCP, and it had faults of its own: an outage
discarded the buffer, a seek returned to live, and the lag rule froze a slow link again and again.

All figures here are from `go run ./test/players` on 4 to 8 cores of a busy 32-core AMD EPYC guest, with Chromium 156's headless shell.
`docs/performance.md` has the final ones.

## The transport

An earlier prototype measured the candidates in Chromium. Its figures, which were not measured again:

| Option | 100 kB from a cold start at 60 ms and 5% | Goodput at 5% | Gbit/s per core | Memory per connection |
|---|---|---|---|---|
| quic-go and webtransport-go, unchanged (Reno) | 384 ms, some never | 0.8 Mbit/s | | |
| The same with a patched copy of quic-go | 240 ms | 9.5 Mbit/s | 0.8 | 255 kB |
| pion's data channels, default | 848 ms | 9.4 Mbit/s | | |
| pion, tuned | 424 ms | 9.5 Mbit/s | 0.2 | 860 kB |

A patched copy is not acceptable, and pion costs four times the CPU time, starts 180 ms later for each of the two servers, and needs signalling.
`github.com/apernet/quic-go` is a maintained fork with `SetCongestionControl`, so it behaves like the patched row. webtransport-go does not build
against it, but a server for datagrams alone needs only three settings and one extended CONNECT: `internal/transport/webtransport` has under 200 lines.
The price is a dependency without release tags, which brings uTLS along. If quic-go gains such an interface, only that package changes.

**The port.** A second UDP port would need a setting, a firewall rule, and a way for a browser to learn it. The first byte of every QUIC packet has the bit
0x40, and that of no viewer datagram does. So three more instructions in the sockets' BPF program give QUIC its own socket on the same port.

## Failover under hls.js

The old page let hls.js see both edges as pathways, fought its choices, and destroyed it to join again. That is why an outage lost the buffer, the
position and the pause. Now hls.js sees one edge, and its loader (`web/src/route.js`) changes edges or joins again within a request. The three faults went
at once, with the code that followed hls.js's pathway changes.

## The lag rule on a slow link

The old rule jumped to the target position even if nothing was buffered there. That aborted the download, the refill took longer than the margin, and the
rule fired again: 12 freezes in 23 s at 600 kbit/s and 400 ms. The new rule jumps to the target only if the buffer reaches beyond it, and otherwise to the start of the newest
segment, which leaves the link the most time. A viewer whose first request to its edge is slow starts there too. (The first version timed the join instead, which reuses the page's connection, and so took 120 ms and 8% loss for fast.) With 1.5 times the lowest rendition's rate and 400 ms, the test counted 0 and 1 freezes in 20 s.

The test once counted 5 freezes in 21 runs, beside tests that saturated its cores. We suspected the rule, but 40 traced starts had at most 1. With six pages and 15 busy loops
on three cores, 15 of 18 starts had more than 3, because ffmpeg took up to 4.4 s for a 2 s segment. One encoder thread did not help. With the encoder at nice -10, as in all
video tests now, 1 of 15 did. One cost remains: hls.js completes the download of the segment just before a jump's target, which delays the target by up to 1.4 s.

## The first frame of a repeat visit

At 60 ms and 5% loss, medians. The old page, served by the same nodes, took 1,447 ms (1,200 to 2,806, 7 joins).

| Step | First frame | Joins |
|---|---|---|
| The viewer as it was: a session to steering, then one to the edge | 1,161 ms | 3 |
| Steering sends the whole first segment | 1,027 ms | 6 |
| hls.js is a separate file, and is set up during the join | 955 ms | 8 |
| The module shrinks from 7.5 to 4.8 MB (a quieter minute, too) | 644 ms | 10 |
| A third of repair for that segment, and the Reed-Solomon tables are built during the join's round trip | 606 ms, against 1,201 for the old page | 11 |
| hls.js is evaluated 80 ms later, so that the workers start first | 552 ms, against 1,413 | 17 |

The machine's load changed between rows, so only the last two ratios come from alternating runs. The tables are 32 MB, and took 120 ms inside the first repair. What remains
of a good join is 130 ms until the workers run, three round trips, 80 ms of transfer and 80 ms in hls.js and the decoder. Slow joins have lost a packet of the QUIC handshake.
The old page is not in the repository: it was the directory `internal/player` of 088b3df, mounted beside the new one in a scratch build, and given `start=edge&reload=blocking`.

A wrong guess cost time here. A quarter of the joins got their first segment from the edge, and the suspects were the browser's datagram queue and
the viewer's queue of unannounced symbols. The cause was that the segment had the repair share of a first part, an eighth, in each of four blocks. A unit test with
loss found it in a minute.

Playing parts would save about 60 ms more, but hls.js takes only whole fMP4 fragments, and a player of our own on Media Source Extensions would need a transmuxer.

## The bitrate

Alone on four cores, a minute averaged 7.43 and 7.44 Mbit/s at 60 ms and 5% loss, and 7.17 and 6.94 at 120 ms and 8%, the last with a stall of 0.4 s. Beside three other deployments
on eight cores, the same build gave 5.8 and 3.6, and fell to the lowest rendition once or twice a minute, while the gateways there kept 7.3. The first guess was a change in the rate controller,
but an older build alone gave the same 7.06. So the browser path is sensitive to a shortage of CPU time. The likely cause, not verified, is that it takes arrival times in JavaScript, where a
delayed thread looks like a queue on the link. A slow phone may meet this, and should be the first device tested.

## The download

| `viewer.wasm` | Bytes | With gzip |
|---|---|---|
| The viewer with the bundle format and all that their packages import | 7.5 MB | 2.14 MB |
| Without the multiplexer and the JWT library, by two build constraints | 4.8 MB | 1.40 MB |

The multiplexer is why a channel with alternate tracks stays on HLS. A first visit never waits for the module: it loads during HLS playback, and only on a lossy link.

## The edge's cost

[browser-transport](browser-transport.md) has since measured this at saturation, and removed the limit.

Eight browsers at 60 ms and 5% loss took 39.7% of a core on two edges, while eight gateways took 7.8%, and idle edges about 1.5%. That is 5% of a core for each browser, six
times a UDP viewer, and at most 0.17 Gbit/s per core. The first limit, 25 viewers per core, came from the prototype's 0.8 Gbit/s with Go clients on a lossless loopback, and would
have filled the core. It is now 10. The cost was not profiled; the candidates are Chromium's acknowledgements under loss, one system call per packet, and the loopback bridge.

The edge's processor meter counts this time against everybody's capacity, which is correct but lets a few browsers lower many viewers' renditions. So the limit is separate,
and a refused browser plays over HLS.

## Not done

- Changing from HLS to WebTransport replaces the hls.js instance, which costs about 100 ms of picture. Handing over its MediaSource could hide that.
- Padding datagrams to the full packet size lets quic-go send them in batches. The prototype gained 60% from that, but it needs a length prefix.
- Reed-Solomon runs as portable Go. A SIMD kernel halved the prototype's CPU time, but it is assembly.
- The page skips the start pathway of an HLS join, which would save a first visit two handshakes.

## What the fault campaign found in the HLS engine

Eight campaigns of 99 faults had a page on HLS. Three of them broke a promise.

| Observation | Cause | Change |
|---|---|---|
| 6.2 s without a segment after a region lost power | The second edge was in the same region, and took its own 3.4 s to time out. | A probe without an answer after 400 ms also goes to the backups, and silent ones are dropped. Only preferring the one that answered failed in 2 of 10 further runs, where the page knew no edge elsewhere. |
| A join took 9.3 s during that outage | Two dead steering nodes were tried in turn, for 3 and 6 s. | Another node is added every 800 ms, or every 200 after several edges have failed. |
| The picture was 6.0 to 6.2 s behind for 10 s | An edge releases a blocking reload up to one segment late, so the page judged its lag by an old live point. | The next segment counts once it is due. |

In an upgrade run, a page also loaded segments for 26 s without starting. It had joined just as the audio tracks changed, and we infer that one track had no media at its start position. The lag rule applied only after the first frame; it now also applies to a blocked start.
