# A restore made an edge's replay playlist 404 for good

- **Found by** a model that tested the origin independently.
- **Symptom.** The playlist of a channel that was older than the retention lost its newest entries, and then all.
- **Cause.** The origin's first entry preceded the edge's, and the edge kept a fixed count from there.
- **Fix.** It only removes entries from the beginning.
- **Cost.** None.
- **Test.** `TestEarlierFirstEntryAtTheOriginKeepsTheNewestEntries`.
