// Package takeover keeps a service address reachable after its node has failed. It runs in `spillway cluster`, and connects the
// decisions of package lease to the other machines, the kernel and the local node. docs/guides/service-addresses.md describes it.
//
// # The kernel's state
//
// A member applies only the changes of its duty. Another goroutine compares the interface, the addresses and the rules with that
// duty four times a second, and repairs them. A machine that cannot do so, or whose takeover.command fails, releases the address.
//
// # Successors
//
// The new holder divides the viewers by a hash of their IP address among up to 12 successors, in proportion to the viewers that
// each can still admit. It forwards their inbound packets, and each successor replies directly, within its own limits. One that
// is 95% full redirects further viewers to an edge that is under 90% full. If a successor fails or drains, only its share moves
// again. Content Steering leaves these viewers where they are. Native viewers fail over by themselves, as without service
// addresses.
//
// Before each response of several packets, an edge sends its header, the segment's name and the connection's sending key to two
// other edges, over mutual TLS. A successor fetches that, sends the bytes that the viewer lacks, and admits its session. It
// resets a connection that has no such response, and all of a steering node's. spillway_edge_replicated_responses_total and
// spillway_edge_taken_over_connections_total count the results.
package takeover
