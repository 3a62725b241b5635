# The campaign rejected a move away from a full edge

- **Found by** CI: the short campaign reported a viewer that "was rebalanced without a gain".
- **Symptom.** None of 24 further runs showed it. With edges of 16 instead of 20 Mbit/s, 3 of 16 runs did.
- **Cause.** The check was wrong. It called an edge full only if it sent 90% of its capacity. But an edge lowers renditions to stay at 88%, whatever the demand,
  so a full edge passed only by a burst. In four of the five rejected moves, the highest renditions of the source's viewers added up to between 97% and 114% of its capacity, and in one to 81%.
- **Wrong guess.** Steering took the source for degraded because of its lossy viewers. No offer in those runs said so.
- **Fix.** The check also computes the demand from the record: the highest renditions of the viewers that were on the source. An edge that sends 81% without such a demand still gives no reason.
- **Not done.** Requiring that the moved viewer had a lower rendition. A third of them had got the highest one for the segment during which they moved, because others had left.
- **Test.** `TestRebalancingNeedsAReasonAndHasNoCost`.
