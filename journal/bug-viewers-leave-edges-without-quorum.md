# Viewers left healthy edges during an outage of the origin

**Found by** a model that checked a record of viewers' requests independently.

**Symptom.** With all replicas paused for 25 s, 60 viewers on a lossy link changed edges 7 to 10 times.

**Cause.** An edge that cannot fetch a saved segment, as for a replay, says that it is late. A viewer that also loses a probe then leaves, although no other edge can fetch either.

**Fix.** An edge reports no late fetch while it misses the origin's heartbeats. If it alone has lost them, it asks its viewers to move anyway.

**Cost.** A replay does not try another edge that may have its segment cached.

**Tests.** `TestFetchIsNotLateWhileTheOriginIsSilent`.
