# Pause and rewind

## Problem

A live playlist had 6 segments. After a pause of 60 s, Shaka Player, Chromium and the page were back at the live point. The workaround, a replay that starts
near the live point, has the priority of a replay, and with a window of 2 hours it reloaded 266 kB every 2 s: 1,062 kbit/s, or 82 with gzip. No grant counted that.

## Decision

`dvr=` selects the playlist `dvr-MINUTES.m3u8`: the newest stream's last minutes, as live viewers have got them. It is the same text for all viewers of a
profile, on every edge and on the CDN. A delta update is rendered from the same list of segments as the whole playlist, so the two cannot disagree.

- **The window is in the URL, not in the ticket.** The CDN needs it in a name anyway, and running tickets keep their format. Whole minutes bound the names that it caches.
- **The cache key is the live window's version.** A replay's key sums the revisions of all its entries, which would be 3,600 reads for each reload.
- **A reload never waits for the origin.** A replay asks it for the oldest entry once per segment, under a lock. Here that lookup runs in the background, so an
  expired entry is listed for one more reload. The origin keeps its files for 10 s.
- **Priority follows the requested segment,** by the rule that already gives a fetch its priority: the 16 pushed entries are live.
- **The grant counts the shorter of the last two responses** of each playlist, so the one whole playlist after a change of rendition lowers nobody.

- **A script player's delta update keeps the skipped `EXT-X-DISCONTINUITY` tags,** although the specification drops them. video.js overwrites the timeline numbers
  of its segments with those that it counts in the update: 8, 9, 0, 0, 1, 2, 1. With a discontinuity every 12 s, a rewind then froze for the remaining 33 s of the test, and with the tags not at all.
  A higher `EXT-X-DISCONTINUITY-SEQUENCE` would make hls.js discard its timestamp offsets of the earlier part, and no request tells the two players apart. Never skipping a discontinuity would end the saving at the first advertisement.

## Results

Reloads of a window of 2 hours take 3 kbit/s. The [edge's CPU time](../docs/performance.md#stock-hls-players) is 4% above a live viewer's at 2.5 Mbit/s, and 2% at 400 kbit/s (two runs), both within the noise.
A first freeze of video.js was blamed on the timeline numbers, but it remained with the tags: see `video_js_resumes_early_before_discontinuity` in [the players' limits](bug-stock-player-limits.md).

## Rejected: substitutes for each viewer

A live playlist lowers a viewer by listing another rendition's segments. The first design kept that for the newest entries, and let older ones return to their own
rendition. hls.js compares the path of every segment that two playlists share (`mapFragmentIntersection`), and rejects the playlist at a difference. It ignores a query,
but keeps the old initialization section, so a substitute in the query would decode wrongly. A session would thus have to remember all its substitutes, and get its
own rendering of 3,600 entries at each change of rendition, which happens most on a full edge. A rewind viewer is lowered like a replay's instead: by its floor, and then by a refusal.

## The next stream

The playlist first listed the newest stream, as a live one does. A viewer that was 2 minutes behind saw `EXT-X-ENDLIST` and played on, but after the channel had started again,
its next change of edge loaded the new stream: hls.js jumped there, and video.js froze for the remaining 10 s of the test. The name now has the join's discontinuity number, as a replay's has.
The ticket's time would not reach the CDN. The previous stream's end would give all viewers one name, but a steering node that had missed it would send them to an earlier stream.
Edges still render one text for all numbers of the newest stream; the CDN caches one for each.
