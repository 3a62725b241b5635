# A slow reader's jump landed beyond the lag limit

- **Found by:** A model that tested the clients independently.
- **Symptom:** After 12 to 19 s without a read, the `Jump` led to a position 7.5 to 9.5 s behind the live point.
- **Cause:** The target was fixed when the queue overflowed, and up to two more segments arrived before the read.
- **Fix:** A queue that has overflowed keeps two segments until the next read, and the `Jump` gets its offset when it is read.
- **Cost:** None.
- **Test:** `TestSlowReadersJumpEndsAtThePlayhead`.
