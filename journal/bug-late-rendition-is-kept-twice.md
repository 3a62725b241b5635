# A rendition that was always late on both locked encoders was kept twice

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** All 22 late files of the standby became copies for the retention, although the replay had the primary's.
- **Cause.** Ingest declared shared timestamps only in punctual submissions, so a late file could not get the proof of equal timestamps. The origin's tests had set the flag themselves.
- **Fix.** Late submissions have the flag too. If their session has changed its input, the proof also needs the file's estimated time to agree with its timestamp.
- **What remains.** A late audio file, and a late file that precedes the primary's, are still kept as copies if their candidate has been discarded.
- **Tests.** `TestSharedTimestampsAreDeclaredOnlyOnRequest`, `TestLateMediaOfAnEarlierInputHasNoProofByTheTimestampsOfTheNext`.
