# An older copy of the spool lost new segments

- **Found by** a fault campaign.
- **Symptom.** Two new entries got numbers that were saved already. One was discarded as expired, and the other was a gap and was acknowledged.
- **Cause.** New submissions continued the copy's numbering.
- **Fix.** A process's first submission gets a new numbering if the origin has passed its number.
- **Cost.** It is not uploaded in one batch with the earlier records.
- **Test.** `TestOlderCopyOfTheSpoolLosesNoNewSegment`.
