# A replica with an emptied directory neither recovered nor exited

**Found by** a model that tested the origin independently.

**Symptom.** After 60 s it held 0 of 31 files and still ran.

**Cause.** It retried the write to the absent log forever.

**Fix.** It exits once the directory, the log or `segments/` has been absent for 10 s. Every start is a recovery. The delay lets an operator undo a move.

**Cost.** None.

**Tests.** `TestReplicaExitsAndRecoversAfterItsFilesAreRemoved`.
