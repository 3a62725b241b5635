# A segment with a corrupt inode was never replaced

**Found by** a model that tested the origin independently.

**Symptom.** The replica answered 503 for it, and reported no missing file.

**Cause.** EBADMSG and EUCLEAN did not count as damage.

**Fix.** They do. A name whose lookup fails is not used for the copy, which gets a suffix instead. It returns to its plain name at the first start after a repair of the file system.

**Cost.** One `lstat` for each access to a file.

**Tests.** `TestFileWithACorruptInodeIsReplacedUnderAnotherName`.
