# An upgrade silenced HLS players of an encoder without a multivariant playlist

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** A running player went from 94 audio frames per segment to 0.
- **Cause.** Only a stored ladder marked a stream as multiplexed, and an inferred one is not stored.
- **Fix.** Every state before version 3 marks it.
- **Cost.** None.
- **Test.** `TestUpgradeKeepsSeparateAudio`.
