# A CMAF encoder that restarts within two segments has them discarded (open)

- **Found by** a model that tested the first and last segments of a push.
- **Symptom.** An encoder sends two segments of a file, restarts, and sends the file again. The stream has those two segments once instead of twice (`early-cmaf-restart-is-discarded`).
- **Failed attempt.** Taking every header that the track's first fragment follows for a restart fixed that. An encoder that only reconnected and repeated its last two segments then aired 400 of 300 samples (`TestCMAFReconnectCanRepeatTheFirstTwoSegments`).
- **Why no fix exists.** Both send equal requests. The discarded bytes equal those on the timeline, so no frame is missing. An `@ID` for each run tells them apart.
- **Test.** `TestCMAFEncoderThatRestartsEarlyOnTheSameFileIsPlayedAgain` is an expected failure.
