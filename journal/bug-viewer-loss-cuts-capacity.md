# Loss on the viewers' own links cut the edge's capacity

- **Found by** a model, in the edge's simulation.
- **Symptom.** When all viewers suddenly lost 25% of their packets, a healthy uplink of 100 Mbit/s was cut to about 65. At 30% the cuts repeated, down to 4.
- **Cause.** Unexplained loss of 20% counted as a full uplink, although repair covers 30% of random loss and its estimate takes seconds to follow.
- **Fix.** Before a cut, loss alone must exceed 35%. At most 8% of a viewer's loss counts as explained, because that estimate also absorbs a lasting overflow: it had let a capacity grow to 1.8 times a link's rate.
- **Cost.** An uplink that drops whole bursts without any queue is found only at 35% loss.
- **Test.** `TestLossOnTheViewersLinksLeavesTheCapacity`.
