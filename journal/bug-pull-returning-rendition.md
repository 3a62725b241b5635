# A rendition that returned to a pulled playlist damaged all tracks

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** After a move to a backup with other numbers, a rendition was omitted for 6 s. Then 12 s aired twice, and the other tracks lost 5 segments.
- **Cause.** Its history had been removed, so it continued by the server's numbers, where ingest had the pull's own.
- **Fix.** The histories of the last 48 tracks that have left stay.
- **Cost.** A restart of the publisher forgets that list, and leaves its files of up to 25 KB each until the channel is removed.
- **Test.** "rendition returns after a move" in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`.
