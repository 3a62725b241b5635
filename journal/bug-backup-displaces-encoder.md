# A backup displaced a healthy encoder without a multivariant playlist

- **Found by** a model that tested ingest independently.
- **Symptom.** The backup was on air from its first or second segment.
- **Cause.** Its tracks counted as new renditions of the encoder on air.
- **Fix.** A playlist that lists no rendition on air belongs to another encoder.
- **Cost.** None.
- **Test.** `TestBackupStandsByBesideAnEncoderWithoutAMultivariantPlaylist`.
