# A split MPEG-TS segment got other packet IDs

- **Found by** a model that tested ingest independently.
- **Symptom.** An encoder with its own packet IDs sent one segment of 6 s among those of 2 s. ffmpeg showed 350 of the replay's 500 pictures.
- **Cause.** The parts were written with packet IDs from 0x100 and new tables. Only filler restored the encoder's.
- **Fix.** Tracks that come from one segment get its tables and packet IDs back, by the code that filler uses. Tracks of several segments are still renumbered, because their IDs can collide.
- **Test.** `TestSplitPartsKeepTheEncodersPacketIDs`.
