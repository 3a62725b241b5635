# A burst lost the segments that later uploads had overtaken

- **Found by** a model that tested the fix independently.
- **Symptom.** ffmpeg pushed a file without `-re`, once or twice, on an overloaded machine. Of 54 channels 20 lacked segments, against 5 before the other fixes of ingest.
- **Cause.** Uploads waited for a sync before their bodies were read, and then completed in any order. Each file waited for its predecessor, except for the stream's first. If a restarted encoder's first playlist was overtaken, its files also counted as repeats of the previous process's.
- **Fix.** No sync precedes the read of a body. A burst waits 250 ms for its first file too. After `EXT-X-ENDLIST`, a shorter playlist that follows a repeated file begins a new stream, and its overtaken first version joins that.
- **Result.** In two later runs side by side, 6 of 108 channels lacked segments, against 32 without this fix and 12 before the other fixes.
- **Cost.** One more sync of a directory for each waiting segment.
- **Failed attempts.** The waits alone left 25 of 108. Waiting after every start of the publisher let the audio of a backup go on air.
- **Remaining.** An upload that is overtaken by more than 250 ms at the start of a burst needed [another fix](bug-overtaken-first-segment.md).
- **Test.** `TestOvertakenUploadOfABurstIsCarried`, `TestUploadBeginsWhileItsChannelIsLocked`.
