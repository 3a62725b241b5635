# A burst lost the segments that later uploads had overtaken

- **Found by** a model that tested the fix independently.
- **Symptom.** ffmpeg pushed a file without `-re`, once or twice, on an overloaded machine. Of 54 channels 20 lacked segments, against 5 before the other fixes of ingest.
- **Cause.** Each file waited for its predecessor, except for the stream's first. If a restarted encoder's first playlist was overtaken, its files also counted as repeats of the previous process's.
- **Fix.** A burst waits 250 ms for its first file too. After `EXT-X-ENDLIST`, a shorter playlist that follows a repeated file begins a new stream, and its overtaken first version joins that.
- **Failed attempt.** Waiting after every start of the publisher let the audio of a backup go on air.
- **Remaining.** An upload that is overtaken by more than 250 ms at the start of a burst is still lost.
- **Test.** `TestOvertakenUploadOfABurstIsCarried`.
