# An overtaken first segment was dropped silently

- **Found by** a model that tested the write path independently.
- **Symptom.** It was neither in the replay nor named.
- **Cause.** The held segment's own run counted as a standby encoder.
- **Fix.** A standby needs two segments. The file is named and counts as an error. It is not saved, because no entry can precede the first.
- **Cost.** None.
- **Test.** `TestFirstSegmentThatIsOvertakenIsNamed`.
