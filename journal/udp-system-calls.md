# How datagrams reach the kernel

## Problem

An edge should send 30 Gbit/s per core. One `sendto` of 1,200 bytes costs about 4 µs on loopback, which is 2.4 Gbit/s, so
nearly all of the budget is the kernel's. Three choices in `internal/transport/udp` were open: whether the kernel gathers each
viewer's headers and the shared symbols or we copy them together first, whether system calls tell the Go scheduler, and
whether the socket is registered with Go's poller.

All figures are from one core of a 32 vCPU AMD EPYC KVM guest, Linux 7.3, Go 1.26, loopback, while other cores were busy.

## Gather or copy, raw or scheduled

`go test ./internal/transport/udp -run '^$' -bench Send -cpu 1 -benchtime 150ms`, 15 alternating runs. Each message is a run of
1,152-byte symbols from a shared 5 MiB buffer, each behind its own 20-byte header, to one of 256 sockets.
Payload Gbit/s, median (min to max):

| Symbols per message | Gather, raw call | Copy, raw call | Gather, scheduled call |
|---|---|---|---|
| 1 | 2.0 (1.7 to 2.4) | 2.0 (1.7 to 2.5) | 2.0 (1.7 to 2.5) |
| 8 | 13.9 (12.5 to 17.0) | 14.5 (11.2 to 17.4) | 14.3 (11.4 to 16.6) |
| 16 | 24.9 (16.4 to 31.3) | 23.0 (15.3 to 30.6) | 20.3 (15.4 to 30.1) |
| 52 | 48.6 (36.0 to 61.1) | 50.1 (36.6 to 64.2) | 44.4 (26.6 to 60.4) |

- **Symbols per message is the only large effect.** A message costs about 4.5 µs plus 0.1 µs per symbol, so 30 Gbit/s needs
  more than 20 symbols in each, before any of the edge's own work.
- **Wrong guess: gathering would win, because it saves a copy.** It is a tie. The extra copy stays in the CPU's cache, and
  104 iovecs cost the kernel about as much. A first series of 5 runs of 400 ms was a tie too (59.9 against 52.0 at 52
  symbols, 27.7 against 30.9 at 16). We gather, because it leaves 60 KB per message out of the cache that the sessions need.
  That benefit is not measured here. `Sender.Reserve` still allows copying, and the benchmark keeps both.
- **Raw calls are 0% to 23% faster at the median, within the spread.** The socket never blocks, so they are safe. Their cost is
  that a garbage collection pause waits for the batch in progress, at most 64 messages or about 0.6 ms.

## Keeping the socket out of Go's poller

Go registers every `net.UDPConn` with its epoll instance. A worker that sleeps and polls once per tick has no use for that,
but an idle thread in `epoll_wait` is still woken by arrivals. On loopback the sender pays for the wake-up.

`go test ./internal/transport/udp -run '^$' -bench Arrival -cpu 2 -benchtime 500ms`, 5 runs, µs per 100-byte datagram sent:

| Receiver that polls every millisecond | Median (min to max) |
|---|---|
| `net.UDPConn` | 5.5 (4.8 to 5.7) |
| `udp.Socket` | 4.9 (4.3 to 5.1) |

The gain is 11% for the sender, less than expected. The receiver's own saved wake-ups come on top, and were not measured.

The owner still has to wait sometimes. Options:

| Option | Verdict |
|---|---|
| Block in `ppoll` on the socket and an eventfd | Not built. It holds a thread per socket, and with `GOMAXPROCS=1` every other goroutine waits until the runtime's monitor takes the processor back. |
| A private epoll instance in Go's poller, with the socket armed one-shot only during `Wait` | **Chosen.** No thread is held, deadlines are Go timers, and `Interrupt` is a deadline in the past. It costs three or four cheap system calls per wait. |

## Routing within a socket group

`SO_REUSEPORT` hashes the source address by default, which would send a session to another worker after a NAT rebinding,
and all viewers behind one load generator socket to the same worker. A six-instruction classic BPF program routes by session
ID instead. The kernel runs it once per GSO or GRO message, not per datagram, so a message to a group must not mix sessions.
The first socket binds without `SO_REUSEPORT`: otherwise a second edge on the same port would join the group silently.
