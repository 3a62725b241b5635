# The first cut of a nearly idle edge had no effect

- **Found by** a model that checked a record of viewers' sessions independently.
- **Symptom.** When the uplink of a 1 Gbit/s edge fell to 8 Mbit/s, the edge cut to 96 Mbit/s, and only 1.4 to 3 s later to the real rate. Viewers waited for over 5 s.
- **Cause.** A cut was bounded by a tenth of the capacity, even if the edge sent far less.
- **Fix.** It is bounded by 2% of the rate sent. A tenth was tried first, and in a simulation still cut only to 21 Mbit/s, because bursts and repair reach 200. Abandoning transfers sooner shortened the simulated waits by at most 0.6 s more for 12 or 15 viewers, and was left out.
- **Cost.** More viewers leave the narrowed edge for another. In five runs viewers still waited for 5.0 to 5.5 s, and lost no segment.
- **Test.** `TestFirstCutOfANearlyIdleEdgeReachesTheDeliveredRate`.
