# A restart with continued numbers lost audio or its discontinuity

- **Found by** a model that tested ingest independently.
- **Symptom.** 20 of 40 s of audio were gaps. With AES-128, timestamps went back without a discontinuity.
- **Cause.** The new audio counted as a repeat of the previous period's. Encrypted files continued a run by their number alone.
- **Fix.** Repeats count only within a period, and a track whose numbers do not continue follows the others' splice. A playlist that begins anew begins a run.
- **Cost.** None.
- **Test.** `TestRestartWithContinuedNumbersIsADiscontinuityInEveryTrack`.
