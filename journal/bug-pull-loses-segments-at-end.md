# A pull lost segments at the end of a stream

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptoms.** A last segment that failed for 4.5 s was missing without a mark. So was one that the primary listed when it returned 9 s after the backup had ended.
- **Causes.** The last segment was skipped after one target duration, and has no gap to fill. After any end, a move began at the live point.
- **Fix.** The last segment is retried for 10 s before the end is passed on. A move within a minute of the end continues after the last segment.
- **Cost.** The end is up to 10 s later if the last segment never arrives.
- **Tests.** "last segment fails" and "primary returns after the backup has ended" in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`.
