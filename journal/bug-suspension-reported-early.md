# The status reported a suspension before it was committed

- **Found by** `TestSegmentOfASuspendedReplicaIsNotLostAndStopsNoUpload`, which failed in 2 of 30 runs on saturated cores.
- **Symptom.** Both survivors showed `suspended`. One was killed at once, and after its restart it waited for the absent replica.
- **Cause.** The status named the replica whose votes are ignored, which begins when the suspension is appended. Recovery needs it committed.
- **Fix.** The status names a peer only once its suspension is committed, or an operator has given it up.
- **Cost.** None.
- **Test.** `TestReportedSuspensionPermitsARestart`.
