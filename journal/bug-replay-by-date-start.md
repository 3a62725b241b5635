# A replay by date started at the wrong segment

**Found by** a model that tested the clients independently.

**Symptom.** `SeekTo(segment.ProgramTime)` started one segment early. After one viewer had asked for a future time, another started 22 s early.

**Cause.** Viewers get milliseconds, and the search compared nanoseconds. The edge cached the answer "else the newest" for 30 s. The search could also return the end of an earlier stream.

**Fix.** An entry begins at its whole millisecond, and ends are skipped. For a time from the newest entry on, the cache key includes that entry.

**Cost.** None known.

**Tests.** `TestSearchByTimeFindsAnnouncedTimeAndSkipsEarlierEnd`, `TestResultForFutureTimeIsNotReused`.
