# The CDN served a rehearsal's bytes

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** After a reset of the deployment, 7 of 7 segments from the CDN were the rehearsal's.

**Cause.** A new timeline reuses sequence numbers, and the CDN's path had no timeline.

**Fix.** The channel's element of the path ends with the timeline's ID. An edge answers 404 for another ID, and still serves the plain name of running sessions.

**Cost.** An edge of the previous release answers the new path with 503, so the CDN tries the next. Upgrade the edges before the steering nodes.

**Tests.** `TestCDNPathChangesWithTheTimeline`.
