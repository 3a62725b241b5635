package node

import (
	"net"
	"net/netip"
	"slices"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// splitListenAddress requires a valid entry.
func splitListenAddress(entry config.Node) (isWildcard bool, port string) {
	host, port, _ := net.SplitHostPort(entry.ViewerListenAddress)
	return host == "" || net.ParseIP(host).IsUnspecified(), port
}

// changesViewerAddress reports whether a process with next would not answer at the URLs that one with current has given its viewers.
func changesViewerAddress(current, next config.Node) bool {
	_, currentPort := splitListenAddress(current)
	isWildcard, nextPort := splitListenAddress(next)
	isReachable := next.ViewerAddress == current.ViewerAddress || next.ViewerListenAddress == current.ViewerListenAddress || isWildcard && nextPort == currentPort
	// With its first service address, a node stops listening on the machine's address, to which a cached name still resolves.
	hasFirstServiceAddress := next.HasServiceAddress() && !current.HasServiceAddress()
	return !isReachable || hasFirstServiceAddress || slices.ContainsFunc(current.ServiceAddresses.List(), func(address netip.Addr) bool { return !slices.Contains(next.ServiceAddresses.List(), address) })
}

// abandonsAddress is changesViewerAddress, unless other nodes have or can take the former address. They use the port of its next owner.
func abandonsAddress(current, next config.Node, status *loadreport.AddressStatus) bool {
	_, currentPort := splitListenAddress(current)
	_, nextPort := splitListenAddress(next)
	hasOtherServer := status != nil && (status.HasSuccessor || status.Holder != "" && status.Holder != current.Name)
	return changesViewerAddress(current, next) && (!hasOtherServer || nextPort != currentPort)
}
