// Package viewer is the viewer's state machine: it joins, assembles and verifies
// segments, keeps the playhead within the live lag limit and changes edges.
//
// It has no I/O, clock or goroutine. The host passes the time, as a duration on
// any monotonic clock, to every method, and reads GetDeadline after each call.
// A datagram may be passed with its arrival time, even if a timeout has run since.
//
// # The join
//
// A segment has four parts, or one if it is shorter than 32 symbols (about 36 kB). A part is a byte range with its own digest and
// its own blocks of the erasure code. The first is the longest. Every server derives the same symbols from a segment, so a viewer
// combines those from steering, from an edge that has failed and from the next edge.
//
// A viewer delivers a later segment whole if it can. It delivers an incomplete one only an eighth of a segment duration before it
// plays. From then on, no edge replaces that segment by another rendition.
//
// # The first segment
//
//   - Live, plays parts: The newest that was due at least 0.85 segment durations ago, or 0.55 for a browser. Playback starts at
//     its beginning.
//   - Live, needs whole segments: The newest that is at least 1.7 segment durations old on arrival, or down to 1.2 on a network
//     of slow links. Playback starts inside it, 1.95 segment durations after it was due.
//   - Replay: The one at the requested offset or wall-clock time. Playback starts at its beginning.
//
// It is in the lowest rendition. The edge sends it at the rate of the viewer's previous session, or else at that of its client
// network. For an unknown network it assumes that the segment takes one round trip, within 8 to 50 Mbit/s. If a network's slow
// links need over a quarter of the segment's duration, a viewer that plays parts gets their rate. The second segment can already
// be in the highest rendition.
//
// # Global repair
//
// A segment of about 36 to 440 kB also has 64 global repair symbols. Each replaces one lost source symbol in any part, or above
// 220 kB in the last three or two parts. They decode once there is one for every source symbol that the incomplete parts lack. An
// edge sends a join's first segment in this order:
//
//   - Source symbols, part by part: Those that steering has not sent. A part has repair of its own only if a slow link plays it
//     before the transfer ends, or if no global symbol covers it.
//   - Global repair: Enough for the network's loss in 99.9% of joins.
//   - Trailing global repair: What the queues of the network's slowest links may have dropped. It is sent at their rate, for at
//     most one round trip.
//
// go test ./internal/viewer -run '^$' -bench Start -benchtime 1x simulates joins on many kinds of links.
//
// # Phases
//
// internal/viewer/phase.go defines the phases. A session that the viewer already has continues in every phase.
//
//   - Joining: Repeats the request, with backoff. Once the answer is overdue, each copy goes to one other node and one other
//     region. Next: Attaching with a ticket, or Holding if the old edge is still being probed. Waiting after a refusal.
//   - Holding: Sends nothing. Next: Attaching when the old edge has failed. Streaming if it answers.
//   - Attaching: Repeats the Attach likewise, and adds the next candidate when the answer is overdue, but not while symbols
//     arrive. The wait after the last one doubles with each unanswered ticket, and so does the interval between copies, up to 1
//     s. Next: Streaming on admission. Joining when no candidate is left, or Waiting after the third refused ticket.
//   - Waiting: Waits for the server's retry time. Next: Joining.
//   - Streaming: Has no request pending. Next: Joining when the edge misses probes or asks for a move.
//
// Each join reply echoes the send time of its request, so the round-trip time is measured anew at every join and move.
//
// # Invariants
//
//   - A date or offset is resolved once, to a sequence number.
//   - The viewer regains its buffer after a fault.
//   - An unauthenticated datagram changes no state that an authenticated one cannot correct.
package viewer
