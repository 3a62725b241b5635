# The backlog of a long pause lost overtaken files

- **Found by** a model that tested the core independently.
- **Symptom.** After a SIGSTOP of the publisher for 100 s, up to four files of one rendition were gaps, although no upload had failed.
- **Cause.** The backlog is read in any order, and only the last 32 entries could be filled.
- **Fix.** While a backlog is read, entries stay open for their 10 s whatever their number.
- **Cost.** Entries with gaps keep their media in memory for that time.
- **Test.** `TestBacklogOfALongPauseKeepsOvertakenFiles`.
