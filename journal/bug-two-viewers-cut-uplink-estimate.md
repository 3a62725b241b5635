# Two viewers' loss reports cut an edge's capacity (open)

- **Found by** a model that tested [the fix for one viewer](bug-one-viewer-cuts-uplink-estimate.md), which names this limit.
- **Symptom.** In the estimator, 2 of 12 viewers repeatedly report the loss of 20 intervals at once, and the estimate falls from 1 Gbit/s to 46 Mbit/s. With 12 address prefixes instead of one, it stays.
  Real processes did not show it: with 20, 50 and 85% random loss for 2 of 12 viewers, 10 s each, the capacity stayed at 1 Gbit/s.
- **Cause.** `takeUnsharedLoss` discounts only the session with the largest loss.
- **Fix.** None was attempted.
- **Test.** `TestLossReportsOfTwoViewersLeaveTheCapacity`, which is expected to fail.
