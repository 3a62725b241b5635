# A restart after a full disk added gaps

- **Found by** a model that tested the publisher's fixes independently.
- **Symptom.** A stream ended while the disk was full. After a restart during the next stream, the timeline had a gap although nothing was lost.
- **Cause.** The full disk had left the channel's known end old, so the indexes that were saved from memory counted as lost.
- **Fix.** Each record states the highest index that had left the queue.
- **Cost.** One optional field in the spool.
- **Test.** `TestRestartAfterFullDiskAddsNoGap`.
