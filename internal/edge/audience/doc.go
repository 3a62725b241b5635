// Package audience turns what viewers report, or what the edge observes of a stock
// player, into the edge's qoe.Table and one Record per session. It does no I/O.
//
// # The figures
//
//   - Audience: Viewers that an edge serves. An HLS player counts until it has made no request for 1.25 segment durations; the
//     dashboard subtracts the expected excess, and marks the count as an estimate (audience_is_estimate), as status does. A
//     failed edge's viewers can count twice for 3 s.
//   - Frozen viewers: Viewers whose playhead is waiting for media now. Those that have lost their edge and are refused, and apps
//     that wait for dead edges, are estimated like waiting viewers. They, and others that have not resumed, count as audience and
//     stalled time too.
//   - Waiting viewers: The delays in steering's refusals, per second. That is the mean number of viewers between two attempts,
//     without those that count as frozen. Their wait so far comes from their requests; HLS players do not state it.
//
// A viewer can report anything, so the edge gives each session the weight of one viewer. It counts one start and one move. It
// accepts watch and stall time no faster than the clock runs, at most two stalls, skips or jumps a second, and no bitrate above
// the channel's highest. Its stall time never exceeds its watch time. Of an excess, as after a jump over minutes, only 3 s count
// later. Each of these limits has an allowance of 30 s, for the time between two edges.
//
// The modelled playhead starts with the first segment and runs at normal speed. It is frozen when it has played all delivered
// segments while the player downloads one, has failed to get one, or already has the newest. A player that leaves available
// segments unrequested counts as paused. A player that vanishes during a download looks frozen until the edge gives up. So the
// stalled time counts only once the segment is sent, or the player makes another request. A response that the player is still
// acknowledging a segment duration after it was sent counts as a download.
//
// The start time runs from the request to steering until the player has acknowledged its first segment, plus the TCP and TLS
// handshakes with steering and their retransmissions. It omits refused attempts and lost SYN packets, each of which costs a
// viewer 1 s or more. The node that sends the first segment measures it. When that is steering, the edge's session record has no
// start_ms.
//
// The edge does not learn why a stock player moved, so every such move counts as a failover. A live player that has never stalled
// is at most 4 segment durations behind the newest segment. If the player asks for an older one, the difference counts as a
// stall.
package audience
