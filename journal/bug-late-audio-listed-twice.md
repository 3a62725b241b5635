# Late audio was listed as a gap and again as a file

- **Found by** a model that tested ingest independently.
- **Symptom.** The audio playlist lasted 28 s against 24 s of video.
- **Cause.** The next entry took any late file, even after a gap for its time.
- **Fix.** Gaps have the duration of the encoder's files, and a late file fills its gap for replay. One that cannot is named.
- **Cost.** Live viewers do not get audio that is a whole entry late. A file whose successor has left is not saved.
- **Test.** `TestLateAudioTakesThePlaceOfItsGap`.
