# Sending a burst without a copy

## Problem

An edge core sent 17.7 Gbit/s, and 37% of its time went to copying bursts into fresh pages ([edge-send-path](edge-send-path.md)). Each symbol had a
header of its own viewer, so a burst was 108 slices, and a packet can refer to only 17. [identical-symbols](identical-symbols.md) removes that header. This entry is about the
system calls. All figures are from a 32-vCPU EPYC guest with Linux 7.3, and none is from a physical card.

## The methods in a bare loop

A C loop on one core sent bursts of 1,175-byte datagrams from 8 MiB over loopback, to three receivers on other cores that read every millisecond.
CPU microseconds per burst, in two rounds:

| Method | 52 symbols | 24 | 8 |
|---|---|---|---|
| Header and symbol gathered, as before | 23.6, 21.8 | 15.4, 14.6 | 9.7, 9.5 |
| One contiguous buffer | 16.6, 16.5 | 11.8, 11.4 | 7.9, 8.1 |
| `sendfile` from a `memfd` | 13.6, 13.0 | 10.5, 10.6 | 9.1, 8.8 |
| The same with huge pages | 10.2, 10.2 | 9.2, 9.2 | 8.4, 8.2 |
| `vmsplice` and `splice` for each burst | 11.1, 10.6 | 9.6, 9.4 | 8.7, 9.1 |
| One `vmsplice` for 8 bursts | 10.2, 10.3 | 9.0, 9.3 | 8.3, 7.7 |
| The same with huge pages | **9.4, 9.2** | 8.2, 8.8 | 8.0, 7.6 |
| `MSG_ZEROCOPY` (one round, on a busier machine) | 31.7 | 24.3 | 16.0 |

We had expected to use `sendfile`. `vmsplice` won because walking the page table is cheaper than a page cache lookup. It also takes several runs of symbols in one call, and
anonymous memory gets huge pages without a system setting. Below about 12 kB nothing beats the copy. We did not try `io_uring`: its zero-copy send has the same fallback as `MSG_ZEROCOPY`.

`go test ./internal/transport/udp -bench 'Send$'` repeats the comparison with the production sender. Its path `device` discards each frame unread, as a card would
free it. Gbit/s at 54 symbols, three runs on 4 cores:

| Method | Loopback | Device |
|---|---|---|
| Gather | 27.8, 27.1, 23.6 | 28.6, 31.6, 28.4 |
| Copy | 44.8, 44.1, 40.9 | 33.2, 33.2, 53.6 |
| Splice | **53.7, 54.0, 53.0** | 49.8, 50.9, 52.7 |
| `MSG_ZEROCOPY` | 26.8, 26.3, 23.8 | **71.8, 70.3, 76.1** |

The winner depends on the device, and the kernel says which case applies: a completion is flagged if it copied. So the sender starts with `MSG_ZEROCOPY`, and
splices if more than a tenth of 32 completions have that flag.

## What had to be right

- The kernel reads the pages after the call returns. On the Go heap, a collected segment's memory could be reused for a key and then sent. Segments therefore
  have mappings of their own, which are unmapped and never overwritten.
- A spliced message is three system calls on a corked socket. After a failure the cork must be removed, or the next viewer's burst goes to this one's address.
  Our first version also emptied the whole pipe, which would have cost up to 1 MiB of reading for each dropped burst. It now discards one message.
- `IP_RECVERR`, which reveals drops in the queueing discipline, also makes any viewer's ICMP error the result of the next send or receive. That call is repeated once.

## Linux 6.1

On Debian's 6.1 kernel, an IPv6 or dual-stack socket sent 56 datagrams for a burst of 55. Before 6.5, `splice` passes each page to the socket by itself. Our reading is that IPv6 ended the message after the first page,
the next page failed, and the sender then copied the whole burst. We had expected IPv4 to be fine, but `TestSpliceSendsThePagesThemselves` failed too: that kernel copies the pages. So there is nothing to gain there, and the sender
never splices before 6.5. Always closing the message with a separate call might have made it correct, at one more system call on every kernel. The package's tests pass on 6.1.0-61 in QEMU, from an initramfs with the test binary, `ip`, `tc` and `veth.ko`.

## Roofline and distance

A message costs 7.5 µs whatever its length, and 2 µs more at the 64 kB that IPv4 allows. That is a roofline of **53 Gbit/s per core**.

| Edge | Gbit/s per core | µs per 64 kB | Of the roofline |
|---|---|---|---|
| Egress benchmark, 1,500 viewers | 23.3 to 24.8 | 21 | 45% |
| `kickoff.yaml`, `steady`, 400 viewers on each edge | 15.3, against 10.0 before in the same series | 34 | 29% |

| Share of the edge's time | Egress benchmark | `kickoff.yaml` |
|---|---|---|
| Spliced bursts, with the receiver's softirq | 61% | 46% |
| Copied messages: control, short bursts, and bursts of more than 17 pages | 7% | 7% |
| Feedback | 15% | 16% |
| Scheduling and repair symbols | 12% | 14% |
| Sleeping and waking | 2% | 9% |
| Fetching and encoding | about 2% | 5% |

**We expected the loop's factor of 2.3 and got 1.3 at first** (12.6 and 14.2 against 10.5 in `kickoff.yaml`, as in the profile above). On one half-idle edge, three clusters running at once on 8 cores gave 10.5 Gbit/s per core before, 10.8 with
identical symbols that are copied, and 12.4 with `splice`. So identical symbols alone gain 3% there, because the edge now also does the viewer's measuring, and `splice` gains 15%.
The profile is flat: no function has more than 6%. A spliced burst takes 10 µs in the loop, 13 in the benchmark and 17 in `kickoff.yaml`, where the edge runs
for 2 ms in every 8 on a core whose caches the generator has emptied. What is left is per message, so the next gain must come from fewer messages or warmer cores.

Without segmentation offload the cost is per datagram, and two thirds of it is the receiving side of the veth pair. Larger datagrams should gain a fifth there. We did not build them,
because each segment would need a second encoding.

## Small steps

| Step | Own effect |
|---|---|
| Keep long bursts after an overflow that the rate caused | Simulated fiber viewers took 42 messages per segment where 31 suffice. Those near 60 Mbit/s had overflowed once at their network's rate, and their short bursts also held the whole worker on the 2 ms tick. Now 34. `kickoff.yaml` then gave 15.3, in one run. Measuring the queue by the link's rate instead of the flow's starved a viewer beside BBR; exempting only the first overflow left 38. |
| Remove the socket from `epoll` between waits | The wake-up callbacks were 1.6% of a profile. The gain is below our noise. |
| Set `DF`, so that the kernel need not draw an IP ID | It is 1.5 to 2.6%. [Done later](message-cost.md#other-steps), with fragments for paths whose MTU is under 1,228 bytes. |

## Four cores

Four workers at 47 Gbit/s sent 17.7 Gbit/s per core, against 23.7 for one: a factor of 3.0. We had suspected the shared pacer, the ledger's mutex and the reference counts of shared
pages. The profile clears the first two, at under 1% together. The per-page work (taking, appending and releasing references) is 11% of a worker's time. Code that shares nothing
between workers, such as the handling of feedback, slowed as much as the kernel did, or more. In that run the generator kept about 14 of the guest's vCPUs busy, and the guest waited 18 s for
its host. So the likely cause is caches and hyperthreads shared with the generator. A later run in which the guest waited 4 s gave 20.6 against 24.2, or 3.4. A run with the viewers on another machine would settle it; we have none.
