# A restart lost the segments in memory without a gap

- **Found by** a model that read the fix for full disks.
- **Symptom.** With a full disk and an unreachable origin, a restart removed the waiting segments from the timeline.
- **Cause.** Nothing on the disk showed that they had existed.
- **Fix.** Each has an empty file, which needs no free block and becomes a gap. A clean stop tries to write the segments again.
- **Cost.** One directory sync per segment while the disk is full. A disk that accepts no write at all cannot record the loss.
- **Test.** `TestRestartMarksOrSavesTheSegmentsInMemory`.
