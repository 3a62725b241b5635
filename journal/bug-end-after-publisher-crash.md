# A stream could not be ended after a crash of the publisher

- **Found by** a model that tested ingest independently, and one that tested the origin.
- **Symptom.** `EXT-X-ENDLIST` got status 200, and viewers still waited 40 s later.
- **Cause.** The last entry's header and the ended tracks were stored only at a clean shutdown.
- **Fix.** They are stored whenever they change. Without a header, the end is built from the multivariant playlist, and without that the upload gets status 400.
- **Cost.** One synced write of the state at each discontinuity and end.
- **Test.** `TestStreamEndsAfterACrashOfThePublisher`.
