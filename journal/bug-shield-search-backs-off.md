# An edge left hung shields late after an outage of the origin

- **Found by** a model that audited the relay.
- **Symptom.** It needed up to 4 s to reach another region.
- **Cause.** The outage had raised the backoff of its searches.
- **Fix.** A stream that falls silent after a failed search ends the backoff once. If every shield refuses within 750 ms, none is overloaded, and the backoff ends at 1.25 s.
- **Cost.** About three times as many health checks while the origin is down, on open connections. After a slow search, or one that moved the stream, the backoff remains, because it protects an overloaded region.
- **Test.** `TestEdgeReachesAnotherRegionSoonAfterAnOriginOutage` and `TestEdgeLeavesShieldsThatStayCutOffAfterAnOriginOutage`.
