# Pauses of a host cut a healthy uplink's capacity

- **Found by** a model, in a run on many machines.
- **Symptom.** Edges cut their capacity and moved viewers. Simulated pauses alone do not reproduce that, but pauses of 20 to 300 ms that also drop packets do.
- **Cause.** Two observations in a row with heavy loss count as a full uplink.
- **Fix.** [A higher threshold](bug-viewer-loss-cuts-capacity.md) and [the agreement of nearly all prefixes](bug-several-prefixes-lower-clean-viewers.md) left no cut in 28 simulated runs with 60 prefixes. The large run was not repeated.
- **One prefix** still had a cut in 7 of 100 runs. The five that we traced showed loss without any queue. On an edge with few prefixes, such loss must now last four observations, and 0 of the same 100 runs have a cut. Longer pauses were not tried.
- **Cost.** Such an edge finds an uplink that drops without any sign of congestion 0.4 s later.
- **Test.** `TestPausesWithLossLeaveTheCapacityOfAHealthyUplink`.
