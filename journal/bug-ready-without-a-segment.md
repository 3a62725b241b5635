# A replica was ready without a saved segment

**Found by** `TestRandomFaults`, seed 19480.

**Symptom.** A file was corrupted beside a suspended replica. The third was wiped and became ready without it, so the last copy was wiped too.

**Cause.** The suspended replica's silence was recorded as "not found".

**Fix.** Such a file stays required. The replica votes and serves, but is not ready until the peer answers, the entry expires, or an operator accepts the loss. The replica with the corrupt file is not ready either.

**A false pass.** The seed passed before the fix, because new snapshot fields had moved the snapshots and so changed its schedule. The simulation now subtracts that growth. Without the fix the seed fails at the same nanosecond as at 69f8337.

**Failed attempt.** At first it did not serve either, which [stopped the broadcast](bug-lost-file-stops-publishing.md).

**Tests.** `TestReplicaIsNotReadyWhileASuspendedOneHasTheOnlyCopy`, `TestWipesAfterACorruptionLoseNoSegment`.
