# Two disks without a free byte stopped expiry

- **Found by** a model that checked the origin's fixes independently.
- **Symptom.** Another file filled two disks. Nothing expired or was saved for 70 s, with a retention of 45 s.
- **Cause.** Expiry needs clock steps in two logs, and neither could grow.
- **Fix.** The log preallocates 8 MiB and twice its length beyond its end. If there is no space for a new file, it appends a snapshot. A file to delete in that case was not built, because the other writer could take its space.
- **Cost.** Up to half of `origin.min_free_space`. It needs Linux and a file system with `fallocate`.
- **Test.** `TestLogGrowsOnADiskWithoutFreeBytes`.
