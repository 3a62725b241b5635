# A corrupt spool directory lost segments without gaps

- **Found by** a model that tested the publisher independently.
- **Symptom.** Three waiting segments vanished from the timeline.
- **Cause.** Their number was known only from that directory.
- **Fix.** A publisher that stops writes the number beside the channel's known end.
- **Cost.** After a crash, the number is not known.
- **Test.** `TestDamagedChannelDirectoryLeavesGaps`.
