# An fMP4 stream with a track title never started

- **Found by** a model that tested ingest independently.
- **Symptom.** Viewers got 0 of 250 frames, also with `avc3`, ALAC or AAC Main.
- **Cause.** The fmp4 package refuses a whole section for one unknown box or codec.
- **Fix.** Each track is parsed alone, without user data. A track of an unknown codec is timed and carried unchanged.
- **Cost.** Clients cannot multiplex or convert a track of an unknown codec.
- **Test.** `TestFMP4WithUnknownBoxesOrCodecsIsCarriedUnchanged`.
