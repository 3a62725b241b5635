# A restarted publisher put a new encoder's files into the previous one's gaps

- **Found by** a model that tested the core independently.
- **Symptom.** After a restart of the encoder and then of the publisher, punctual files were missing from their entries.
- **Cause.** The state kept the gaps of the previous encoder process, and files are matched to them by path and number.
- **Fix.** A gap is not saved once its playlist has begun anew, or another encoder has taken over.
- **Cost.** A replaced encoder's late file no longer fills its gap through a restart of the publisher.
- **Test.** `TestSavedGapsTakeNoFilesOfTheNextEncoder`.
