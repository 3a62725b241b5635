// Package feed is the read protocol that origin replicas and shields serve: a
// pushed timeline, ranges of older entries, and segments by digest.
//
// # Protocol
//
// HTTP/1.1 over mutual TLS, with GET under /feed/v3/. Replicas and shields serve the same paths.
//
//   - timeline takes timeline_id, position. It returns a stream of frames: what the caller lacks, then each change, and a
//     heartbeat after 250 ms of silence.
//   - entries takes channel, from, count (at most 4,096). It returns one frame with the retained entries in that range.
//   - find takes channel, offset_ns. It returns one frame with the entry that far behind the live point.
//   - segments/DIGEST takes channel, sequence, length, priority (live or replay); optionally index, bitrate, hedge (true if the
//     client preferred another node), and a byte range from start to before end; from an edge, its name as edge, or the edge that
//     failed it as abandoned. It returns the bytes, after any number of 102 Processing. If they are still arriving the body can
//     end early, and the client continues with start. A referral is an error with the header Spillway-Referral.
//   - upcoming takes channel, sequence, index (among the entry's renditions, then tracks). It returns the bytes, once the entry
//     exists. unavailable after 10 s, or for a gap.
//   - health: 200 if the node's confirmation is at most 500 ms old. A replica without BBR adds the header Spillway-Prefer-Ranges.
//
// A frame is a 32-bit big-endian length and a payload, which internal/distribution/feed/encoding.go defines. With deflate=true
// in the query, a payload of 1 MiB or more is compressed with DEFLATE, and the length has its highest bit set. The position grows
// with the origin's log. The timeline ID changes only when all three replicas are wiped; relays then drop their mirror and follow
// the new one, and edges end their sessions. An error's Spillway-Error header is unknown-channel, expired, overloaded or
// unavailable. Only the first two are definite.
//
// # Due time
//
// A save's offset is its time minus the entry's end on the timeline. The due time is that end plus the lowest offset of the last
// 8 saves, and never after the save. A save that follows the previous one within a quarter of its duration is part of a backlog,
// and does not count. Three things make the due time follow a delay sooner:
//
//   - An entry that follows an end, or the first of an encoder that has restarted or taken over, adopts all of the delay.
//   - Two saves share a delay of over 0.9 target durations, within 0.12. All of it is adopted.
//   - Three saves share such a delay. The part above 0.9 target durations is adopted.
//
// A save never precedes the due times that viewers know by more than 400 ms. A replica holds an earlier upload, with its segments
// on disk, until every viewer expects it or has played all that it had. The entry's due time counts from its arrival, so viewers
// learn the new cadence before the saves follow it, and have up to one segment less buffer until then. Nothing is held that is
// over three target durations early, or on a channel that has never had two saves in real time, such as a history.
package feed
