# Two viewers' loss reports cut an edge's capacity

- **Found by** a model that tested [the fix for one viewer](bug-one-viewer-cuts-uplink-estimate.md), which names this limit.
- **Symptom.** In the estimator, 2 of 12 viewers repeatedly report the loss of 20 intervals at once, and the estimate falls from 1 Gbit/s to 46 Mbit/s. With 12 address prefixes instead of one, it stays.
  Real processes did not show it: with 20, 50 and 85% random loss for 2 of 12 viewers, 10 s each, the capacity stayed at 1 Gbit/s.
- **Cause.** Loss was a sum of bytes, of which `takeUnsharedLoss` discounted only the session with the largest loss.
- **Fix.** Heavy loss does not count while at most a quarter of the observed viewers have it, and at most a quarter report an overflow or a queue. A first cut needs 8 observed viewers, so two can never start one.
- **Cost.** None was measured: the simulations of narrowed uplinks pass unchanged. Over a quarter of the viewers, in an edge's only address prefix, still count, because a full uplink looks the same.
- **Test.** `TestLossReportsOfFewViewersLeaveTheCapacity`.
