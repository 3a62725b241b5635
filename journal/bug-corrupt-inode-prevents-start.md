# A corrupt inode kept a replica or a publisher from starting

- **Found by** a model that tested the origin independently.
- **Symptom.** With a corrupt inode of `log`, `segments`, `identity` or `lock`, the process exited at every start.
- **Cause.** Such a name can be neither read nor replaced.
- **Fix.** A data directory gives it a successor with a suffix. A log that cannot be read counts as empty.
- **Cost.** The suffix stays after a repair.
- **Test.** `TestCorruptNameIsReplacedForGood`.
