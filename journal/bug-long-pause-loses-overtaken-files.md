# The backlog of a long pause loses overtaken files (open)

- **Found by** a model that tested the core independently.
- **Symptom.** After a SIGSTOP of the publisher for 100 s, up to four files of one rendition were gaps, although no upload had failed.
- **One cause.** The backlog is read in any order, and only the last 32 entries could be filled.
- **Fix.** While a backlog is read, entries stay open for their 10 s whatever their number.
- **Cost.** Entries with gaps keep their media in memory for that time.
- **Remaining.** With that fix, real ffmpeg still lost 6 and 35 files in 2 of 4 runs (`long_publisher_pause_loses_overtaken_files`). That cause was not traced. `maxListedSegments` also bounds how far a playlist can be overtaken, and reading the backlog can outlast the 10 s.
- **Test.** `TestBacklogOfALongPauseKeepsOvertakenFiles`.
