# A corrupt spool directory lost segments without gaps

- **Found by** a model that tested the publisher independently.
- **Symptom.** Three waiting segments vanished from the timeline.
- **Cause.** Their number was known only from that directory.
- **Fix.** The number is the length of the sparse file `counts/CHANNEL`, which is set before each record is written. That needs no sync of its own: it survives a crash of the process, and a journaling file system commits it with the record.
- **Failed attempts.** Writing it at each acknowledgement and clean stop missed crashes (`crash-with-corrupt-spool-leaves-no-gaps`). Syncing it at each submission covered crashes too, but a publisher whose syncs took 250 ms then fell behind without bound.
- **Test.** `TestDamagedChannelDirectoryLeavesGaps` and `TestDamagedChannelDirectoryLeavesGapsAfterACrash`. A power loss was not tested.
