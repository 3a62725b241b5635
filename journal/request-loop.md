# An edge's requests without net/http's server

## Problem

A real HLS request took 238 µs in an edge. About 85 of them went to reading, parsing, two routers, the gate, the scheduler, the header and their garbage.
Each connection kept a goroutine with a grown stack and three buffers. Every request passed one mutex and one round of the poller in `overload.Gate.Wait`, so an edge
with 2,400 requests waiting used 5.5 of 8 cores. The [checkpoints](connection-checkpoints.md) had rejected an own loop, whose prototype gained 5 to 13%. That one sent
segments of full size, and had no gate, sessions or cold caches.

## Design

| Part | What it does |
|---|---|
| `overload.Dispatcher` | Idle sockets wait in an edge-triggered epoll set for each processor, for which the runtime's poller waits. A stack of pooled goroutines takes turns from a ranked queue. |
| `http1` | Parses a strict subset of HTTP/1.1 into an `http.Request`, and frames a response as net/http does. It has no I/O. |
| `httpsconn.Loop` | Joins the two with the TLS records and checkpoints. It is the listener of an `http.Server`, which gets a connection with its unread input at the first other request. |

Handlers stay `http.Handler`. The memory of a request belongs to the pool and not to the connection, so it is warm.

- **Handlers block**, for pacers, held reloads and slow viewers, and nothing announces that. So a worker that leaves a queue behind first wakes one spare. That runs only if the worker blocks or a processor is idle.
- **Rounds replace the gate.** After 250 µs of turns with a queue, a shard yields through the poller. One request took that long before, so UDP workers and handshakes keep their part. An edge that keeps up never yields.
- **Priorities are lazy.** A request is ranked only if it has waited for 10 ms, or arrives behind a backlog of 200 ms. An overtaken one is parsed again at its turn.
- **The context looks at the socket only when asked.** An event during a turn sets a flag, and starts a read only if somebody has called `Done`.
- **One timer for each connection** has its idle, header and write deadlines. It is not moved when a deadline becomes later.
- **One checkpoint for each request.** The request stays peeked in the socket until its response's barrier. A request that crashes its handler is then in no checkpoint, so a continued connection saves after each read until its next response. Such a request can end five processes before its connection is reset, instead of four.

`beginOutputs` is still the only way to the sender. What is new for the record numbers is that the collected plaintext is pooled. A buffer returns only in `sendRecords`, once the sender is done
and the checkpoint's outputs are cleared, and never after an error.

## Gains

A guest with 32 shared cores at a load of 20 to 45, of which these runs had six. The versions alternated, and the rows are the runs in order.
`test/cases/testdata/limits` has both scripts. The figures of a real request are for 1,500 modelled players, an edge on two cores, and two more edges that hold its copies.

| The loop alone | Before (0699a813) | With it (ba5d4646) |
|---|---|---|
| Real request, µs in the edge | 151, 166, 136 | 103, 117, 116 |
| The same in all processes | 199, 219, 177 | 145, 165, 164 |
| KiB for each viewer in the edge | 165, 163, 159 | 64, 64, 65 |
| The same in all processes | 250, 247, 242 | 125, 127, 126 |
| Playlists a second on one core | 12,520, 12,405, 12,066 | 30,350, 26,668, 24,775 |
| Times nginx in the same run | 0.25, 0.28, 0.18 | 0.57, 0.55, 0.60 |

With a handler that spins for 60 µs, and 1,200 connections of wrk on one more core, the loop used 4.5, 4.9 and 4.8 of five cores for 31,600, 39,100 and 44,200 requests a second.
net/http behind the gate used 2.0, 1.9 and 1.8 for 7,800, 8,700 and 9,600. Eight cores were not measured here. `BenchmarkIdleConnection` has 5.4 kB, with the client's socket and without checkpoints.

Smaller steps are below the spread of the runs, so each is the time of its functions in one profile before and one after.

