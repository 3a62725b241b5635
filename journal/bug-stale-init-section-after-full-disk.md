# A crash after a full disk brought back an old initialization section

- **Found by** a model that tested ingest independently.
- **Symptom.** An fMP4 encoder restarted with another resolution while the spool's disk was full. After a later crash of the publisher, its segments had the previous encoder's section.
- **Cause.** A failed write of the state was not repeated. Nor was that of a waiting segment.
- **Fix.** Both are retried with every upload. The state file has 32 KiB of padding, and is overwritten in place if no new file can be written, so it is also current while the disk stays full.
- **Cost.** 32 KiB per channel. A power failure during the overwrite leaves a state that fails its checksum.
- **Test.** `TestStateIsSavedAfterADiskFailure`, `TestStateFileIsOverwrittenIfNoFileCanBeCreated`.
