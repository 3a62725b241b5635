# An HLS session kept the timeout of its first target duration

- **Found by** a model that tested delivery independently, by reading. A unit test confirmed it.
- **Symptom.** After segments grew from 2 s to 10 s, the edge released a player's slot between two reloads.
- **Cause.** The timeout was computed once, at the first request.
- **Fix.** Each request raises it to that of the newest entry.
- **Cost.** After segments shrink again, such a session is released later than a new one.
- **Test.** `TestSessionOutlastsAReloadAfterTheTargetDurationRises`.
