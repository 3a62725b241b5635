# A channel on air yielded to the 65th

- **Found by** a model that tested ingest independently.
- **Symptom.** It got 1 of 8 segments.
- **Cause.** `isIdle` counted the `EXT-X-ENDLIST` of an encoder that a backup had replaced.
- **Fix.** Only an end of the renditions on air counts, and only if no segment has followed.
- **Cost.** None.
- **Test.** `TestChannelIsNotIdleAfterATakeoverFromAnEndedEncoder`.
