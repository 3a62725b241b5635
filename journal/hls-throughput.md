# HLS throughput against nginx

The benchmark of this entry missed most of the kernel's work, and [a measurement of the whole core](whole-core.md) has replaced it.

## Problem

An edge core should serve HLS at no less than 0.9 times the rate of nginx with TLS. The edge does more per request: a session
lookup, a grant, two pacers and [a check of the socket](tcp-egress.md). nginx only reads cached files.

The limit is the same for both. Each byte is encrypted once and copied into the kernel once, and on loopback the sender also pays for
the receiver's TCP input.

## Method

`spillway bench peer hls` on 8 cores of a 32 vCPU AMD EPYC KVM guest, with each server pinned to the same single core. Other
cores were busy, and one configuration varied by a factor of 1.6 between runs, so only the ratio within a run means much.
Variants were one-line changes to the source. Gbit per CPU second, median (min to max).

## The edge

| Variant | Runs | Edge | nginx in the same run | Ratio |
|---|---|---|---|---|
| `net/http` and `crypto/tls` as they are: one `write` per 16 KiB record | 3 | 7.1 (7.0 to 7.5) | 7.7 (7.6 to 7.9) | 0.93 |
| The same, later | 6 | 6.6 (5.1 to 7.2) | 5.6 (4.8 to 7.8) | 1.17 |
| Records collected below TLS, 64 KiB per `write` | 6 | 7.4 (6.1 to 9.4) | 7.5 (4.7 to 7.8) | 0.99 |
| **256 KiB per `write`** | 6 | 9.8 (5.7 to 10.4) | 6.5 (5.1 to 7.6) | 1.52 |
| The same, in three other series | 3, 3, 5 | 8.8, 9.5, 6.7 | 6.5, 7.3, 4.8 | 1.35, 1.31, 1.40 |
| HTTP/2, one `write` per record | 3 | 3.5 (3.3 to 4.0) | 7.6 (7.6 to 7.7), HTTP/1.1 | 0.46 |

- The standard library alone ties with nginx, so it would meet the target only on a good day.
- Collecting records adds a copy, and still gains 25% to 50%, because it replaces 16 system calls and TCP pushes with one. The
  cost is a 264 KiB pooled buffer for each response that is blocked on a slow viewer. Larger batches were not tried: a batch is also the
  pacer's burst.
- 64 KiB is unclear: an earlier series of 3 gave 9.0 against 5.9, but with nginx's worst settings.
- **HTTP/2 halves the throughput.** A player needs only two connections, so the server offers HTTP/1.1 alone. The cost is a second
  TLS handshake per viewer.

## Tuning nginx

| `ssl_buffer_size`, `output_buffers` | Runs | nginx |
|---|---|---|
| 16k (default), 2 × 32k (default) | 9 | 7.1 (4.8 to 7.9) |
| **16k, 2 × 64k** | 6 | 7.5 (4.7 to 7.8) |
| 64k, 2 × 64k | 12 | 6.7 (5.1 to 8.9) |
| 256k, 2 × 256k | 3 | 5.9 (5.8 to 8.4) |

**Wrong guess: larger buffers would give nginx the same gain.** They are all within the noise, probably because OpenSSL still
writes each record separately. The benchmark uses the best median. Kernel TLS would change both sides; this kernel lacks it.

## Playlists

A media playlist is rendered on the first request after a timeline change, and every other request gets the same bytes.
`TestBlockingReloadRendersOncePerChange` releases 50 blocked viewers and counts one render. Half of the benchmark's requests are playlists.

## Roofline, and cold joins

The next target was 2 times nginx, and nginx's rate of cold joins. The benchmark's closed loop saturates the core, which an edge now answers with lower
renditions and refusals, so it sets `edge.cpu_budget=false`. This is a `perf` profile of the edge in that loop.

| Part of a segment's cost | Share | Can it go? |
|---|---|---|
| The kernel: its copy, TCP, and on loopback the receiver's input and wake-up | 37% | No. nginx pays the same. |
| AES-GCM | 27% | No. Go's uses AES-NI but not VAES, and this kernel has no TLS offload. |
| Two copies: into `crypto/tls`'s record, and into the batch | 13% | Only with a record layer of our own. |
| HTTP, the session, the grant, the meter and the garbage collector | 23% | In small steps. No function has over 0.5%. |

The kernel and the cipher alone allow 1.56 times the present rate. At the measured 1.24 times nginx that is a roofline of 1.9, so the target needs every copy and all
request handling gone. A record layer of our own would remove at most the 13%, and was not built: it would take the traffic keys out of `crypto/tls` and repeat its
sequence numbers and key updates. One `sendmsg` with `MSG_MORE` per record would trade the second copy for 16 system calls, and was not tried.

Alternating runs on a busy machine, with `--rounds 2 --duration 2s`, gave 1.05 and 1.41 times nginx for 088b3df, and 1.07 and 1.72 for this version. So throughput has
not changed by more than the noise.

A cold join reached 1.10, 1.07 and 1.06 times nginx's rate in three runs, and 0.80 in one under the profiler. The handshake is 41% of it, of which X25519 is 16% and the
signature 5%. The kernel is 23%, and allocation and garbage collection about 19%. ML-KEM is off. The larger gain is in the number of handshakes: without blocking reload, a
viewer needs one connection to its edge instead of two.
