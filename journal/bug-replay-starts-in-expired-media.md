# Replays started in expired media

**Found by** three models that tested the core, the operator's tools and the stock players independently.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a short stream had expired, a replay that reached before the next one got status 404 for its media playlists. | The 16 pushed entries outlast their retention after a pause, and the relay answers lookups from them. | Steering asks the origin about a pushed entry that is older than the retention, and drops the entries before the replay's first. | `TestReplayNeverSelectsAnExpiredStream` |
| With DASH and `replay=1h`, dash.js showed nothing, and Shaka Player froze after 10 s. | The MPD's start and delay came from the offset, which HLS players clip themselves. | The MPD uses the start that `SetReplayStream` has found. | `TestDASHReplayStartsAtTheOldestSegment` |
