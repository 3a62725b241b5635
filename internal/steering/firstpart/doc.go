// Package firstpart decides which symbols of a viewer's first part a steering node sends with
// its ticket, so that playback starts after one round trip. It has no I/O or clock.
// docs/reference/security.md argues its bounds, and journal/first-part.md compares the options.
//
// # When and how steering sends media
//
// Steering may send an unproven address only three times what it has received. The viewer has two ways to earn a first part:
//
//   - Padding: A 1,200-byte copy of its request every 4 ms until the first reply, at most 15. Each copy earns three symbols, and
//     every third is also answered with the ticket. A first join does this.
//   - Address proof: One small request with its previous ticket. A prepared join, a change of channel and a seek do this within
//     20 minutes.
//
// A browser's WebTransport handshake proves its address. Steering sends it the whole first segment, with a third more as repair,
// once per connection.
//
// Steering sends the part's source symbols and an eighth more as repair. Further padded copies earn up to 16 global repair
// symbols, which keep a slow link busy until the edge answers. Steering omits those when its budget is short. Each copy of the
// Attach tells the edge how many symbols of the first part the viewer still expects to lack.
//
// A viewer gets no media if its edge might refuse it: the region has under 5% of its slots free, fewer free slots than twice its
// joins since the last load reports, or a demand of over 1.5 times its capacity. docs/reference/protocol.md lists the other cases.
package firstpart
