# Publishing never resumed after `recover --accept-loss`

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** All replicas failed, and two returned with empty disks, or from backups of 0.5.1. `recover` succeeded and both were ready, but every upload of an encoder got status 426.
- **Cause.** A replica took candidates only if both peers were known to be of 0.6.0. It knew that from a peer's report or from the log, and the absent peer had left neither.
- **Fix.** The check is deleted. It served only an upgrade from 0.5.1, and a replica now takes an absent peer for one of 0.6.0.
  Exempting only an abandoned peer would have left the same refusal for two replicas that restart on an old log while the third is down.
- **Cost.** Replicas of 0.5.1 must first be upgraded to 0.6.0, or be stopped together. Their data directories still open.
- **Test.** `TestTwoEmptyReplicasSaveCandidatesAfterAnAcceptedLoss`.
