# Large timelines never loaded

**Found by** two models that tested the running cluster and the leads of earlier tests independently.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 2.3 kB of key tags, five renditions and 100 Mbit/s, every replay playlist got status 503, while the shields received 669 MB. | A lookup repeats the tags for each rendition and entry, 41 MB for 2 hours, and ends after 4 s. | Frames of 1 MiB or more are compressed with DEFLATE, if the client asks. | `TestWindowWithRepeatedKeysFitsIntoOneLookup` |
| A restarted shield with 192 such channels reloaded its snapshot for over a minute. | A feed counted as stale while its first frame arrived, and the search for a better upstream restarted it. | Each read of that frame postpones the stale time. The server's write timeout applies to each MiB. | `TestSlowSnapshotIsNotRestarted` |
| A window of 24 hours never loaded over 20 Mbit/s. | An edge fetched 11 pages within one request's timeout, and kept none. | It keeps the pages of a failed first fetch for a minute. | `TestLongHistoryKeepsItsProgressAcrossRequests` |

A reference to the previous entry's tags would have needed a second encoding beside the released one. Compression needs one bit of the length and a query parameter, which earlier nodes ignore. It does not help with tags over DEFLATE's window of 32 kB.

**Wrong guess:** that each read of the frame reports progress. A chunked HTTP body fills the whole buffer before it returns, so the first version still restarted a snapshot that did not compress. The reads are now limited to 16 KiB.
