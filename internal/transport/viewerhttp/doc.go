// Package viewerhttp is the HTTPS server that steering nodes and edges offer to viewers.
//
// # Connections
//
// Edges speak HTTP/1.1, and steering nodes also HTTP/2, with TLS 1.2 or 1.3. Both use BBR and a minimum retransmission timeout of
// 50 ms (200 ms on an edge's connection whose retransmissions mostly arrive twice) where the kernel allows them. An edge keeps up
// to 4 connections per max_viewers plus 1,024, and a steering node 60,000. At that limit a new connection replaces the oldest
// unauthenticated one, first from an address that holds over a sixteenth of them. If those are under an eighth of all, it
// replaces one of the subject with the most. Authenticated viewers behind one NAT therefore never count together.
//
// An edge answers GET, HEAD and OPTIONS in an [httpsconn.Loop], where an idle connection has no goroutine and takes about 5 KiB. net/http
// gets a connection for good at a request with a body, an upgrade, Expect, HTTP/1.0, unusual syntax, or a header of over 8 KiB or 48 fields,
// and from the start with a CBC suite. The answers and limits are the same, but such requests cost several times as much.
package viewerhttp
