# `spillway restart` drained all edges at once

**Found by** a model that tested the operator's tools independently.

**Symptom.** With one edge per region, 30 of 30 viewers were cut off, and the command exited with 0.

**Cause.** Regions restarted side by side, on the assumption that each could replace its own node.

**Fix.** Before each stop the command checks that ready nodes of the same role can take over, and for an edge that they have slots and capacity. A node that needs another region restarts while no other does. If none can take over, the command refuses. A check alone would not do: all regions would pass it at the same moment.

**Cost.** Regions with one node of a role restart that role in sequence. The only edge of a deployment must be drained first while it has viewers.

**Test.** `TestRestartTakesTheOnlyEdgesOfRegionsOneAtATime`, `TestRestartRefusesANodeThatNoOtherCanReplace`.
