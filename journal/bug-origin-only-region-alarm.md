# A region with only a replica made the dashboard red

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** "No steering node responds in storage", for ever.
- **Cause.** The alarm did not check that the region has steering nodes or edges.
- **Fix.** It does.
- **Cost.** None.
- **Test.** `TestRegionWithOnlyAnOriginReplicaRaisesNoAlarm`
