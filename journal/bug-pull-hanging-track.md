# Hanging requests for one track of a pull delayed all tracks

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** The healthy tracks were saved up to 8 s late, and a live viewer jumped up to 7 times in 45 s.
- **Cause.** Tracks wait for one with a longer backlog, and that counted during each timeout of 4 s.
- **Fix.** A track has no backlog from a failed request until its next segment arrives. The tester's script then measured at most 2.3 s, of which 2 s are `--rendition-deadline`.
- **Test.** `TestHangingTrackOfAPullDelaysNoOther`.
