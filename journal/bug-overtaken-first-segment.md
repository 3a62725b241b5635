# An overtaken first segment was lost

- **Found by** a model that tested ingest independently.
- **Symptom.** A stream's first file arrived over 250 ms after its second, and was discarded. In a burst, any file that 32 later ones had passed had no slot left.
- **Cause.** No entry can precede the first, and the aligner keeps 32 slots.
- **Fix.** In those two cases the later files wait up to 5 s for the listed one, or until half of the catalog's limits is used.
- **Cost.** A stream whose first upload is lost in all renditions begins up to 5 s later.
- **Test.** `TestOvertakenSegmentOfALongBurstIsSaved`, `TestFirstSegmentThatIsOvertakenIsSavedOrNamed`.
