# The second group that named a playlist was empty

- **Found by** a model that tested ingest independently.
- **Symptom.** It had 0 of 6 cues.
- **Cause.** The first group emptied the queue.
- **Fix.** Later groups copy the first one's segment, for audio too.
- **Cost.** None.
- **Test.** `TestGroupsThatShareAPlaylistEachGetItsMedia`.
