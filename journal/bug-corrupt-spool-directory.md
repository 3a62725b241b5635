# A corrupt spool directory lost segments without gaps

- **Found by** a model that tested the publisher independently.
- **Symptom.** Three waiting segments vanished from the timeline.
- **Cause.** Their number was known only from that directory.
- **Fix.** Each submission and acknowledgement writes the number beside the channel's known end. The first fix wrote it only at a clean stop.
- **Cost.** One more synced file for each segment of an encoder, in parallel with its upload.
- **Test.** `TestDamagedChannelDirectoryLeavesGaps`, `TestDamagedChannelDirectoryLeavesGapsAfterACrash`.
