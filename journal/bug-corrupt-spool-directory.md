# A corrupt spool directory lost segments without gaps

- **Found by** a model that tested the publisher independently.
- **Symptom.** Three waiting segments vanished from the timeline.
- **Cause.** Their number was known only from that directory.
- **Fix.** An acknowledgement and a clean stop write the number beside the channel's known end.
- **Failed attempt.** Writing it at each submission covered crashes too, but a publisher whose syncs took 250 ms then fell behind without bound.
- **Test.** `TestDamagedChannelDirectoryLeavesGaps`. `TestDamagedChannelDirectoryLeavesGapsAfterACrash` is expected to fail.
