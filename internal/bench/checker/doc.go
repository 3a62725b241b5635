// Package checker evaluates the five promises on what viewers and the publisher
// observed. It shares no logic with the nodes or the viewer, works while the
// run goes on, and keeps a few words of state for each viewer.
//
// # Conditions
//
// The checker decides the conditions from the scenario, the injected faults and the publisher's record:
//
//   - Could reach a server: A steering node of any region is alive or the viewer's own edge is working, and the link class's loss is
//     below 100%. Otherwise a native viewer still needs a notice every 5 s, which may say that no server answers.
//     The wait of a built-in player without Content Steering is excused while its edge's whole region is dead, until its
//     application joins again.
//   - Got a notice: The client reported that the next segment is late. A repeated notice that no edge answers does not count,
//     unless the viewer's own link has dropped two packets since its last segment.
//   - Could have been served: The channel's next save was at most 1 s overdue. The viewer's link had no burst of 1 s, and 85% of
//     its goodput covered the lowest rendition. The audience was below 90% of the slots of the edges that work, lose at most 25%
//     of their packets and have a working shield in their region. A steering node or the viewer's own edge was working.
//   - Synced copy: A replica's data directory has the segment's file, with the right length and no unwritten page (Linux 6.5 or
//     later). After the run the file is also hashed, and replicas get time to recover until they make no progress for 10 s.
//   - Dead edge: It is killed, restarting, paused, or partitioned from its viewers. If a viewer's next edge dies within the 5 s,
//     they start again.
//   - Has no edge: Its edge is dead, or returned less than 5 s ago; or its next event is a move other than a rebalancing one, a
//     refusal or unreachable.
//   - Had room: A steering node is alive and an edge is working. If the viewer was refused, the audience must also be at most 90%
//     of the working edges' slots. An edge has max_viewers slots, or fewer if its capacity does not give each 1.5 times the
//     lowest rendition.
//   - Had a stream: The viewer's next segment was acknowledged at most 4 s after the death, and a shield is working.
//   - Moved because of that death: A playing viewer moved within 5 s of any edge's death, although its edge and that region's
//     shields had no fault and its own link had not just dropped two packets in a row. A move that the client calls a rebalancing
//     one has the rules below instead, if it returns the viewer to its region or the viewer played below its reference.
//   - Rebalancing move: A playing viewer left an edge that had no outage, and either the client says that it rebalanced or
//     nothing else explains the move. So does an HLS viewer whose service address returns to its edge. The other explanations are
//     a fault of that edge or its shields, a refusal, a segment that is 1 s overdue, losses on the viewer's own link, and an edge
//     that asks a viewer to leave after limiting its rendition.
//   - Caused by a move: A stall or skip came within three segment durations, or one of the next two segments was below both the
//     former rendition and the viewer's reference. The link had not become slower, the new edge had no fault, and the stream was
//     on time. A lower rendition does not count if an edge of the new one's region had died since 3 s before the move.
//
// # History file
//
// --history writes one JSON object per line, about 300 bytes for each delivered segment. Times are nanoseconds from 0s, and
// regions, links, channels and nodes are indexes into the header's scenario.
//
//   - header, the first line: format version (2) and the expanded scenario.
//   - event: One viewer's join, attached, part, segment, skip, jump, retry_after, stream_late, unreachable, failed or leave. Each
//     viewer's events are in order; different viewers' are not.
//   - upload: The start or acknowledgement of an upload, with its digests.
//   - fault: A fault and its nodes.
//   - trailer, the last line: the bytes that each edge sent, the digests that were read back, and the copies that replicas
//     lacked.
//
// # Moves that count as violations
//
// Besides a slow failover, these count: a move from a healthy edge that has neither a cause nor a gain, and a rebalancing move
// that causes a stall, a skip or a lower rendition, that begins 3 to 10 s after an edge died in the region it leaves, or that
// follows another of the same viewer within 30 s. The bytes that an edge sends are counted before the emulated egress queue drops
// any.
package checker
