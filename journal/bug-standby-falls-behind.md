# A standby on a narrow uplink fell behind

**Found by** a model that tested the origin independently.

**Symptom.** With 6 Mbit/s for a channel of 4 Mbit/s, a takeover took 32 to 44 s and repeated 16 segments.

**Cause.** The standby learned the channel's end only from uploads, and uploaded each record at least twice.

**Fix.** It polls the channel's status. Its first upload has one entry, and later ones grow as far as they still renew the lease.

**Failed attempts.** With polling alone the takeover took 9.0 s, because its first upload held every waiting segment.

**Cost.** Two status requests a second for each channel that stands by.

**Test.** `TestStandbyUploadsNothingUntilItTakesOver` and `TestTakeoverOnANarrowUplinkWaitsForOneUpload` in `internal/publisher`.
