# A synthetic source never caught up with its channel

**Found by** two models that tested the origin and delivery independently.

**Symptom.** A standby that started during the primary's history did not take over. A new channel that made the origin free names had every segment refused.

**Cause.** The source read the channel's end again only if it was ahead of it. From behind, it counted up in real time.

**Fix.** After a refusal of a number that is taken, it continues above the channel's end. With `--start`, it waits until that number is due.

**Cost.** None.

**Test.** `TestSyntheticStandbyThatStartsBehindTakesOver` and `TestSyntheticChannelContinuesAboveFreedNames` in `internal/publisher`.
