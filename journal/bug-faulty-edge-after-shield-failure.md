# After a shield died, viewers stayed on an edge that could not fetch

- **Found by** a model that tested delivery independently.
- **Symptom.** They waited for 15 s beside two healthy edges. In a region with two shields they waited for the whole fault.
- **Cause.** Steering ignored slow fetches for 15 s after any shield changed. An edge also needed two slow shields to call its fetches slow, and a dead one never counted.
- **Fix.** An edge reports a stalled fetch: one that has taken 1.3 s while every shield of its region is slow or has failed. Steering acts on that whatever the shields did, if few other edges are slow. One of those shields must still send heartbeats: without that condition, a pause of all of a region's shields once made a healthy edge leave in `shield-failures.yaml`.
- **Cost.** A new optional field in load reports.
- **Test.** `TestStalledFetchFromTheLastShieldIsDetected`, `TestEdgeWithSlowFetchesLosesItsViewersOnlyIfFewAreSlow`.
