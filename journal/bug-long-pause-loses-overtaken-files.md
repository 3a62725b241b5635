# The backlog of a long pause loses overtaken files

- **Found by** a model that tested the core independently.
- **Symptom.** After a SIGSTOP of the publisher for 100 s, up to four files of one rendition were gaps, although no upload had failed.
- **One cause.** The backlog is read in any order, and only the last 32 entries could be filled.
- **Fix.** While a backlog is read, entries stay open for their 10 s whatever their number.
- **Cost.** Entries with gaps keep their media in memory for that time.
- **Second cause.** A playlist far ahead of the others began a new clock, and a file could pass predecessors that were not listed yet. Both now wait until the backlog is read, for at most 10 s and 256 files. With real ffmpeg, 6 of 6 runs then lost nothing, against 2 of 4 before.
- **Test.** `TestBacklogOfALongPauseKeepsOvertakenFiles`, `TestBacklogOfALongPauseIsReadInAnyOrder`.
