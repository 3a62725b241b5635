# One viewer's loss reports cut an edge's capacity

- **Found by** a model that read the code. Another reproduced it in the estimator, but not with real processes.
- **Symptom.** One of 12 viewers reported the loss of 20 intervals at once, repeatedly, and the estimate fell from 1 Gbit/s to 47 Mbit/s. That needed all viewers in one address prefix; other prefixes already disputed it.
- **Cause.** Congestion counts each viewer once, but loss was a sum of bytes, which one viewer could dominate.
- **Fix.** A session's loss counts at most as much as that of all others together.
- **Cost.** One map update for each report with loss. Several sessions that act together needed [another rule](bug-two-viewers-cut-uplink-estimate.md).
- **Test.** `TestLossReportsOfOneViewerLeaveTheCapacity`.
