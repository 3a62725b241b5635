# Fetching from a distant origin

## Problem

In [the first run of one region](one-region.md), a segment was ready 0.7 s after its save, and 22% after over 1 s. We blamed TCP from the origin, 100 ms away with 0.5% loss, without a trace.

## Method and floor

`BenchmarkDistantOrigin` in `internal/bench/baseline/shieldfill` runs real shields and edge relays with the kernel's TCP (Linux 7.3, default sysctls) over an emulated link: 1 Gbit/s, a queue of 20 ms,
an MTU of 1,500 bytes and random loss in both directions. Unlike `spillway_relay_segment_ready_seconds`, its times include the entry's half round trip. It shared 6 virtual CPUs with other work.
A run has 75 to 200 samples per link, so its p99 is one of the two slowest. All times are in ms.

The entry and one request take 1.5 round trips. BBR spreads a response over about one more, and a loss adds another. A 2 MB segment has 1,400 packets, so at 0.5% it nearly always has a loss.

## Trace

`ss -ti` on the origin showed two causes. The receive window was not one: it limited a connection for at most 1.4% of its sending time.

- **Connections were swapped between renditions.** A shield fetches 0.25 MB and 2 MB at the same instant, on whichever two connections are idle. At 200 ms one had a BBR estimate of 80 Mbit/s and the other
  of 17, which three large segments in a row raised only to 21.
- **Hedges found cold connections.** A first fetch takes 10 to 15 round trips, so a hedge at 900 ms cannot win. At 200 ms and 0.5% the origin sent 1.33 times the saved bytes, and with CUBIC up to 2 times.

## Options with BBR

Mean / p99 at 100 ms. Each pair is one run of one option alone.

| Option | 0.5% loss | 2% loss | 0.5%, 200 Mbit/s, queue of 10 ms | Verdict |
|---|---|---|---|---|
| None | 367 / 1,294; 333 / 833 | 487 / 1,332; 436 / 1,443 | 388 / 1,050; 398 / 1,216 | |
| Connections per segment length | 331 / 630; 347 / 713; 342 / 738 | 376 / 714; 431 / 877; 422 / 1,366 | 381 / 688 | **Chosen** for its tail. The lowest rendition loses 90 ms, because it never gets a fast connection. |
| Ranges of 256 KiB | 339 / 748 | 482 / 2,214 | | Each range has its own last packet and request, whose loss costs a timeout. |
| Ranges of 128 KiB | 371 / 946 | 463 / 1,055 | | |
| Ranges of 64 KiB | 421 / 2,251 | 556 / 1,974 | | The benchmark's `-ranges` keeps this design. |
| Restart BBR for each response | 288 / 1,168; 298 / 1,084 | 378 / 1,386; 423 / 1,395 | 543 / 1,291; 529 / 1,234 | It sends the old window at 2.9 times its rate, and overflows a narrow link. `-restart-bbr` keeps it. |
| Postpone hedges after a lost one | 348 / 1,426 | 426 / 1,486 | 389 / 1,142 | **Chosen** for the origin's load, below. It gains no time. |
| That, and a restart paced to one segment per round trip | 368 / 1,347 | 458 / 1,768 | 414 / 1,013 | The cap removes the gain with the harm. |

The pools are keyed by nominal bitrate and not by length, so that an unusually large segment does not meet a cold connection.

Duplicating a range after 2.3 round trips gave no valid figure: five runs at once saturated the CPUs, and the three with duplicates collapsed while the other two did not. We did not pursue it.
Forwarding through the shield before the digest is checked was not built. It could hide only the second hop, and [its costs](shield-fetch.md) remain.

## Options with CUBIC

CUBIC's window shrinks at every loss, so one connection cannot carry 8 Mbit/s at all. Mean / p99 at 100 ms:

| Option | No loss | 0.5% loss |
|---|---|---|
| None | 549 / 887 | 2,124 / 6,000, and 6 of 75 fetches failed |
| Ranges of 128 KiB | 476 / 772 | 909 / 1,500 |
| Ranges of 64 KiB | 395 / 951 | 582 / 1,502 |
| Ranges of 32 KiB | 313 / 498 | 460 / 1,046 |

No range length suits both algorithms, so a replica without BBR says so in its health check, and only then do shields use ranges. A cancelled fetch leaves its ranges running, because
48 closed connections would be [a handshake storm](hedging.md). The last range reads the whole file, so the replica still finds a damaged copy, and it alone counts as a fetch.
