# A standby repeated the last two segments of a stream

- **Found by** a model that tested the publisher independently.
- **Symptom.** With encoders 0.8 s apart and a last segment of 0.4 s, the standby saved two segments again: before the end without a fault, and after it if it had been cut off.
- **Cause.** Both were newer than the saved source time, and only one was excused after an end.
- **Fix.** A last segment covers its predecessors. Before the end, a standby recognizes a short one by the duration that the lease now states.
- **Cost.** A last segment of full length is still repeated once, because it cannot be told from a takeover.
- **Test.** `TestShortLastSegmentIsNotRepeated`.
