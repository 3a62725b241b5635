// Package selection builds one channel's timeline from the saved candidates of its encoder sessions.
// It has no I/O or clock, so every origin replica reaches the same decisions.
//
// An estimate may order media, but only a proof may discard it (proof.go). In the cases below, what the timeline
// leaves out is therefore kept as a copy among the missed media.
//
// # Ambiguous cases
//
//   - A takeover would skip time that a disconnected publisher may hold, or an outage has just ended: The origin waits up to 5 s.
//   - Two encoders stop within one segment of each other, with equally short last segments: Without shared timestamps, these
//     count as the same segment, unless one is its encoder's only segment.
//   - The next stream starts while the end of the last is in a disconnected spool: After 5 s, a discontinuity replaces the end
//     (journal/bug-standby-ends-running-stream.md).
//
// Shared timestamps align encoders whose delays differ by up to 30 s, also across the 33-bit wrap of MPEG-TS and a reset of their
// input's timestamps. A stopping encoder's short last segment yields to a standby's whole one. If an unknown standby's arrives after
// the end of the stream, it becomes missed media. So does audio that only the standby has for saved pictures. Without shared timestamps, those pictures are
// repeated if over half a segment lacks it.
//
// Equal timestamps within 30 s mean equal frames, so a new encoder with the channel's recent timestamps is a delayed standby. It
// has another input (journal/shared-timestamp-rewind.md) if it begins over one segment before the end of an encoder that it replaces
// on its publisher. It replaces none that a later session has continued, and prefers one whose timestamps and delay it continues.
// It also has another input if all others have stopped, and:
//
//   - the stream has ended, or the last encoder was on its publisher and is idle, or
//   - it begins at the last input's first timestamp, over one segment later, and the last encoder sent EXT-X-ENDLIST or was on
//     its publisher. After EXT-X-ENDLIST on another publisher, it first waits up to 10 s for that encoder's restart. If the last input
//     continues later, the two inputs are joined again, and the new encoder's first segments have been repeats.
//
// The origin tracks 32 sessions per channel, and holds up to 1,024 undecided candidates or 256 MiB for each. Further ones wait in
// the spool.
//
// # Invisible delays
//
// Without shared timestamps, an encoder that falls behind keeps the times of its original cadence, also through a restart of its
// publisher. A takeover skips or repeats these delays, which no receiver can see
// (journal/bug-takeover-misjudges-encoder-delay.md):
//
//   - Delay that an encoder has at its start, or when it resumes in real time after a pause of over 1.5 target durations and 1.5
//     s.
//   - Delay that it gains from a discontinuity or its publisher's restart until its next real-time interval.
//   - A backlog that it sends at under 1.25 times real time, or right after its source has skipped time.
//   - Short dropouts of its input without a discontinuity.
//   - Lag that it had before the other encoder started. If that arose in silences and is constant, it counts as stalls of their source, and the
//     segments that a takeover then leaves out are missed media with an alarm.
package selection
