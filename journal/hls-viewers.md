# Stock HLS players in the benchmark

## The problem

Most of the audience uses stock HLS players, and every scenario had only native viewers. Their join time and stalls come from TCP's
handshakes, timeouts and congestion control, so both kernels must meet the emulated link packet by packet, and the edge's egress queue
must be the one that native viewers share.

## The packet path

| Option | Finding |
|---|---|
| Delay the byte stream in a proxy | No loss or reordering reaches TCP, which is the thing to measure. |
| A TCP stack in user space for the viewer | The server still needs its packets from a device, and the viewer would not be the kernel's TCP. |
| `netem` with a class for each viewer | A second link model, and no egress queue in common with the generator's UDP viewers. |
| TUN devices without offloads, as `bench peer lossy` has | Every packet is a read, a write and usually an acknowledgement. `matchday.yaml` has about 400,000 a second. |
| **TUN devices with segmentation offload** | One read takes a sender's whole burst. The model still decides each packet, and packets that arrive in the same 0.5 ms are written as one frame. |

Only the last was built. Each forwarding thread has its own namespace for the viewers' sockets, so no policy routing is needed. A socket
is created on a thread that has entered the namespace, and the thread leaves it again before the connection is made.

Between machines, translating addresses would need firewall rules on the generator's machine. Instead the server's machine gets a
device for each remote forwarder, and frames travel in a TCP stream. That has no MTU problem and carries a burst as one frame. It hides
the real network's loss from the viewers' TCP.

## What it costs

| Run | Generator cores | HLS traffic | Packet lag p50 / p99 |
|---|---|---|---|
| 90 viewers, 4 cores, one thread | 1.5 | 0.38 Gbit/s | 0.5 / 22 ms |
| `matchday.yaml`, `viewers=0.3`, 8 cores, two threads | 2.9 | 0.86 Gbit/s | 6.1 / 25 ms |
| `matchday.yaml`, `viewers=0.4`, 12 cores, six threads, released servers | 5.1 | 1.6 Gbit/s | 0.4 / 13 ms |

I expected offload to remove most of the cost, and it does not. A jitter of 1 to 3 ms reorders packets that are 0.1 to 0.4 ms apart, so a
burst falls apart into single packets, and each one out of order is acknowledged at once. Four fifths of a forwarding thread's time is the
kernel's TCP inside `write`, and about a quarter of its time is waking other threads. One thread carries about 450 Mbit/s.

Setting `SO_RCVLOWAT` to the rest of the current TLS record removes wake-ups without changing any timing. In two profiles at different
loads, the readers' share fell from 0.38 to 0.32 of the forwarders' time. That is less than the third of all CPU time that I had guessed.

## The player

It was written from the source of hls.js 1.7.5. These details matter, and a simpler model would have missed them:

- The reload of the playlist is requested before the first segment. If it blocks, it takes the open HTTP/1.1 connection, and the
  segment pays for another handshake.
- A refused connection and status 429 are never retried. The player tries every other rendition of the same edge, and only then another pathway.
- A change of rendition aborts the playlist request, which closes its connection.
- In a live stream the buffer affects the choice of a rendition only through whether average or peak bitrates are compared.

It leaves out initialization sections, which synthetic channels do not have, and the change of pathway after a gap.

## Calibration

`spillway bench peer hls-model` runs four viewers at a time, on links of 20 Mbit/s and 60 ms. Each cell is the median over rounds of their
mean, for hls.js in Chromium 156 and for the model, in ms.

| Servers | Link | Rounds | First segment | Start of playback | Freeze after a silent edge |
|---|---|---|---|---|---|
| 088b3df | No loss | 2 | 833, 761 | 1,088, 761 | 28,348, 28,251 |
| With the first segment from steering | No loss | 4 | 554, 502 | 744, 502 | 0, 0 (one round) |
| The same | 5% loss | 6 | 649, 653 | 817, 653 | |

The first segment and the freeze agree within 10%. The real player's `playing` event comes 170 to 250 ms after its first segment, for
starting a worker, remuxing and decoding, so the model's start is 20 to 33% earlier than the first picture. I did not add a constant for
it: `start_ms` is defined by the bytes that a player holds, and native viewers are not charged for a decoder either.

## The baseline

`matchday.yaml --scale viewers=0.4` on 12 cores, with the servers and native viewers of 088b3df, for seeds 1, 2 and 3. The runs were valid, with no violation.

| Figure | HLS | Native |
|---|---|---|
| `start_ms.p50` in `kickoff` | 479, 432, 451 | 186, 166, 175 |
| `start_ms.p99` in `kickoff` | 3,095, 2,800, 2,270 | 3,403, 440, 449 |
| `stall_ratio` | 0.0118, 0.0120, 0.0055 | 0.0049, 0, 0 |
| `bitrate_ratio` | 0.835, 0.892, 0.898 | 0.877, 0.917, 0.912 |

Packets were 12 to 15 ms late at p99, which is above the summary's warning. The cause of the native viewers' result with seed 1 was not looked for.

## The model against hls.js before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

hls.js 1.7.5 in Chromium 156 and the model join the same cluster over links of 20 Mbit/s and 60 ms, on 8 cores.
Each figure is the median over rounds of the mean of four viewers.

| Figure | Rounds | hls.js | Model | Ratio |
|---|---|---|---|---|
| First segment, no loss | 4 | 554 ms | 502 ms | 0.91 |
| First segment, 5% loss | 6 | 649 ms | 653 ms | 1.01 |
| Start of playback, no loss | 4 | 744 ms | 502 ms | 0.67 |
| Start of playback, 5% loss | 6 | 817 ms | 653 ms | 0.80 |
| Freeze after the edge goes silent | 1 | 0 | 0 | |

The model has no decoder, so a browser shows its first picture about 0.2 s after the benchmark's `start_ms`.
