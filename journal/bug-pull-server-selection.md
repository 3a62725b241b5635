# Each track of a pull could change the server

- **Found by** a model that tested pulls from two servers independently. Five of the six were regressions from 293b9ee2, which used only the first server.
- **Symptoms.**

  | Trigger | Result |
  |---|---|
  | The backup still serves yesterday's ended playlist, and the primary pauses or has not begun | Yesterday's pictures aired, and the stream ended. 13 or 18 of 18 segments were lost. |
  | The servers change their order, and later one request fails | That track alone changed its encoder, and was filler until the end. |
  | One track stops, and the backup returns 18 s later | All other tracks aired 18 s twice. |
  | The publisher restarts while on the backup | It returned to the primary, and lost 6 s. |
  | Only the primary lists the audio, and fails for 7 s | The video never returned, and the stream had no sound. |
  | Any move to another encoder | The tracks began at different segments, which left a gap. |

- **Cause.** Each stalled track probed the other servers, and decided for all from what it alone had seen. A server was an index into the newest list.
  The test for a restarted encoder also served as the test for a usable backup, although only a backup is ordinarily stale.
- **Fix.** Five rules, at the top of `pull/selection.go`. Tracks no longer probe. The playlists of all servers are polled all the time, so their liveness and the
  time of each segment are known before a failure. One goroutine compares whole servers, computes one boundary for all tracks, and saves both. A track adds a record under the
  same mutex, so the boundary knows everything published. A server is identified by its URLs (`pull/servers.go`).
- **Options.**
  - Six repairs within the probing design were begun and dropped. Each added state that tracks share, as had the two earlier repairs that caused these bugs.
  - Polling the backups only after a stall saves requests, but then a move waits for the backup's next segment, and the age of its newest is unknown: an older test expected one repeated segment for that reason, and now expects none.
  - When one track stalls, the others are a segment ahead, so a move either repeats that or loses it in the stalled track. They now wait with the fetched segment while a backup is live.
  - Moving at once to a backup without sound lost 8 s of audio that the primary delivered 7 s later. Such a move now waits for up to 10 s.
- **What the model found in the new code.**
  - Probes ran one after another, so a hanging second server delayed the move to the third until a segment was skipped.
  - A server with fewer renditions, listed first, made its audio group a second track. That was also true before.
  - The wait for a lagging track and the pacing of a backlog blocked each other for 2 s.
  - After a publisher's restart, a restarted primary won over the backup that had the missed segments.
- **Cost.** Each backup gets as many playlist requests as the selected server, about four per segment and track. A move or a start fetches one to three more segments of each track.
  Without dates, a redundant stream starts up to one segment later. Its end waits for a backup that lags, or for 1.5 target durations if that stops without `EXT-X-ENDLIST`.
- **Limit.** Two encoders with their own timestamps share only dates and arrival times. Without dates, a backup that is 5 s later repeats two segments.
  A playlist without dates that replaces the live one and continues its numbers and timestamps cannot be told from it.
- **Tests.** `pull_model_test.go` has random faults of up to three servers, and the cases above by name. Its first version failed 78 of 100 seeds and 16 of 19 named cases before the change.
