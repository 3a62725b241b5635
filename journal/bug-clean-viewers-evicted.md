# A full link with several prefixes evicted viewers of other networks

- **Found by** a model that tested the fix independently.
- **Symptom.** 60 viewers of six address prefixes filled one link. The edge cut 1 Gbit/s to 22 Mbit/s, and evicted all six viewers on clean links.
- **Cause.** With eight or more prefixes, four suffice for a cut, and the others need 3 s to dispute it. Eviction then took the newest viewers.
- **Fix.** Eviction takes the prefixes that shared the congestion first. The clean viewers still step down for a few segments. Faster dissent was tried: after one clean transfer it raised the simulated stall ratio of a true drop to 0.023, and after three it prevented the cut in only one of three runs.
- **Cost.** None measured.
- **Test.** `TestEvictionTakesCongestedPrefixesBeforeNewerViewers`.
