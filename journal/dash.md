# DASH from the saved segments

## Problem

HbbTV specifies DVB-DASH, and PlayReady on Roku needs DASH. A valid token's `index.mpd` got status 403.
The aim was an MPD without a second copy of tickets, sessions, grants, moves or the CDN's rules.

## Where the MPD is served

Steering redirects the join to the edge, and all files stay under `/hls/TICKET/`. The overload gate, the CDN's configuration and the steering manifest then needed almost no change.
Serving the first MPD from steering would save one round trip, but needs the replay window there, and a second renderer's cache. Rejected.

All parameters are in the MPD's file name. dash.js drops the query of a cloned `Location`, and the CDN passes none on.

## Periods

`Period@start` and `presentationTimeOffset` must not change while the period's first entry leaves the window and then expires.

| Option | Result |
|---|---|
| Derive both from any entry | They change by rounding with each entry, and the start is unknown. |
| Look the first entry up in the replay window | Every live viewer would depend on the origin, and the period moves after two hours. |
| Carry it in `Location` | ffmpeg and VLC ignore that element, and viewers on the CDN would share nothing. |
| The origin copies it into each entry, like the container change | Chosen: `media.TimeOrigin`, about 25 bytes in the feed. |

All tracks have the video's offset in seconds. Per-track offsets from the entry's start would shift video with B-frames against its audio, since an entry has only decode times.

## The clock

Media time falls behind the wall clock at each outage, because only one segment of filler is saved for a long pause. The encoder's clock drifts too.

- A new period after each outage needs the pause's length. Dates can step by an hour at a takeover, and save times cannot tell a backlog from a pause. A wrong guess could never be undone, because periods cannot overlap.
- Chosen: presentation time is media time, `availabilityStartTime` is fixed at each viewer's join, and `timeShiftBufferDepth` grows by the lag. Both browser players resume after an outage of 18 s with a freeze of 16.5 s. A seek to the live edge after an outage waits for that lag once.

The first version took the delay from the HLS start position. That rounds to whole segments, and gave 4 s: a player that polls then had as little as 0.5 s of margin. It is now three segments minus the age of the newest.

## The end

A dynamic MPD with a duration never ended dash.js. A static one makes it stop requesting at once, which would cut off a viewer that is behind. The first fix changed the type once the session had requested the last segments. Shaka Player then shifted its periods by the start of its seek range, and never ended.
The ended MPD now stays dynamic, and its `Location` names a static one once the session has requested the last segment. Shaka Player shifts nothing if a dynamic MPD has had the duration first. That duration is the shorter of video and audio, or it waits for the rest.
Shaka Player still missed two ends. Its debug log and source showed why.

| Case | Cause | Change |
|---|---|---|
| A replay or rewind over 10 s behind | With `mediaPresentationDuration` in a dynamic MPD, it caps the time for which it buffers at the duration minus its delay. It froze 10 s after the stream's end, and lost the rest of the replay. | The last period has the duration. The MPD has it only once the last segment has been requested. |
| Live on the CDN | The ended MPD was not reloaded, and only dash.js follows the expiry event. | It is reloaded after the lag limit, when a live viewer has played everything. |

**Wrong guess:** that the first case was only a missing event, as its test said. Omitting the attribute from the static MPD too left dash.js without an end.

A replay or rewind on the CDN can be any time behind, also through a pause, and the CDN has no session. A reload of the static MPD would cut dash.js off, and both players reload the same `Location`.
So that MPD is not reloaded, and Shaka Player plays to the last picture without reporting the end (`shaka-misses-end-of-dash-replay-on-cdn`).

## Addressing

`$Number$` cannot skip a gap without `S@n`, which dash.js does not read, and audio has its own numbers. With `$Time$`, the edge finds the entry from the time origin with one binary search.
dash.js looks for the next segment 10 ms after the last one's end, and waits for ever at a hole, so a segment is listed up to its successor.

Filler and the late media that replaces it have one URL. Filler is therefore `no-store` in DASH, and has a lifetime of 1 s on the CDN.

## Lowering a viewer

Removing a `Representation` within a period is forbidden, and ffmpeg fails on it. A refusal makes dash.js leave the edge instead of stepping down.
A browser takes an initialization section in any append, so the edge sends the lower rendition's saved segment whole. It must then do so for the rest of the session, and on the next edge.
The CDN cannot, so a lowered viewer that moves there relies on its player's recovery from a decoding error. That case was not run.

## Failover of dash.js

Its source shows why it froze for 19 s in an earlier prototype, and worse: after a failed reload of the MPD, `isUpdating` stays set, and it never reloads again. Its blacklist of locations is never written.
One path ignores that flag, the event `urn:mpeg:dash:event:2012`. The MPD has two of them, 1 s and 0.25 s before its last segment ends. Each update moves them, so they occur only after a failure, and dash.js then asks the edge that the steering manifest prefers.
It froze for 0.1 s at a silent edge and for 1.3 s at a killed one. A segment that is in flight at a silent edge still costs its timeout of 20 s.
Shaka Player froze for 7.6 s at a silent edge, in its connection timeout.

## ffmpeg and VLC

- Both reload the URL of the join, ffmpeg before every segment of every track. Each reload was a placement and a session. Both return a cookie, which now holds the MPD's URL.
- ffmpeg starts a minute before the end of the MPD, which was the oldest entry of the live window. After 2 s of probing that had left the window, and it skipped every second segment from then on. Its MPD now begins at its start position and grows to 16 entries.
- It requests the segment after the last listed one by its expected time. By its source, it would request that again after the next reload. The edge holds its reload, and answers an unlisted segment with 404 once it exists.
- It resolves relative URLs against the join's URL, not the redirect's. On the CDN, steering therefore redirects its files too.
- VLC reloads at most every 5 s, and stalled at each reload with a delay of 6 s. It gets 5 s more.

## Clear Key

With the common system ID and a `pssh` box, dash.js passes the box to `generateRequest` as key IDs, and fails. DASH-IF's ID with `default_KID` works in both players. With rotating keys there is no default key ID, and only Shaka Player plays.

## Multiplexed audio

dash.js reports "No streams to play", and DVB-DASH forbids it. Shaka Player and VLC play it. Splitting at the edge would rewrite each segment, also encrypted ones, so it is left to the encoder.
