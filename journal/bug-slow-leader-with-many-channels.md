# With several channels, a leader's narrow link froze every viewer

- **Found by** a model that tested the origin independently.
- **Symptom.** Ten channels of 1.5 Mbit/s, and the leader's link at 20 Mbit/s: saves were up to 7.8 s late, and viewers froze for 2 to 4.6 s (three runs).
- **Cause.** The publisher hedges one upload at a time, and moved the others only when that hedge was saved. In the log, its entry waited for the other channels' files, which still came through the narrow link.
- **Fix.** A hedge asks for status 102, which the replica sends once it has stored the segments. If that takes less than half the time of the first attempt, all channels move. No save was then over 1.5 s late, and no viewer froze (four runs).
- **Cost.** If commits stall for another reason, each waiting upload is sent twice. A replica of an older version sends no status 102, and is left as slowly as before.
- **Test.** `TestAllChannelsMoveWhileTheHedgeWaitsForItsCommit`, `TestLateReceiptOfAHedgeMovesNoUpload`, `TestReceiptIsConfirmedOnlyOnRequest`.
