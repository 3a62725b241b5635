# Stalled HTTPS connections that resume together exceed the capacity (open)

- **Found by** a model, while it built [the budget for TCP](tcp-egress.md).
- **Symptom.** 16 stalled connections of an edge of 20 Mbit/s held 340 kB, which left within 6 ms. The capacity allows 125 kB in 50 ms.
- **Cause.** The kernel sends what it holds without the edge's pacer.
- **Attempt.** Each reconciliation divided the capacity among the stalled connections with `SO_MAX_PACING_RATE`. On loopback each still sent about 11 kB at once. The limit held in three runs with `net.ipv4.tcp_tso_rtt_log` at 0, so the kernel's larger batches on short paths are the cause. With small receive windows it held in 18 of 20 runs.
  The change was not kept, because no run of real processes could confirm it: pausing 30 of 45 viewers together gave at most 0.97 of the capacity in any 2 s, with and without it.
- **Test.** `TestStalledViewersTogetherHoldNoMoreThanOneReconciliation`, which is expected to fail.
