# Pauses of a host cut a healthy uplink's capacity (partly open)

- **Found by** a model, in a run on many machines.
- **Symptom.** Edges cut their capacity and moved viewers. Simulated pauses alone do not reproduce that, but pauses of 20 to 300 ms that also drop packets do.
- **Cause.** Two observations in a row with heavy loss count as a full uplink.
- **Fix.** [A higher threshold](bug-viewer-loss-cuts-capacity.md) and [the agreement of nearly all prefixes](bug-several-prefixes-lower-clean-viewers.md) left no cut in 28 simulated runs with 60 prefixes. The large run was not repeated.
- **Still open.** With one prefix, 2 of 28 runs had a cut (`host-pauses-cut-capacity`).
- **Test.** `TestPausesWithLossLeaveTheCapacityOfAHealthyUplink`.
