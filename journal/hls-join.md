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