| Change | Before | After |
|---|---|---|
| The checkpoint after each read | 2.0 µs | 0 |
| Write deadlines in the connection's timer | 2.0 µs | 0.3 µs, and the handler's call |
| Unsorted fields in a response | 2.8 µs | 1.4 to 1.9 µs |
| One validation of a field's name | 4.2 µs of parsing | 3.7 µs, on one core instead of two; no clear gain |
| A handshake's stack grows once | 3.4% of a new connection | 0.6% |

## Not built

| Option | Reason |
|---|---|
| `http.ReadRequest` | Parsing took 10.7 µs in net/http, and takes 4 in the subset. |
| A parsed header cached for each connection | It would be cold, and add about 1 kB to each. We estimated a gain of 1.5 µs. |
| A small goroutine for each idle connection | It needs no second epoll set, but 2 to 4 KiB of stack, which every collection scans. |
| The polling goroutine serves the request itself | It would save the wake-up of a second thread. But a handler that blocks needs another poller, and every way to prepare one wakes that thread too. |
| Returning a connection from net/http | We know of no player that mixes the two kinds of request. |
| Removing the write modes of `httpsconn` | The node port, steering and HTTP/1.0 still write through net/http, the last with checkpoints. |

## What the tests found

`FuzzAcceptedRequestEqualsThatOfNetHTTP` found no difference in 1.5 million inputs. `TestResponseEqualsThatOfNetHTTP` runs random handlers on both writers, and `TestNoCrashOrReplaySealsARecordTwice`
now runs with and without the loop, which passes connections to net/http in between. We had these wrong:

| Mistake | Found by |
|---|---|
| net/http stays idle until four bytes have arrived, so an empty line after a GET gets no status 400. | The comparison of raw streams |
| Its background read also empties the socket. Without it, a request behind `Connection: close` reset the connection, and cut the last response. | The same |
| A shard whose last turn blocked kept reporting a backlog, which the estimator counts as saturation. | Reading |
| A pooled buffer that had held a long playlist could hold the header of each slow segment. | Reading |
| The check for a departure read the input's length without its mutex. | Concurrent clients under the race detector |
| A socket that is reset while it passes between processes has no peer address, which would have crashed the accepting goroutine. | 4,000 seeds of the crash test |
| We counted unread bytes as a suspect request. One that had arrived between two processes then survived only two further crashes. | 8 resets in 16,000 seeds of the crash test |
| Requests at the head of the queue [starved the others](bug-health-checks-starve-viewers.md). | An independent model |

## What stands in the way

The budget for this path was 15 µs. It takes about 30 on two cores that are 16% busy, and about 22 on one.

| µs for each request, one profile each | Two cores | One core |
|---|---|---|
| The runtime's scheduler and poller | 12.5 | 6.5 |
| The dispatcher | 4.7 | 3.0 |
| Read and decryption | 4.6 | 4.3 |
| Parsing | 4.4 | 3.7 |
| The response's header | 2.2 | about 2 |
| Context, timer and pools | 2.2 | 2.3 |

The first two rows are mostly sleeping and waking. In the closed loop, they fall to about 1.5 µs together. The runtime's poller wakes for every packet of a `net.TCPConn`, so batching them needs sockets outside package `net`.

**A new connection** costs as much as eight real requests: one core completes 1,310 to 1,380 a second with a request and a close, and nginx 1,710 to 1,740. `crypto/tls` takes 53% of that,
X25519 alone 23%, and collections 8%. The listeners take 8%. So the gates' shares, and not this path, limit how fast a busy edge takes viewers.

**A collection** now has twice the viewers to scan on one core. With 3,000 viewers and half a core, one stops most requests for 0.5 s, which can still begin a [collapse](bug-edge-collapses-at-cpu-limit.md#what-remains).
The shortage of that entry passed in two of three runs at 3,000 viewers (38 to 55% of the core before it), and failed in the one run of 182b8b98 at 2,035. A fourth run was void, because its audience lacked CPU time. The pause passed in two of three.
