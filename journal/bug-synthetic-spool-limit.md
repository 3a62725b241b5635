# A synthetic publisher exited at its spool limit

**Found by** a model that tested the origin independently.

**Symptom.** With 10 channels and 32 MiB, an outage of 10 s ended the process with "spool is full".

**Cause.** An empty queue always admitted a record, and only system errors were retried.

**Fix.** The source waits until a record leaves the spool. Only a record that is larger than the whole spool is an error.

**Cost.** None.

**Test.** `TestSyntheticSourceWaitsWhileSpoolIsFull` in `internal/publisher`.
