# Restored connections blocked the next listener for a minute

A model that tested service addresses independently found this, and another that tested the operator's tools.

**Symptom.** After a successor had finished a response, it could not take that address again for 60 s: `bind: address already in use`. A second link flap cost 17 s instead of 2. An edge that had continued connections on its own address exited 15 times before it could start.

**Cause.** Leaving `TCP_REPAIR` clears `SO_REUSEADDR`, and the socket's `TIME_WAIT` inherits that. `ExposeSequenceNumbers` set the option again, but `completeRepair` did not.

**Fix.** Both leave the repair mode through `endRepairMode`. The second flap now costs 1.2 s.

**Test.** `TestRestoredConnectionDoesNotBlockAListener`.
