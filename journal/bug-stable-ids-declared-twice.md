# Stable IDs appeared twice in one tag

- **Found by** a model that tested ingest independently.
- **Symptom.** The multivariant playlist had the encoder's beside the edge's.
- **Cause.** Unknown attributes pass through.
- **Fix.** The encoder's are dropped and named, because content steering needs the edge's.
- **Cost.** None.
- **Test.** `TestGroupsThatShareAPlaylistEachGetItsMedia`.
