// Package wire encodes the datagrams that viewers exchange with steering nodes
// and edges.
//
// # Messages
//
//   - Join, JoinReply: viewer and steering. The playback token without its signature; a ticket, a session secret and up to three
//     edges, or a refusal.
//   - Attach: to edge. The ticket, where to start, which symbols the viewer already has, and what it knows of its link.
//   - TicketUpdate: to viewer. The session's ticket under the current key, and the edge's time. It is sent 12 times after a
//     rotation, and for a ticket or renewal that seems over 5 s old.
//   - TagPage: to viewer. Up to 880 bytes of a list of tags that does not fit an Announcement.
//   - Challenge: to viewer. A cookie that the viewer echoes to prove its address.
//   - Refusal: to viewer. A reason and a retry time. During a session, it ends the session.
//   - Announcement: to viewer. One transfer: sequence number, rendition, length, tag, key and the digest of each part, or a gap.
//     It contains a Status.
//   - Symbol: to viewer. One Reed-Solomon symbol of the encrypted segment.
//   - AddressedSymbol: to viewer. A session ID, and then a whole Symbol datagram.
//   - Status: to viewer. The live point, when the edge will next send, and the flags Late, Move, Rebalance, Overloaded and Ended.
//     After a save that is 250 ms ahead of its due time, during a backlog, and when the target duration falls, it is pushed three
//     times.
//   - Feedback: to edge. The next sequence number and its deadline, the number of symbols that each block lacks, the arrival log,
//     a count of ECN marks, and the viewer's playback figures.
//
// # Symbols
//
// A Symbol datagram is the same for every viewer, on every edge. An edge therefore builds it once and sends it without a copy.
//
//   - 1 byte: Version and type.
//   - 4 bytes: Tag, which is derived from the segment's key.
//   - 1 byte: Block. A block has up to 128 source symbols, and lies within one part. The number after the last block marks a
//     global repair symbol.
//   - 1 byte: Index. Any set of symbols as large as the block's source recovers the block.
//   - 256 to 1,152 bytes: Payload.
//   - 12 bytes: MAC (AES-GMAC) of all the bytes before it.
//
// A viewer accepts a Symbol only from the address of its edge or of a candidate. It keeps up to 256 symbols for a second if their
// Announcement has not arrived.
//
// A program that runs several viewers behind one address and port cannot tell their Symbols apart. It sets SharesAddress in the
// Attach, and gets AddressedSymbols, which the edge must copy. Steering always sends that form.
//
// # The arrival log
//
// Symbols carry no packet number or send time. Instead the viewer lists the tag, block, index and arrival time of each one, to 32
// µs, in about one or two bytes. The edge remembers what it sent and when, and derives loss, delay, reordering and the link's
// rate. It ignores an entry that names no symbol in flight.
//
// A cumulative count reveals a lost Feedback, so its symbols are not taken for lost. A viewer repeats its last log until the next
// symbol arrives.
//
// # Protection
//
// Control messages between viewer and edge are sealed with AES-128-GCM under the ticket's session secret. The nonce is explicit:
// a 64-bit prefix that each end draws afresh for each session, and a counter. Feedback echoes the edge's prefix, so it cannot be
// replayed into another session, and the edge ignores a counter that does not rise.
//
// A segment is encrypted with AES-CTR under a key that only the Announcement carries.
//
//   - A false symbol from someone without the segment's key fails its MAC. Only a new symbol with a valid MAC counts as a sign
//     that the edge is alive.
//   - Another viewer of the segment who can send with the edge's address makes one part fail its digest, or with global repair
//     all that it completes. They are sent again. After the second such report the edge sends AddressedSymbols, and the viewer
//     accepts no others.
//
// A ticket proves the IP address that steering saw. If it comes from that address, is under 5 s old, is newer than the edge
// process and is unused, and the Attach has this edge's ID as its cookie (8 bytes, big-endian), the edge sends the first segment
// at once. Otherwise it sends a Challenge. Until the first Feedback it sends nothing beyond that segment. A session follows a
// change of port at once, and a change of IP address after a Challenge. The edge then sends again what was in flight to the
// previous address.
//
// # Transfers
//
// The edge chooses each segment's rendition and pushes it, part by part. A session has two transfer slots, for even and odd
// sequence numbers. An Announcement with a newer transfer ID replaces the older one in its slot: that is how the edge abandons a
// late transfer for a lower rendition.
//
// Feedback cannot raise a session's cost without limit. Its long-run rate is at most 1.15 times its grant, or the real-time rate
// of the segment being sent if that is more. It starts at most 4 transfers per segment duration, or 2 a second if that is more,
// after a burst of 16, not counting expired entries. A transfer that is still open after 4 segment durations follows the viewer's
// current share.
//
// # What a viewer must do
//
//   - An Attach has no sealed answer: Repeat it. Each repeat is answered with the Announcement or a Status.
//   - The first sealed answer arrives: Send Feedback.
//   - Symbols arrive: Send Feedback every 60 ms, or sooner if the log reaches 600 bytes.
//   - One of the last symbols of an incomplete segment is followed by 13 ms of silence: Send Feedback.
//   - A transfer is unfinished and nothing arrives: Repeat Feedback every 60 ms.
//   - A transfer completes, a part fails its digest, or an Announcement arrives for a gap or a finished transfer: Send Feedback.
//   - Nothing arrives for 250 ms during a transfer, or for 250 ms past NextSend: Send Feedback with Probe, several times. If it
//     misses them even after steering has answered, or that answer has IsEdgeDown, attach to another edge with the next sequence
//     number.
//   - Several recent silences have cost over 12 probes, as on a full link: Repeat probes, joins and attach requests at intervals
//     of up to 1.6 s.
//   - A node answers after none has for 3 s: Close the session, and attach to the same edge with the same ticket before any
//     other.
//   - The token expires sooner by a TicketUpdate's time than steering has said: Renew it sooner.
//   - The latest Status has Overloaded: Repeat Feedback only once for each message from the edge. Probe only after NextSend, and
//     a third as often.
//   - The playhead passes the lag limit: Jump, and send Feedback with the new NextSequence. The edge drops older transfers. It
//     never skips by itself.
//   - A Status has Move: Attach to another edge, then close this session. A later Status without it withdraws the request.
//   - A Status has Rebalance: Ask steering, and move only if it names a better edge.
//   - The viewer has skipped segments: Set NeedsTags in Feedback until an Announcement has Tags: the newest 880 bytes of the
//     encoder's tags, with their sequence numbers. The Announcement of a gap with tags always has them, as does that of a segment
//     after tags that the viewer is not known to have passed.
//   - A gap, or the segment after a skip, has HasTagPages: Delay its delivery, and send a TagRequest in each Feedback until the
//     list is whole. The edge answers with up to 10 TagPages per round trip, from the channel's newest 64 KiB of tags.
//   - An Announcement has HasTagBatches, and its Tags begin with the range that the edge holds, such as 70-90, which lacks
//     skipped entries: Deliver segments at once, without their own tags. Send a TagRequest for a batch from the first missing
//     entry, until the batches reach the newest delivered segment, and pause while 64 KiB wait for the next segment. A batch
//     begins with its range, and has whole entries: up to 10 TagPages, or one entry.
//   - The tracks change, or steering refuses the join after a seek: Close the session, and attach to the same edge with the same
//     ticket.
//   - The token is renewed: Ask steering for a ticket without candidates, under the session's ID. Repeat that ticket at the end
//     of a Feedback, at intervals that grow to 4 s, and of an Attach with the old ticket. The edge extends the session if the
//     channel and the subject match.
//   - Playback stops, or another edge is chosen: Send Feedback with Close.
//
// An Attach for a sequence number more than a minute beyond the live point is refused as outside the window: that viewer comes
// from a replaced timeline. While the edge's saves are irregular, as in a backlog, the refusal only sends the viewer elsewhere.
//
// The edge ends a session that is silent for 3 s before its first Feedback, or afterwards for 3 s plus one segment duration and
// for 4 s since its last symbol. After the edge's own process was suspended, every session has at least 3 s more.
//
// # Join exchange
//
// After the common header, strings have a varint length, and an edge ID is the 64-bit xxHash of its name.
// internal/protocol/wire/join.go defines every field.
//
//   - Join: Token without its signature, channel, network hint, region hint, bitrate limit, up to 8 failed edges, the reason for
//     the join, the current edge and bitrate, the request for a first part, a 16-byte tag and padding.
//   - JoinReply: Status, then a ticket and up to 3 edges (ID, UDP address, HTTPS host) or a retry time, then a 16-byte tag. An
//     acceptance without edges tells a viewer that asked to rebalance to stay. If the request allows it, the status has a flag
//     for a current edge that has failed the node's probe.
//   - Ticket: Version, 12-byte nonce, then under AES-128-GCM: session ID, session secret, channel, viewer address, issue time,
//     client network, candidates, demand, the token's subject and expiry, home region, reason, and the handshake delay of an HLS
//     join unless it is 0.
//
// Both tags and the session secret derive from the token's signature (one-step key derivation with HMAC-SHA-256), so the secret
// is not sent either (internal/protocol/auth/join.go has the inputs). The replies invalid_token and overloaded echo the request's
// tag instead. Until the viewer's address is proven, steering sends it at most 3 times the bytes that it has received.
// docs/reference/security.md describes tokens and key rotation.
package wire
