# A filled audio gap changed its listed duration

- **Found by** a model that tested the system independently.
- **Symptom.** An entry that an audio playlist had listed changed its duration by 16 ms, as from 2.000 to 1.984 s.
- **Cause.** Ingest gives a late file the times of its own gap. For a gap that the origin had made, as at a takeover between publishers, `mergeFiles` took the uploaded file's times.
  The original run was not kept, so this cause comes from reading the code.
- **Fix.** The origin keeps the gap's times for every filled file.
- **Cost.** A replay lists such a file with the gap's date and duration. Its timestamps are unchanged.
- **Test.** `TestFilledAudioKeepsTheTimesOfItsGap`.
