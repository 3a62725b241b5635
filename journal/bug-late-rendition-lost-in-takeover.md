# A takeover lost a late rendition

- **Found by** a model that tested the publisher independently.
- **Symptom.** The primary's uplink failed just before a late rendition. After the takeover, its gap was permanent.
- **Cause.** Only the channel's current publisher could fill a gap, and a publisher forgot its numbering when it lost the lease.
- **Fix.** The origin remembers the ranges of eight earlier publishers, and a publisher the numbering of its last acknowledged entries.
- **Cost.** Command version 4, which applies once all replicas have it. A publisher that restarts after it has seen the takeover still discards the rendition.
- **Test.** `TestLateSegmentFillsItsGapAfterATakeover`.
