# The operator's end was ignored after a takeover

- **Found by** a model that was fixing ingest.
- **Symptom.** A backup had taken over and then crashed. The guide's upload of `EXT-X-ENDLIST` to the first encoder's playlist got status 200 and ended nothing.
- **Cause.** Only the renditions on air counted.
- **Fix.** A playlist without segments ends the encoder on air, whatever its path, unless that encoder sends another playlist.
- **Cost.** None. Silence alone still ends no stream, because a crash cannot be told from an outage of the uplink.
- **Test.** `TestOperatorEndsAStreamAfterATakeover`.
