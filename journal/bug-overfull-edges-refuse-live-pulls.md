# Edges that had lost capacity refused the CDN's live pulls

- **Found by** a model that tested [the reserve for pulls](bug-cdn-pulls-evict-viewers.md) independently.
- **Symptom.** After two full edges were lowered from 24 to 18 Mbit/s, the CDN answered 7 of 12 requests for live segments with 502 or 503.
- **Cause.** Only admission respected the reserve. Floors may take the whole capacity after a cut or a rise in loss, and pulls got only what the floors left.
- **Fix.** Live pulls always get the reserve, and the part of it that they use counts when the edge decides whether its floors fit. The same case got 12 of 12 segments.
- **Cost.** Such edges send more viewers away while the CDN pulls: they kept 30 instead of 32. An edge within its admission limit still evicts nobody.
- **Test.** `TestLivePullsAreServedAfterTheFloorsHaveEnteredTheirReserve`.
