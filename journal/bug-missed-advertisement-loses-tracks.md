# A pull lost tracks after an outage across advertisements (partly open)

- **Found by** a model that tested the last fixes of the edge and the pull independently, with mock origins and a real publisher.
- **Symptom.** A pull's video requests failed while an advertisement left the playlist, and the backlog had another. The audio, which never failed, became filler for 15 or 16 segments.
  If one rendition failed, it stayed filler for about 14 s after its recovery. 8 of 12 channels showed one of these, and none without the outage. The release 293b9ee2 has the bug too.
- **Causes,** both in `internal/publisher/ingest/period.go`. Neither depends on `EXT-X-DISCONTINUITY-SEQUENCE`.
  1. A track that had missed both marks saw only advancing timestamps, so `continueTrack` left it one period behind the others.
  2. If the second advertisement was older than the maximum lateness, `assignPeriod` gave the newest period to a backlog that preceded it. The track then counted that advertisement again, and was one period ahead.
- **Fix.** The sequencer records the timestamp at which a track has left each period without skipping a segment. A track that has skipped unlisted segments passes the periods that ended before its timestamp,
  and takes the newest period for its age only if its segment was due in that period. This applies only to a pull, and only once another track has passed that time (`hasMissedPeriods`). Pushes are unchanged.
- **First attempt.** It counted a period's age from the segment's due time after any skip, also in pushes. A backlog that began within the second of two adjacent advertisements then went into the first.

  | Check | Unchanged | First attempt | Fix |
  |---|---|---|---|
  | Failed channels of 12, real publisher, one run each | 8 | 0 | 0 |
  | Simulated outages of 200 (failed tracks, start, end, second advertisement) that lack a segment from 10 on | 56 | 24 | 8 |
  | Those that lack more than with the unchanged code | | 8 | 0 |
  | The same for 192 with dates, subtitles, late tracks or advertisements with high timestamps | 108 | not run | 18, none worse |

- **Cost.** If all video fails, the timeline has a discontinuity instead of filler for the missed time, as it already had for an outage that began within an advertisement. The replay is shorter by that time.
  The first audio file after it also has the sound of up to three earlier segments. Segments are saved no later: the 10 to 12 s that a first measurement showed came from counting one entry for each source segment.
  In one run each, hls.js, Chromium's own player and Shaka Player replayed such a channel to its end without a freeze. Live, the first two froze for 17 and 16 s of the outage of 21 s, against 19 and 18 s before.
- **Test.** `TestPullKeepsAllTracksAfterAnOutageAcrossAdvertisements`.

## What remains

All three were seen only in simulation, and the fix leaves none of them worse in total.

- If an origin omits `EXT-X-DISCONTINUITY-SEQUENCE`, and a track misses only an advertisement's end, nothing in the playlist explains the jump in timestamps. These are the 8 cases above.
  If that is all video, it begins a new session, and the audio loses all 23 later segments. With the tag, it loses 1. `TestPullKeepsAudioIfVideoMissesTheEndOfTheLastAdvertisement` is an expected failure.
- If an advertisement's timestamps are above the programme's, the period ends with them, so the programme after it seems to be within that period. The track loses up to 9 listed segments.
- If one track is listed 1.2 s late, and returns on the other side of a splice than the others, tracks lose up to 15 listed segments.

## Leads from real processes

A model that tested the fixes of ingest independently found both. Neither was traced, and neither has a test.

- If the outage begins 1 to 3 s after the pull's start, a backlog before an old advertisement still makes healthy tracks filler for 12 or more segments, in about a third of 30 channels, as before the fix.
  From 5 s on, 0 of 18 channels failed, against 15 of 18 before. The suspected cause is that `originTime` has had too few playlists.
- With uneven segments, a short audio file near a splice sometimes gives the video an extra gap entry, with and without the fix.
