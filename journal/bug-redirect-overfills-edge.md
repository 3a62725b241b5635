# A drain redirected more players than the other edge could take

**Found by** a model that tested the fix independently.

**Symptom.** With 340 clients on two edges of 200 slots, 4 were refused within seconds of a drain whose deadline was 10 minutes. A refusal stops such players.

**Cause.** [The redirect](bug-drain-stops-pinned-players.md) checked only whether the other edge was full at its latest poll.

**Fix.** An edge's status has its free slots and floor capacity. The leaving edge subtracts its moves of the last 2 s, and keeps serving those that do not fit.

**Cost.** Two more fields in the status. Edges that leave at the same instant do not see each other's moves.

**Tests.** `TestLeavingEdgeRedirectsNoMorePlayersThanFit`.
