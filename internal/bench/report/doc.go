// Package report measures a run as docs/reference/metrics.md defines. A Recorder turns
// viewers' events into a Result; the Results of all threads and machines
// merge; and Build turns their sum into a Report, which has text and HTML forms.
//
// # Definitions
//
//   - join_ms: From the scheduled join to the first complete, verified, full-size segment. The viewer has a playback token and
//     the steering addresses, and nothing else. A join belongs to the window of its scheduled time. One that is still waiting
//     when the viewer leaves or the run ends counts as 1e9, unless it has waited less than 1 s, in which case it is excluded.
//   - start_ms: From the scheduled join to the start of playback. Playback cannot start before the viewer has the verified bytes
//     of a segment from its beginning to a quarter of its length past the start position, or to its end. It equals join_ms for a
//     viewer of whole segments, and an unfinished start counts like an unfinished join.
//   - stall_ratio: (frozen_seconds + skipped_seconds) / time since the start of playback, summed over viewers. Skipped time is
//     media that a skip or jump passed, less what was already counted as frozen. It is counted in the watch time that follows the
//     skip, so the ratio is at most 1 in every window.
//   - bitrate_ratio: Played bitrate / reference bitrate, over viewers past their third segment; a frozen viewer plays 0. A
//     viewer's reference is the highest rendition within 85% of bandwidth x (1 - loss), or else the lowest. The sum of references
//     is limited to 85% of the real capacity of the working edges, so the ratio can exceed 1. It is null for a window in which
//     viewers at some time had no working edge.
//   - overhead_ratio: (IP bytes that edges sent to viewers + IP bytes of media that steering nodes sent) / verified segment bytes
//   - 1. In links and regions, bytes sent to a viewer that has left are not included.
//   - failover_ms: For each viewer of a dead, paused or partitioned edge: from the fault to its next complete segment, in the
//     window of the fault. A segment that was in flight from that edge does not count. A viewer that leaves first counts as 1e9
//     after 5 s, and is excluded before.
//
// The playhead is not taken from the client. It is derived from the delivery times of parts and segments, whose bytes are
// proportional to media time, and it freezes when the buffer is empty. The client contributes only its start offset, its jumps, a
// speed between 0.95 and 1.05, and any wait that it chooses. A wait before the first part delays the start, and any other counts
// as frozen.
package report
