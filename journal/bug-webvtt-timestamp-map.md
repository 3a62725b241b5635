# Cues were sent under another file's timestamp map

- **Found by** a model that tested ingest independently.
- **Symptom.** 9 of 10 cues were 2 s late.
- **Cause.** The queue kept only the newest header.
- **Fix.** Each cue keeps its header. If an entry combines several, their times are rewritten for the earliest map.
- **Cost.** None.
- **Test.** `TestCuesKeepTheirTimesUnderChangingTimestampMaps`.
