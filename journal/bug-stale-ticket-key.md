# Nothing reported a node that had missed a ticket rotation

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** A third of the HLS joins got 403 while every node was ready.
- **Cause.** No node compared its keys with those of another.
- **Fix.** Load reports name the edge's keys by a hash. A steering node whose key all its edges lack is not ready, and any mismatch within a region is a critical alarm. The joins fail until the operator copies the keys.
- **Cost.** One optional field in the load report.
- **Test.** `TestVerdictNamesNodesWithWrongSecrets`
