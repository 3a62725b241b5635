# An older copy of the spool took new segments for saved ones

- **Found by** the model that fixed repeats from an older spool, in simulation.
- **Symptom.** After a restart on an older copy of the spool, one new segment was discarded as expired, or all three of a burst.
- **Cause.** A source time also identifies a record. A delayed segment continues its predecessor's cadence to the nanosecond, so the new process issued the very times that the previous one had issued after the copy. It then gave the records the numbers of saved entries.
- **Fix.** A process shifts the cadence that it inherits by a random offset of at most 1 ms. The spool keeps the offset, so it also holds through a second restart.
- **Cost.** If an encoder sends a segment again that was saved after the copy, it is repeated.
- **Test.** `TestOlderCopyOfTheSpoolLosesNoSegmentWithTheSourceTimeOfASavedOne` and `TestOlderCopyOfTheSpoolLosesNoSegmentOfABurst`.
