# A start deleted an unrelated tmp directory

**Found by** a model that tested the operator's tools independently.

**Symptom.** `tmp/recordings/match.ts` was deleted from a directory that was given as a spool or data directory.

**Cause.** A start removed all of `tmp`.

**Fix.** It removes only regular files that are named like its own pending ones.

**Cost.** None.

**Tests.** `TestOpenRemovesOnlyItsOwnTemporaryFiles`.
