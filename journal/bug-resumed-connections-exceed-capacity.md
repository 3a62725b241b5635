# Stalled HTTPS connections that resumed together exceeded the capacity

- **Found by** a model, while it built [the budget for TCP](tcp-egress.md).
- **Symptom.** On a full edge of 20 Mbit/s with 59 viewers, the 45 on TCP lost their network for 0.4 to 1.4 s at a time. As it returned, the link carried up to 1.043, 1.010 and 1.003 times the capacity in 2 s (three runs).
  A campaign once saw 1.03 as an edge's isolation ended, which had [another cause](bug-node-traffic-exceeds-capacity.md).
- **Cause.** Other viewers got the time that stalled connections left. The kernel then sent what those held, without the pacer, at the end of a window that was already full.
- **Fix.** `viewerhttp/reserve.go` delays the pacer whenever the bytes of the last 2 s, plus those that stalled connections hold, would exceed the configured capacity. Two runs then peaked at 0.960 and 0.959, and no UDP viewer stalled.
- **Failed attempt.** Dividing the capacity among the stalled connections with `SO_MAX_PACING_RATE`. On a short path the kernel still sends about 11 kB of each at once.
- **Cost.** A full edge with stalled connections gives up at most a tenth of its time, which no viewer is granted. The limit keeps viewers that stop reading from stalling the others,
  so a burst can still exceed the capacity if it is over 12% of the window while the remaining viewers have a backlog throughout. One more atomic addition per charge.
- **Tests.** `TestFullPacerLeavesRoomForTheBytesOfStalledViewers` and `TestReserveCoversStalledBytesWithoutStallingOtherViewers`. They replace a test that limited the held bytes instead of the bytes in a window.
- **Beyond the reserve.** With 20% of a window stalled on a full edge, the window reached 1.08 times the capacity. A larger reserve would let viewers that stop reading stall the others, and only a reset takes bytes back from the kernel,
  which would disconnect viewers in a short outage. So beyond the reserve, the connections share half the capacity by `SO_MAX_PACING_RATE`, and the reserve covers only their first bursts. With the whole capacity, a simulated window reached 1.0005.
  The tests check the kernel's limits and simulate the window; no link was measured again. On a path so short that each first burst is 11 kB, those bursts can still exceed the reserve of an edge with under 200 kbit/s per viewer.
