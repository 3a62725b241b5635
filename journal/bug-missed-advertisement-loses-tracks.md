# A pull loses tracks after an outage across advertisements (open)

- **Found by** a model that tested the last fixes of the edge and the pull independently, with mock origins and a real publisher.
- **Symptom.** A pull's video requests fail while an advertisement leaves the playlist, and the backlog has another. The audio, which never failed, becomes filler for 15 or 16 segments.
  If one rendition fails, it stays filler for about 14 s after its recovery. 8 of 12 channels showed one of these, and none without the outage.
  The release 293b9ee2 has the bug too: its audio stayed filler to the end in 2 of 2 channels, and a single failed rendition lost its backlog in 2 of 2.
- **Causes,** both in `internal/publisher/ingest/period.go`. Neither depends on `EXT-X-DISCONTINUITY-SEQUENCE`.
  1. A track that has missed both marks sees only advancing timestamps, so `continueTrack` leaves it one period behind the others.
  2. If the second advertisement is older than the maximum lateness, `assignPeriod` gives the newest period to a backlog that precedes it. The track then counts that advertisement again, and is one period ahead.
     This also happens if the track has seen the first advertisement's start.
- **Attempt,** with 25 new lines. For 1, the sequencer records the timestamp at which a track has left each period without skipping a segment. A track that has skipped unlisted segments passes
  the periods that ended before its timestamp. For 2, the age of a period counts from the segment's due time for any later sequence number, instead of only for the next.

  | Check | Unchanged | With 1 | With 1 and 2 |
  |---|---|---|---|
  | Failed channels of 12, real publisher, one run each | 8 | 0 | 0 |
  | Lost audio segments of 30, simulated outage from 11 s, second advertisement at segment 19 | 14 | 3 | 3 |
  | The same from 15 s, second advertisement at segment 13 | 18 | 18 | 1 |
  | Simulated cases of 30 (failed tracks, start, second advertisement) that lose a segment that the origin lists after the outage | 12 | not run | 0 |

  With both changes, neither expected failure shows the bug. Of the package's about 340 tests, 297 passed and no other failed before a timeout of 4 minutes on two busy cores. The rest have no result.
- **Why it is open.** Every push passes through this code too. The attempt came after the release's freeze, and has had no independent test, no real push and no player.
  If all video fails, the attempt also omits the missed time instead of listing filler: the later saves were 10 to 12 s behind their position in the source, against about 2 s.
- **A related loss,** seen only in simulation and not changed by 1. If an origin omits `EXT-X-DISCONTINUITY-SEQUENCE` and the video misses only an advertisement's end, the video begins a new session,
  and the audio loses all 23 later segments. With the tag, it loses 1.
- **Tests.** `TestPullKeepsAudioIfVideoMissesAWholeAdvertisement` (cause 1) and `TestPullKeepsAudioIfVideoBacklogPrecedesAnOldAdvertisement` (cause 2) are expected failures.
  `TestPullKeepsAudioIfVideoBacklogPrecedesARecentAdvertisement` is their control.
