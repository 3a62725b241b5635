# A late or lost segment lost its tags, and misplaced or lost others

- **Found by** a model that tested ingest independently, and one that tested the write path.
- **Symptom.** A gap lacked `EXT-X-CUE-IN` and its discontinuity. One advertisement filled another's entry. A second late segment, or one of 0.8 s, vanished. A late first segment of an advertisement replaced the program's initialization section.
- **Cause.** Gaps and splices were inferred from the timestamps of consecutive arrivals, although the playlist lists what is missing.
- **Fix.** `period.go` reserves a slot with the listed duration, tags and discontinuity for each skipped segment, and remembers its period. A part matches only a slot of its own period. The randomized test found two more cases: a late file that continued the next advertisement's timestamps, and a whole skipped advertisement.
- **Cost.** None.
- **Test.** `TestRandomBroadcasts`, `TestLateSegmentOfAnyDurationFindsItsGap`.
