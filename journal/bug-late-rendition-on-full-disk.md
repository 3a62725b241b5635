# A late rendition was lost while the disk was full

- **Found by** a model that tested the publisher's fixes independently.
- **Symptom.** Its gap was never filled.
- **Cause.** Only timely records could wait in memory.
- **Fix.** Late ones do too.
- **Cost.** They share the limit of 256 MiB.
- **Test.** `TestLateSegmentIsSavedWhileDiskIsFull`.
