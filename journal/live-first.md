# Live uploads pass a backlog

## Problem

400 small channels of eight publishers used half of each replica's core, and were cut off for 25 s. Afterwards each uploaded up to 16 entries at once.
The log commits in order, so a live upload of another publisher waited for thousands of files. Probes were late, uploads were repeated at other replicas, and refused handshakes failed more probes.

## Decision

The queue that matters is the log, which cannot be reordered. So the excess waits in front of it.

- A publisher sends four backlog uploads at a time, the least delayed first. Live uploads never wait there, and keep half of the buffers.
- A replica admits live and backlog uploads through two semaphores, weighted by files and bytes. The publisher with the least work goes first.
- Probes have their own connection, which passes [the operator's gate](overload-shares.md).

A turn must not last while an upload waits for something else. A file that is sent faster than real time is held by the origin for seconds, and four such channels would block all others.
So the replica sends status 103 before a hold, which ends the publisher's turn. A publisher with a narrow uplink loses its turn at the replica after 1 s.

Each row is one run with real processes, one core for each replica, on 6 reserved cores of a busy AMD EPYC machine. The channels produce 200 segments/s.

| Version | Saves/s in each 6 s after the outage | Longest wait of the live channel's viewers | Lost segments |
|---|---|---|---|
| Before | 105, 106, 356, 468, 308, 225, 272 | 5.0 s | 1 |
| The queues and the probes' connection | 234, 412, 407, 443, 335, 203, 200 | 3.0 s; native 2.6 s | 0 |
| With the new gates, on a busier machine | 286, 351, 387, 396, 337, 268, 210 | 3.0 s; native 2.4 s | 0 |

Without a backlog, the same origin saves at most about 350/s. We did not measure the publisher's and the replica's queue separately.

## What did not help

- A third fetch queue, for files that a reader waits for. We could not write a simulation that failed without it, and the semaphores now bound the urgent queue.
- We expected the replicas' 1,000 new connections per second to end with the repeated uploads. They continue while the backlog drains, and their cause is not traced.
