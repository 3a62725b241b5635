# The first cut of a nearly idle edge had no effect

- **Found by** a model that checked a record of viewers' sessions independently.
- **Symptom.** When the uplink of a 1 Gbit/s edge fell to 8 Mbit/s, the edge cut to 96 Mbit/s, and only 1.4 to 3 s later to the real rate. Viewers waited for over 5 s.
- **Cause.** A cut was bounded by a tenth of the capacity, even if the edge sent far less.
- **Fix.** It is bounded by a tenth of the rate sent.
- **Cost.** None measured.
- **Test.** `TestFirstCutOfANearlyIdleEdgeReachesTheDeliveredRate`.
