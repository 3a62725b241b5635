# A restored file made its rendition lose the files after a downtime

- **Found by** a model that tested the core independently.
- **Symptom.** After a crash between two AES-128 renditions and 20 s of downtime, five files of the first got status 200 and were discarded.
- **Cause.** A jump in a track is accepted up to the time since its last file. For the restored file, that time counted from the restart.
- **Fix.** It counts from the file's original arrival.
- **Cost.** None known.
- **Test.** `TestCrashBetweenEncryptedRenditionsLosesNoRetriedFile`.
