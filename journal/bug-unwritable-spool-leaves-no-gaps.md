# A spool disk that takes no write leaves no gaps (open)

- **Found by** the model that fixed restarts on a full disk, by reading.
- **Symptom.** The disk refuses every write, the origin is unreachable, and the publisher restarts. A discontinuity follows the lost segments, but the publisher adds no gaps for them.
- **Why it is open.** Neither the disk nor the origin has changed since before those segments, so the next process cannot tell how many there were.
- **Test.** `TestRestartAfterASpoolDiskRefusedEveryWrite` is expected to fail.
