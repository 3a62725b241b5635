# A compromised node is trusted (open)

**Found by** models that audited the access checks. No fix was built. Each row says why none fits the released formats.

| A compromised | Can | Why it stays | Test, expected to fail |
|---|---|---|---|
| Edge | Overstate its capacity, attract viewers and send them other media | Steering could cap a report at its own file's figures, but an edge's file may differ from that or be the only one to list it, and the edge could report no viewers instead. A stock player verifies only TLS, so the server of its connection can send it anything. | `TestEdgeCannotOverstateItsCapacity` |
| Shield | Add revocations, because a replica follows one shield | That path returns the revocations after a restore. A replica could tell them from invented ones only by the operator's signature, which saved records lack, and which would more than double each. | `TestReplicaTakesNoRevocationThatAShieldHasInvented` |
| Edge that backs up another's responses | Seal other bytes for those connections | It must seal the rest of a response after its owner's death, and whoever can do that has the key. It also holds `viewer.key`, so it could pose as that edge anyway. Only service addresses cause such copies. | `TestHolderOfAResponseCopyCannotSealOtherBytes` |

Spillway's own record layer has had [a model's review](connection-checkpoints.md) and no cryptographer's audit, which no test can replace.
A process that dies between an invalid record and its alert gives the sender one more attempt for each crash. Saving the failure first would leave the same window before that save.

**Bound.** After a compromise, rotate the authority and the ticket key, replace a public `viewer.crt`, and check `spillway revoke --list`.
