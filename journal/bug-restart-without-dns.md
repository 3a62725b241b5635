# A restart stopped an edge whose name did not resolve

- **Found by** a model that tested the fix of the rolling restart independently.
- **How it showed.** While the edge's `viewer_address` had no DNS record, `spillway restart` stopped the edge, which could not start again. The command failed at its timeout.
- **Cause.** The stop handler checked the node's files, but not the names that a start must resolve.
- **Fix.** It resolves the listen addresses, and an edge's `viewer_address`, and refuses if one fails. A restart by signal is not checked.
- **Cost.** A restart is also refused while those lookups take over 2 s.
- **Test.** `TestStopRequiresTheNamesThatTheNextStartResolves`
