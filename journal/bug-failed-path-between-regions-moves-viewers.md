# A failed path between two regions moves all HLS viewers of one

- **Found by** a model that checked a record of the running cluster.
- **Symptom.** West and east cannot reach each other, but both reach the origin, a third region and all viewers. 40 of 40 viewers leave working edges.
- **Cause.** The edge that serves a steering manifest asked witnesses only in its own region and in the silent edge's. The former share its failed path, and it cannot reach the latter.
- **Fix.** It also asks one edge of a third region. That answers as soon as it has reached the edge, while a local witness needs 500 ms to give up. The first verdict still decides, so no failover is later.
- **Limits.** With only two regions the viewers still move. By the code, they also do if the third region's first answer takes over 500 ms with its handshakes, or if its chosen edge is down.
- **Tests.** `TestFailedPathBetweenTwoRegionsIsNoFailureOfTheirEdges` and the script `partition_between_two_regions_moves_all_hls_viewers.py`. `TestFailedPathBetweenTheOnlyTwoRegionsIsNoFailureOfTheirEdges` is expected to fail.
