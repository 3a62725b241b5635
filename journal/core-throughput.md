# What is left between an edge core and its targets

## Problem

After [message-cost](message-cost.md) and [hls-throughput](hls-throughput.md), three targets were missed: 5 times nginx with TLS for native viewers, 1.6 times for stock HLS, and 48,000 native viewers at 400 kbit/s.
All figures are from AMD EPYC guests with Linux 7.3, on shared hosts.

## Method

One core's speed has two levels, and changes between them within seconds: a loop of AES-GCM gave 2.6 or about 4.8 GB/s. We take that for the host's other hyperthread. The edge's HLS throughput followed it, from 5.4 to 8.0 Gbit/s,
so its ratio to nginx was 0.8 to 1.4 in single rounds.

To compare variants we therefore ran three or four benchmarks **at the same time, with their edges on the same core**, each with its part of the load and `edge.cpu_budget=false`. Three equal nginx processes then agreed within 0.5%.
The price is colder caches and more wake-ups than one edge has.

## Native viewers

| Share of the edge's time | 1,500 viewers at 8 Mbit/s | 22,400 at 400 kbit/s |
|---|---|---|
| Spliced messages | 57% | 56% |
| Copied messages | 7% | 6% |
| Of those two, the receiving side of the veth pair | 17% | 16% |
| Feedback, with its system calls | 16% | 19% |
| Scheduling | 13% | 15% |

The second column is from after the first step below. With no work but the kernel's sending, a core would reach 1.55 times its rate, or about 6.3 times nginx. The target needs half of all other work gone, and no function there has over 4%.
At 400 kbit/s a segment takes 2.5 messages and 58 µs, of which the kernel's sending is 36. The target allows 37 µs for everything, so it is **at the roofline** of this path.

| Step | Own effect on Gbit/s per core, two rounds | Kept |
|---|---|---|
| Splice the first 15 pages of a burst that has more than 17, and copy only the rest. Such bursts hold repair symbols, and were 4% of the messages. | +7, -0.5%. Switched at random for each batch within one run, it saved 0.8 to 4.7% of the sending time in six windows, or 1.5% of the edge. | Yes |
| Huge pages for the Go heap | -1, +2% | No |
| Profile-guided optimization, from profiles of all three transports | 0, +2% | No. We had expected 5%. It adds two CPU minutes to a first build. |
| A connected socket for each viewer, which needs no opening `sendmsg` and no route lookup | 9.4, 10.1, 9.6 µs per burst instead of 10.1, 10.8, 10.3, in a C loop with 1,500 sockets; 4% of the edge | No. It takes a descriptor per viewer, and the socket would also receive that viewer's feedback. |
| Open a message with `sendto`, and keep the segment size in the socket | 9.9, 10.5, 10.1 µs in that loop; 1% of the edge | No. The size differs between segments. |

A physical card should do better than veth. It has no receiving side, and takes `MSG_ZEROCOPY`, which was [1.4 times as fast as splice](zero-copy.md#the-methods-in-a-bare-loop) on a device that discards frames. We have no such card.

## Fewer messages, reports and wake-ups

| Step | **Simulated** effect, one seed |
|---|---|
| A report every 120 ms instead of 60 | Mobile bitrate ratio 0.979 instead of 0.985, and overhead 0.105 instead of 0.099. Three tests fail, two of them of a link that slows. |
| Bursts of 80 ms instead of 40 | 31 messages per mobile segment instead of 38, and a bitrate ratio of 0.980. Two tests fail. |
| A tick of 16 ms instead of 8 | No change on mobile or shallow links. One test fails. |

All three together, with 8 ms more credit in both pacers, ran side by side with the unchanged edge, at 750 viewers each: 22.1 and 20.5 Gbit/s per core against 21.1 and 20.9. We had expected 12%.
Applying them only to clean links would gain still less, so none was kept.

## Stock HLS

The kernel is 37% of the edge's time, AES-GCM 31%, the two copies 10%, and everything else 22%. That profile's round had 1.06 times nginx, so the kernel and the cipher alone would allow 1.56.
The earlier roofline of 1.9 came from a better round.

| Step | Own effect | Kept |
|---|---|---|
| Batches of 240 KiB instead of 256. The framing had made each batch about 500 bytes longer than four of TCP's buffers. | +8, +3% | Yes, as 252 KiB, which also fits |
| Batches of 960 KiB | +2, +3% | No |
| Huge pages for the heap | +1, +4% | No. It needs the heap's addresses. Debian's kernels do it by default. |
| Profile-guided optimization | 0, 0% | No |
| TLS 1.2, in which `crypto/tls` encrypts without its first copy | Copies fell from 10% of the profile to 3%, but the cipher rose from 31% to 37%, because it then waits for memory. | No. It shows that a record layer of our own would gain under 10%. |
| CUBIC, which needs no pacing timer | The timer's 2.7% of the profile fell to 0.5%. | No. Lossy links need BBR. |

What could reach the target is kernel TLS with `sendfile`, whose cipher uses the vector AES instructions. This kernel lacks it.

## Result

All three targets are still missed, and none of the figures has moved by more than its spread. The builds also differ by that period's other changes.

| Figure | Before | After |
|---|---|---|
| `peer`, Gbit/s per core, alternating | 24.7, 24.8, 25.6 | 24.1, 24.0, 24.6 |
| The same, times nginx with TLS | 5.2, 4.4, 4.6 | 4.2, 3.8, 3.8 |
| An earlier series, times nginx | 4.1, 4.7, 4.1 | 3.9, 4.9, 4.2 |
| `peer` side by side, with 750 viewers each, Gbit/s per core | 22.9, 23.3 | 22.8, 23.1 |
| `density` on an idle machine, viewers, alternating | 35,300, 31,300, 33,500 | 37,900, 35,400, 35,200 |
| HLS, times nginx, medians of 3 and 5 rounds | 1.23 | 1.22 |

The ratio of 5.2 is a slow round of nginx, which varied from 4.8 to 6.5. `density` gains about what the edge's higher target utilization explains.

The benchmark had charged the edge with the steering nodes' CPU time, because it took the figure from the report. We noticed when `density` claimed 1.4 busy cores on one. It now reads the edge's own time.
The earlier series and the 58 µs above still include steering, and so do the figures of [browser-transport](browser-transport.md). Without refusals the difference is a few percent.

## The invalid runs of one edge

`one-edge.yaml --scale viewers=0.17` on 8 cores has about the viewers per core of 1,500 on 32. In two runs the generator took five times the edge's CPU time, and the machine peaked at 84%.
The traced edge was never saturated, and dropped and refused nothing. Both runs were valid and had no violation. That points at the generator, but we did not reproduce the drops.

## Parts that were not measured again

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

Without segmentation offload, the edge sent 3.4 Gbit/s per core, and nginx 2.6 with TLS and 5.9 without. Four cores sent 48 Gbit/s, which at equal utilization is 3.4 times one core.
Each of 21,000 viewers took 2,900 bytes of heap and 3,600 resident.
