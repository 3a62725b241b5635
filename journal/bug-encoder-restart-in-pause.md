# An encoder's restart during a pause of the publisher lost segments

- **Found by** the model that fixed [takeovers after a pause](bug-publisher-pause-takeover.md).
- **Symptom.** The last segment of the old process, or up to four of the new one, were lost. Cues were saved in the wrong entries.
- **Cause.** The backlog of a pause is read in any order. Both processes use the same paths, so files matched the other's playlists, and segments formed several runs.
- **Fix.** While a backlog is read, playlists that do not continue their numbers, and files whose paths have been used, wait on disk. They follow in the order of their numbers. A takeover also joins the runs that one encoder's overtaken segments have formed.
- **First attempt.** Joining runs alone still lost segments in 10 of 60 random orders of one track.
- **Cost.** The new process goes on air up to 250 ms later. Beside a standby encoder, which can use the same paths, only the runs are joined.
- **Test.** `TestEncoderThatRestartsDuringAPauseKeepsAReorderedBacklog`, `TestTakeoverKeepsAnOvertakenSegmentOfTheBackup`.
