# The uplink estimate rises while the uplink stays congested

**Found by** a model that tested the edge's fixes independently.

**Symptom.** One edge has 16 viewers in one prefix, three of them with 25% loss, behind an uplink of 14 Mbit/s. After a correct cut to about 12 Mbit/s, the estimate climbs to 1 Gbit/s in 11 s.
Viewers without loss then got no segment for the 16 to 19 s observed. Waits exceeded 10 s in 13 of 39 runs, equally before and after the rule that ignores a minority's heavy loss.

**Probable cause,** from reading. `recordSample` erases the signal of a viewer whose link has slowed to under a tenth of all grants, and `CapacityEstimator.Update` raises the estimate without a signal.

**Partly open.** The estimate [now stays near the uplink](uplink-states.md), but viewers still wait over 5 s after the first cut.

**Test.** `uplink_estimate_rises_during_congestion`.

What was left open here is traced in [bottlenecks](bottlenecks.md), and its test must now pass.
