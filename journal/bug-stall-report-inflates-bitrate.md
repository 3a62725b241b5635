# One viewer's report inflated the mean bitrate

- **Found by** a model that tested the guards independently.
- **How it showed.** A report of stall time without watch time gave 16 to 77 Mbit/s for a channel of 0.8.
- **Cause.** The mean divides by watch time minus stall time, so the excess was subtracted from other viewers' time.
- **Fix.** A report adds no more stall time than watch time. A test of suspensions sent such reports itself, and now sends the watch time too.
- **Cost.** None.
- **Test.** `TestSkippedMediaStopsCountingSoonAfterTheJump`
