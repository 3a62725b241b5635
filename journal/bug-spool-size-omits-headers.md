# The spool limit omitted headers

**Found by** a model that reviewed size bounds.

**Symptom.** By reading, each record could exceed its share of `--max-spool-size` by up to 448 KiB of keys and tags.

**Cause.** Only segments were counted, and concurrent channels checked the limit before any of them had added its record.

**Fix.** A record reserves the length of its file before it is written.

**Cost.** A spool holds slightly fewer segments.

**Test.** `TestSpoolLimitCountsHeaders` in `internal/publisher`.
