// Package auth implements playback tokens, the tickets that steering issues
// for edges, and the authentication of both ends of the join exchange.
//
// # Keys of the viewer protocol
//
//   - Request and reply tags: The token's signature, which is never sent, and the message. Known to: The viewer and steering.
//     Protects: The join exchange against forgery.
//   - Session secret: The signature, the request's tag and the ticket's nonce. Known to: The viewer and steering; edges read it
//     from the ticket. Protects: Every control message, including the Announcement in a join reply.
//   - Segment key: The first ticket key and the segment's digest, by HMAC-SHA-256. Known to: Steering, edges, and each viewer
//     that is sent the segment's Announcement. Protects: The segment's bytes (AES-CTR) and, through a derived key, each symbol
//     (AES-GMAC).
//
// A replayed request yields a new session secret, which its sender cannot compute. Steering and edges seal with the same secret,
// but each draws its own 64-bit nonce prefix. A segment key depends on the digest, and reveals nothing of other segments' keys. A
// segment that is sent with tags or tracks is a bundle. Its digest is the SHA-512/256 of its header and of its segments' SHA-256
// digests, so a key encrypts only one content. The digests of the parts travel only under the session secret, so a party that
// knows a segment key cannot change what a viewer plays.
//
// # Amplification
//
//   - Steering: The replies and symbols for one request have at most 3 times the UDP payload of its copies from that address and
//     port. Proof: A ticket that any steering node issued to that IP address in the last 20 minutes, and after this node started.
//     Each node accepts it once. What a proof allows: One first part with its repair: at most 73 symbols, or 87 kB. Up to 16
//     global repair symbols may follow, within the limit without a proof.
//   - Edge: A challenge or a refusal, each shorter than the request. Proof: An unused ticket for that IP address that is under 5
//     s old, or the answer to a challenge. Only the edge that the sealed request names accepts it, and only once. What a proof
//     allows: One transfer. Until the first Feedback it stops after the burst that passes 256 KiB, so at most 328 kB of symbols
//     are sent. Its Announcement is repeated for 3 s.
//   - Steering, over WebTransport: Only QUIC's handshake, which has the same factor of 3. Proof: The completed handshake, and a
//     request with a valid token. What a proof allows: One whole segment of the lowest rendition per connection, with its repair:
//     at most 344 symbols, or 406 kB.
//   - Edge, over WebTransport: The same. Proof: The completed handshake, and a ticket. What a proof allows: A session, as over
//     UDP.
//
// A ticket reaches only the address that it names, but it is not secret on the path. Each ticket that someone observes, or
// obtains while sharing the address, lets them make each steering node send that address one first part. That needs a valid
// token, or else a captured request that contains the ticket, which can be replayed to the other nodes. A node remembers 524,288
// used proofs per 20 minutes and ignores further ones, and steering.media_budget bounds all first parts and whole segments
// together. Once half of either is used, an address (an IPv6 /64) gets at most two first parts a second.
//
// FIPS 140-only mode refuses the protocol's explicit AES-GCM nonces and the salt of its key derivation. An overloaded steering
// node has no time to authenticate its refusal, so an observer can forge that. An observer can also tell that two viewers receive
// the same segment.
package auth
