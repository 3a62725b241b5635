# The second of three locked clips was discarded

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** Clips of 3, 4 and 8 segments, each from timestamp 0, followed each other on the publishers 0, 1 and 0. Three accepted segments of the second were nowhere, without an alarm.
- **Cause.** [The wait for a primary's restart](bug-early-restart-misaligns-locked-encoders.md) held the second clip for 10 s. The third clip's first pictures then counted as that restart, so the second was a standby of the first, and passed the proof of equal timestamps.
- **Fix.** The wait is undone. A session that begins with the first timestamps of an input that has ended is a new input at once.
- **Rejected.** Ending the wait only for pictures that continue the old timestamps: a third clip can have those too, and the guess would again discard media.
- **Cost.** A delayed standby repeats the first segments of a primary that stops before the standby's first one.
- **Test.** `TestRandomClipsWithEqualTimestampsAreAllAppended` failed in 153 of 1,000 seeds with the wait.
