# The reset of a backlog depended on the number of successors, not on their quorum

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** With one of four machines stopped, 2 to 4 of 600 connections hung at each stop of a second. With two steering nodes on three machines, a killed supervisor's backlog was reset (48 and 56 of 300 connections), although the other node took the address.
- **Cause.** [The rule that withholds those resets](bug-killed-listener-resets-backlog.md) required two replicas. Four voters need three others, and a machine without the role votes but is no replica.
- **Fix.** The rule follows `Duty.CanFailOver`. For a holder that is `HasSuccessor`. A machine that only serves a share tests whether the holder and the claim's other candidates are a quorum. In the same runs, none hung in 4 stops, and 1 of 300 was reset at each of 2 kills.
- **Cost.** A claim names no voter that is not a candidate. If the quorum needs such voters, the machine of a share [resets its backlog](bug-share-server-resets-backlog.md), as 293b9ee2 always did.
- **Tests.** `TestServerCanFailOverOnlyIfTheOthersAreAQuorum` has the decision. `TestResetOfAListenersBacklogIsWithheldOnlyForSuccessors` has the kernel's rule, and `TestBacklogResetsAreWithheldOnlyIfAReplicaCanTakeOver` joins the two. A model that tested the operator's fixes independently found that no test did.
