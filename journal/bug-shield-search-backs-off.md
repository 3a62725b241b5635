# An edge left hung shields late after an outage of the origin

- **Found by** a model that audited the relay.
- **Symptom.** It needed up to 4 s to reach another region.
- **Cause.** The outage had raised the backoff of its searches.
- **Fix.** A stream that falls silent after a failed search ends the backoff once.
- **Cost.** One more search. After a search that moved the stream, and while the shields send heartbeats, the backoff remains, because it protects an overloaded region.
- **Test.** `TestEdgeReachesAnotherRegionSoonAfterAnOriginOutage`. `TestEdgeLeavesShieldsThatStayCutOffAfterAnOriginOutage` is expected to fail, for shields that send heartbeats.
