# The CDN failed when small edges were full

- **Found by** a model that tested the fix independently.
- **Symptom.** With two edges of 40 Mbit/s full of floors, live viewers on the CDN got errors for 29 of 48 segments, while steering kept offering it.
- **Cause.** [The budget for pulls](bug-transfers-without-a-share.md) gave them only the 7% that the floors leave, and admission reserved nothing for them.
- **Fix.** Live pulls can always take 30% of the capacity, and the floors must fit beside their recent peak rate. A plain mean over 8 s was tried: native viewers still skipped segments.
- **Cost.** An edge whose floors leave too little sends its newest viewers away with an explicit refusal. The reserve decays over minutes.
- **Test.** `TestFullEdgeServesLivePullsWithoutAnEviction`, since [the evictions were removed](bug-cdn-pulls-evict-viewers.md).
