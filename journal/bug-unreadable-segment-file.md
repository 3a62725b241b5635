# A segment file without read permission was never replaced

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** A peer that needed the file got status 500 for ever.
- **Cause.** The error did not count as damage.
- **Fix.** It does, so the replica fetches another copy.
- **Cost.** A file that no replica can read counts as lost until one restarts with it.
- **Test.** `TestUnreadableSegmentFileIsDamaged`.
