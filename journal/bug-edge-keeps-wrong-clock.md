# An edge kept its wrong clock after a correction

- **Found by** a model that tested the core independently. It showed on 0.6.0 too.
- **Symptom.** An edge started 2 hours ahead, and its clock was corrected 3 s later. It then refused every native viewer with a token for 1 hour until its restart, and reported `ready`.
- **Cause.** The engines added their monotonic time to the wall clock of the start. Session records and steering's address proofs did the same.
- **Fix.** `wallclock.RefreshReading` gives such a time the clock's present setting. The same viewer then got 12 segments in 20 s.
- **Cost.** A clock that steps to a wrong time now affects native viewers' tickets too, as it does those of HLS viewers.
- **Test.** `TestWallTimeFollowsACorrectionOfTheClock`.
