// Package hls serves a channel's timeline from an edge as HTTP Live Streaming, and with the same sessions as DASH.
//
// # Sessions and renditions
//
// The first request for a playlist or a segment admits the viewer, and 4 target durations without a request or a response end its
// session. Its slot is free after half that time, or 0.5 s after it closes a kept-alive connection; if it returns, it needs a
// free slot. Admission, grants and eviction are those of every transport. A viewer whose share is below its rendition gets the
// first of these that applies:
//
//  1. Its live playlist lists a lower rendition's segments, such as ../1/123.m4s, until the edge has room again. They must have
//     the same codecs, audio configuration, video range and keys. Only browsers get this in fMP4, and Apple's players never. On
//     one edge, a listed URI never changes; another edge can list the same file name in another rendition.
//  2. It keeps the lowest rendition of its codec that its playlist can list, which counts as its floor. The edge allows that
//     while all floors take under half of their capacity, or 90% for a pinned player.
//  3. Its segment is refused, so that it steps down by itself. One step per segment is enough.
//
// A busy edge ends the blocking reloads of one segment at different times, so that each player measures its own link and not its
// share of the edge. A reload ends no later in the segment interval than the viewer joined.
//
// A refusal has Retry-After. Its status is 429 for a script player and 503 for others: hls.js changes the variant only after the
// first, and Media3 after the second.
//
//   - The viewer does not fit, or the edge is leaving: A refusal, if the viewer is not admitted yet or was evicted. On the last
//     pathway of a playing viewer, the first refusal for lack of room comes after 2.5 s, so that the manifest can move the player
//     before it stops.
//   - The session downloads faster than 1.25 times real time, after a burst of 3 segments per variant, and at least 24: A delay,
//     of which at most 0.6 target durations precede the first byte, and then a refusal. One ticket is one viewer's share, however
//     many people use it.
//   - The edge is leaving, and a script player has waited 1 s for a segment from upstream: 503 with Spillway-Move, so that hls.js
//     repeats the request on its current pathway.
//
// The browser player reads these response headers, besides those in docs/reference/hls.md.
//
//   - Spillway-Move: The edge is leaving.
//   - Spillway-Target, Spillway-Tracks: With reload=blocking: that segment's own target duration, and its TRACK names. A player
//     that knows other tracks should join again.
//   - Spillway-End: With reload=blocking, and on the CDN: the media time of the live point, in milliseconds.
//   - Spillway-Turn: A blocking reload with turn=player ends at once. The player should wait this many milliseconds before it
//     requests the segment.
//   - Spillway-Loss: The fraction of the session's recent packets that TCP retransmitted while the path had no queue, without
//     those that arrived twice.
//
// # Moves
//
// An edge of another region serves the steering manifest, because it must outlive the primary and the backup. With one region, a
// third edge does, on another host if there is one. It polls both for the viewers that should move, holds each manifest request
// for about 2 s while nothing changes, and sets a TTL of 1 s. Its configuration must list them.
//
// The node of the join answers the first manifest, first-steering.json, because a player without a TTL repeats a failed request
// only after 300 s. It redirects Shaka Player to the manifest's edge if the primary does not work.
//
//   - The primary is silent for about 1 s, is leaving, was removed by a reload, has evicted or refused the viewer, or does not
//     hear from it: The backup, or the manifest's edge if the backup is silent too. Steering chooses once the moves of 2 s would
//     fill a quarter of that edge's room.
//   - Rebalancing has chosen the viewer: Steering chooses, and may keep the viewer where it is.
//
// An edge does not hear from a viewer if an acknowledgement or a reload is about 1 s overdue. On a path with over 1% loss it
// waits 2 s more, unless a tenth of its viewers have become silent too.
//
// An edge that gets no answer asks up to three others to poll for it, so that a fault of its own link moves nobody. It polls all
// failed edges together five times a second, and learns other edges' addresses from its own steering nodes. The manifest ranks
// full edges after those with room, and never prefers a CDN that fails the probes of all steering nodes.
//
// After a silence or an eviction, a script player spends one manifest on a temporary pathway to the new primary. Its first
// playlist gets status 409, which makes hls.js step down one rendition and abort any request that the old edge will never answer.
//
// A leaving edge answers every request of a pinned player with status 301 and the same path on another edge, which it chooses
// likewise. If none has room, it keeps serving the player. Chromium's own player fails at a redirected segment, so only its
// playlists are redirected, and it gets its segments also after the deadline of a drain. It never reloads a playlist that has
// ended.
//
// In the last 3 target durations before it exits, or the second half of a shorter drain, an edge refuses every player that is not
// pinned. Media3 before 1.11 has no Content Steering, and takes another variant only after such a status.
//
// An edge that the multivariant playlist does not list is added with PATHWAY-CLONES. A player that has passed over a clone gets a
// listed edge whenever one works. RELOAD-URI passes the manifest on when its edge drains, or the viewer moves to that region.
//
// # Path measurements
//
// The edge reads TCP_INFO every 50 ms while a connection sends. Each segment gives the viewer's client network one sample of RTT
// and loss. All acknowledged bytes count in the capacity estimate. TCP fills the queue of any bottleneck, so a viewer counts as a
// sign of a congested uplink only if its RTT is 25 ms above its minimum while it gets under half of its best recent rate.
//
// BBR ignores loss. If over a quarter of a viewer's packets are retransmissions while its path has a queue, the edge therefore
// paces all its connections just above the delivered rate for 5 s. It restarts BBR on a connection whose estimate has fallen far
// below the viewer's goodput.
//
// As far as the player allows, a live playlist lists only renditions that arrive in time:
//
//   - 30 ms or more, not measured yet: What 2.5 Mbit/s deliver before the segment is played.
//   - With loss: What 80% of its goodput delivers by then.
//   - 30 ms or more, with random loss: Also what the edge's slow radio links deliver within the lag limit. A reload waits up to
//     1.1 s for the next entry.
//
// # Caches
//
// A request of an admitted viewer repeats little work (journal/hls-request-cost.md). Revocation, countries, address prefixes and
// session limits are still checked at each one.
//
//   - An opened ticket, with its session and its latest steering manifest: Until the keys change, for a minute at most, and never past its expiry.
//   - A channel's live window and playlists: Until its next entry or revision.
//   - Parsed paths and queries, and the positions of files: They depend only on their keys, in tables of fixed size.
//
// # Limits of requests
//
// A session may fetch 2 playlists and initialization sections per variant, and at least 16, in a target duration, after a burst
// of twice that. Further requests are delayed, and then refused. A connection whose response takes over 6 target durations is
// closed.
package hls
