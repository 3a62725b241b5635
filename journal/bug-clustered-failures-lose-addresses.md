# Several failures in one region leave addresses without a holder

This bug is open.

- **Found by** models that ran independent workloads, and traced by one that wrote `scenarios/clustered-failures.yaml`.
- **Symptom.** Three of six edges fail within 4 s. Built-in players without Content Steering wait up to 16 s, until one of them returns. Steered players leave the healthy successors that were serving them. Seed 30030 had 116 violations.
- **Cause.** A successor needs four of the five votes beside the owner's, also to keep an address. The supervisors' logs show that both adopted addresses were released 0.7 s after the third failure, and that nobody took the third.
  With ten edges, whose votes allow three deaths, the same run was clean.
  To the three survivors, this looks like a partition in which the three owners still hold their addresses.

| Option | Why it was not built |
|---|---|
| Steering nodes as further witnesses | With the present weights, five to eight other voters all tolerate one further death. |
| A lower weight for the owner | Three of five votes would move an address, but the three survivors would lose their own. |
| Both | It would survive this case. But machines of two versions would count different quorums during an upgrade, so an address could have two holders. The weights would have to become part of the recorded membership. |
| A holder removes dead voters | It needs a durable change of the membership between two failures, and the owner could return only through that holder. |

The benchmark's `partition` of an edge does not cut its supervisor off, so that edge keeps its address. The scenario therefore uses faults that stop the machine.

**Test.** `clustered-failures-lose-addresses` in `test/scenarios` is expected to fail.
