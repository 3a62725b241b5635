# One gap stopped replay while the origin had no quorum

**Found by** models that tested the origin and the record of requests independently.

**Symptom.** With one replica suspended and one restarting, the replay playlist gave 503, and a native replay stopped.

**Cause.** A replica refused every range with a gap until a quorum confirmed that no late segment had filled it.

**Fix.** A shield whose own timeline is stale asks for unconfirmed entries, and applies the revisions that were pushed to it. With a quorum nothing changes.

**Rejected or wrong.** Trusting every old gap would let one isolated replica deny a segment while the other two work.

**Cost.** While a shield reaches no quorum, a late segment that neither it nor the answering replica has heard of counts as a gap, as it already did among the newest 16 entries.

**Tests.** `TestUnconfirmedGapIsAcceptedOnlyWithoutQuorum`, `TestReplicaWithoutQuorumListsGapOnlyAsUnconfirmed`.
