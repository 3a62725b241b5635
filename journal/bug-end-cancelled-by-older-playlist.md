# An overtaken playlist cancelled the end of a stream

- **Found by** a model that tested ingest independently.
- **Symptom.** After a pause of the publisher, 6 of 10 streams never ended.
- **Cause.** Any version without `EXT-X-ENDLIST` removed the mark.
- **Fix.** A version that is older, or arrives within 250 ms, does not.
- **Cost.** None.
- **Test.** `TestOlderPlaylistDoesNotCancelTheEnd`.
