# The CDN's first pulls evicted playing viewers

- **Found by** a model that tested the previous fix independently.
- **Symptom.** On two full edges of 20 Mbit/s, one CDN viewer of 5 Mbit/s stopped 5 of 34 native viewers, which no other edge could take.
- **Cause.** [The reserve for live pulls](bug-full-edges-refuse-live-pulls.md) followed their measured rate. Pulls begin when the edges are full, so it came too late, and was made by eviction.
- **Fix.** While a CDN is configured, admission leaves room for all renditions and tracks of the live channels, up to 30% of the capacity. Pulls get only what the floors leave. Renditions use the room while nothing is pulled.
- **Cost.** With a CDN, those two edges admit 24 viewers instead of 34. The default ladder takes under 0.2% of an edge of 10 Gbit/s.
- **Tests.** `TestFullEdgeServesLivePullsWithoutAnEviction`, `TestReserveForLivePullsTakesNothingFromAdmittedViewers`.
