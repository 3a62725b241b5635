# After a restart, a late rendition was lost or saved in another entry

- **Found by** a model that tested the core independently.
- **Symptom.** The replay of one rendition had the files `0 gap 2 1 4`, or lacked a late file that had got status 200.
- **Cause.** Ingest remembers its entries with gaps by their spool index. A publisher that started with an empty spool counted indexes from 1 again.
- **Fix.** The spool keeps its last index and their numbering, and continues them. Ingest forgets an entry whose index the spool does not know, as after an upgrade.
- **Cost.** None known.
- **Test.** `TestLateSegmentFillsItsGapAfterARestartWithAnEmptySpool`.
