# `restart` refused the origin while two disks were full

- **Found by** a model that followed the manual's remedy for full disks.
- **Symptom.** A lower `origin.retention` needs a restart of the replicas, which `spillway restart origin` refused.
- **Cause.** The command took readiness for membership of the quorum. A replica with a full disk votes and serves, but is not ready.
- **Fix.** While two disks are full, publishing has already stopped, so such a member counts as a peer. It counts as restarted once it is a member again.
  Full replicas go first: as soon as one has space, publishing needs the third, and the command would refuse that one.
  With real processes, the restart passed with replicas 1 and 2, 2 and 3, 1 and 3, and all three full.
- **Cost.** None.
- **Test.** `TestOriginRestartsBesideTwoFullDisks`.
