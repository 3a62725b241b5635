# A retried upload went on air again

- **Found by** a model that tested the write path independently.
- **Symptom.** Viewers got the segments 0 to 5, and then 4.
- **Cause.** Only a repeat of the last upload was recognized, so an earlier one looked like a restart.
- **Fix.** A run remembers 32 uploads, and a retry cannot take over. Discarding every repeat was tried first, and delayed the takeover of a backup with equal bytes to 5.5 s.
- **Cost.** None.
- **Test.** `TestRandomBroadcasts`.
