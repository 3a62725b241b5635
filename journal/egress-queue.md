# An edge's egress queue, shared by threads that run at different times

## The problem

Each edge has a 50 ms drop-tail queue in front of its capacity. It is emulated in the load generator, so that edges use
plain sockets and their CPU time is their own. But one edge's packets reach many generator threads, each some
milliseconds behind real time by a different amount, so the queue sees send times out of order.

## Options

The test offers 0.3 Gbit/s to a 1 Gbit/s queue through two callers, one 80 ms behind the other. A correct queue drops
nothing and adds microseconds.

| Model | Dropped | Longest delay |
|---|---|---|
| One busy-until time (not run) | all of the late caller's packets: the other has moved the clock more than 50 ms ahead | |
| One busy-until time for each 262 µs slot | 18% | 51 ms |
| The same, and each slot remembers its idle time (chosen) | 0% | under 1 ms |

We expected the second model to be enough: out-of-order packets could only be wrong by one slot. But the leading caller
leaves each slot's cursor near its end, however little it sent, so the late caller found almost no room in any slot and
built a queue of its own. The test caught it before any benchmark did. In a benchmark it would have looked like an edge that
loses capacity under load, and the edge's capacity estimator would have believed it.

Other designs were rejected without building them:

- A share of the capacity for each thread. Bursts of different threads would not delay each other, and a thread's
  share of one edge's viewers varies widely.
- A queue in the edge process. It adds a copy and a timer to the process whose CPU time is being measured.
- One thread that orders all packets first. It would have to wait for the slowest, and carry 50 Gbit/s alone.

For ordered input, a property test shows that the chosen model gives exactly the departures of a single clock. At twice
the capacity it accepts the capacity plus one queue, within 1%. Across machines there is no shared memory, so each generator takes
its share of the capacity, or the viewer moves to its edge's machine.
