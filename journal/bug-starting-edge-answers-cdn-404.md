# A starting edge answered the CDN with 404

**Found by** a model that tested the fix independently.

**Symptom.** While one of two edges restarted, a live playlist had status 404 on the CDN.

**Cause.** [The CDN's path names the timeline](bug-cdn-serves-earlier-timeline.md), and an edge without a timeline took it for an earlier one. nginx tries no other edge after 404, and caches it.

**Fix.** Such an edge answers 503.

**Test.** `TestEdgeWithoutTimelineLetsTheCDNTryAnother`.
