# A corrupt inode kept the publisher from starting

**Found by** a model that tested the origin independently.

**Symptom.** It exited at each of 9 starts with "bad message".

**Cause.** Only ENOENT and EIO counted as damage, and a file that could not be deleted was fatal.

**Fix.** `disk.IsDamaged` includes EBADMSG and EUCLEAN. The file [becomes a gap](bug-spool-loss-unmarked.md), and its directory is renamed once it holds no other record.

**Cost.** None.

**Test.** `TestOnlyPermanentErrorsAreDamage` in `internal/system/disk`.
