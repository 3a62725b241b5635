# The load generator: 50 Gbit/s through the real client

## The problem

The main figure is a p99, so the generator's own delays land directly in it. It has to run the real `playout.Viewer`
behind an emulated link for each viewer, at 50 Gbit/s (5 million datagrams a second), beside the servers on one machine.
The kernel has no netem. The rate controller measures the spacing of datagrams inside a burst, tens of microseconds on
a fibre link, which no user-space timer can reproduce.

All runs are on a 32 vCPU AMD EPYC KVM guest whose other cores were busy, so differences under about 15% are noise.

## The design

- **Emulated time.** A datagram enters the egress queue at its kernel receive timestamp. The link model computes its
  arrival time, and the viewer is called with exactly that time, in order with its timers. The loop may be late without
  changing anything that the viewer measures. Only join and failover times add the real lateness.
- **Polling.** A shard reads its sockets about once a millisecond. Every datagram still has at least half a round trip to
  go, so nothing needs a wake-up, and the edge's `sendmmsg` does not pay for one.
- **The schedule is drawn first**, as a sorted list of visits, so it is open loop by construction and does not depend on
  the number of threads.

Not built: a goroutine, timer and socket for each viewer, which cannot give exact spacing, and a forwarder between TUN
devices, which costs two system calls for each packet.

## Full-size segments, step by step

`scenarios/kickoff.yaml --scale viewers=0.2` on 8 cores, about 9.5 Gbit/s in the last 10 s. One run each.

| Step | Generator cores at 9.5 Gbit/s | Joins late, p99 | Resident |
|---|---|---|---|
| First version: a pooled copy of each datagram, size classes 25% apart, Go heap | 3.3 | 53 ms, invalid | 4.0 GB |
| Buffers made resident before use, in huge pages, with one size class per rendition | 3.1 | 17 ms | not read |
| SHA-256 once per distinct segment, and one copy for each GRO message | 2.2 | 2 ms | 2.1 GB |

- **Page faults were the first problem, not CPU time.** Touching fresh memory took 0.45 s per GiB where the host had
  backed it, and 1.8 to 3.4 s per GiB where it had not: up to 7 ms for one 2.4 MB buffer, inside an event loop. Other
  threads now touch the expected demand during the warm-up.
- **Fine size classes wasted memory instead of saving it.** Segment sizes vary from 80% to 120%, for all viewers at once,
  so each of three classes grew to hold the whole audience.
- **SHA-256 was 27% of the profile.** Each thread now hashes a distinct segment once and recognizes repeats by xxHash,
  which added back 3%. The other change of that step removed `inbox.push` from the profile (7.7% to 1.2%). Its
  cost was probably the stores of the preceding copy draining, not the insertion sort that we suspected.

Then 1,000 viewers at 8 Gbit/s on 4 cores, in turn:

| Step | Generator cores | Second round |
|---|---|---|
| As above | 1.71 | collapsed, see below |
| Playing viewers run half a round trip late; a segment is hashed once, not twice | 1.49 | 2.03 |
| The same, with a loop that reads the due packets' cache lines ahead (rejected) | 1.60 | collapsed |

A viewer's output is not due at the socket until it has crossed the link, so running it that much later changes nothing
for the servers, and it handles tens of packets for each cache miss on its state. The prefetch loop only moved the wait:
Go has no prefetch instruction, and a real load blocks like the `memmove` that it was to help. In the second round the
other cores were busier, and 4 cores could no longer keep up.

What remains is 0.21 cores per Gbit/s, two thirds of it in passes over the bytes at memory speed: the kernel's copy, ours, the
assembler's, Reed-Solomon, AES-CTR and xxHash. All but our copy and xxHash belong to the real client.

## Joins waited behind other viewers' data

Every segment is due for every viewer at once, so the edges send at their full capacity, 68 Gbit/s in `kickoff.yaml`, for
part of each 2 s. The generator fell up to 250 ms behind in those peaks. The run was valid, because joins *started* on
time, but their first segments queued in the socket, and `join_over_floor_ms.p99` measured the generator.

A shard now empties its sockets and runs joining viewers first, and works off playing viewers from a list in slices of
0.5 ms. With 2,200 viewers and 24 Gbit/s peaks on 8 cores, which is deliberately too few, in turn:

| | `join_over_floor_ms.p99` | `join_ms.p50` | Segments late, p99 |
|---|---|---|---|
| One queue | 297, 331 | 103, 110 | 170, 210 ms |
| Joins first | 167, 155 | 88, 86 | 294, 259 ms |

The price is paid by playing viewers, whose feedback is later. The report shows it as `delivery_lag_ms`, and the summary
warns above 50 ms.

## Many viewers: the generator caused its own overload

With `media=0.002`, 8 edges and 6,000 joins a second on 8 cores, the audience stopped growing at 82,000 and never
recovered. Our first guess was the 60 edge processes of the first attempt, whose wake-ups did cost 3 cores, but 8 edges
collapsed as well. The cause was emulated time itself. A late shard sent a request late, yet fired the viewer's timeout on
time, so the viewer retransmitted and then probed its edge, which made the shard later still.

A viewer's timeouts now wait as long as its last datagram was late. That is zero in a valid run.

| Target 150,000 viewers | Playing at the end | Datagrams dropped | `stall_ratio` |
|---|---|---|---|
| Timeouts on emulated time | 82,000 | 43% | 0.45 |
| Timeouts wait for a late send | 149,800 | 0.3% | 0.009 |

Neither run is valid: the limit is CPU time. A playing viewer costs 2.6 kernel messages for each segment (one from the edge,
1.6 to it), and system calls are 36% of the generator. Packing several viewers' feedback into one GSO message was
considered and left out: an edge with several workers routes a whole message by its first session ID, and there is about
one datagram for each edge and millisecond to pack.

With joins ahead of the backlog, the edge's timer wheel and a quieter machine, the same kind of run gave:

| Viewers, joins per second, cores | Result | Peak cores: generator, edges |
|---|---|---|
| 120,000, 4,500, 8 | valid, segments 12 ms late at p99 | 3.5, 1.7 |
| The same with `GOGC=400` (left at the default) | valid, 7 ms; 0.5 GB more memory for 5% less CPU time | 3.7, 1.7 |
| 180,000, 6,300, 8 | valid, 54 ms | 4.2, 2.2 |
| 450,000, 11,800, 20, at a load average of 88 | invalid: joins slowed from about 190,000 viewers, 1.7% dropped at the end | 11.2, 7.5 |

So the goal of a million viewers on 32 cores is missed. The rate of the 8-core runs would give about 700,000, and the
20-core run shows that we cannot count on it. Beyond that, viewers need more machines.

## Small socket buffers

As root the generator takes a 64 MiB receive buffer. Other users get `net.core.rmem_max`, which is 208 KiB on many
kernels. With that size forced, `kickoff.yaml --scale viewers=0.05,nodes=0.5` on 2 cores:

| Sockets for each shard | Datagrams dropped | `bitrate_ratio` |
|---|---|---|
| 1 | 46% | 0.43 |
| 32 | 0.19%, invalid | 0.96 |
| 128 | 0.05% | 0.96 |

A shard now opens sockets until their buffers add up to 64 MiB, up to 128.

That change also deleted the line that creates a shard's handoff queue. No test failed; the linter's "unused constant"
showed it 13 minutes later. There is now a test.
