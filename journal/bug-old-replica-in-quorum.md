# Replicas of older releases lost files and fields during an upgrade

**Found by** a model that tested the operator's tools independently.

**Symptom.** With two replicas upgraded 25 s late, 4 of 8 acknowledged files were on no disk after one disk failure, and encrypted segments lost their keys.

**Cause.** Replicas of all releases formed a quorum. An old one acknowledged and compacted entries without the fields that it did not know.

**Fix.** A replica ignores a peer whose reports lack the term of the commit, which version 3 of the log added, and logs that it needs an upgrade.

**Cost.** From those releases, the origin is down until all three replicas are upgraded.

**Tests.** `TestReplicasOfOlderFormatsAreNoPartOfAQuorum`.
