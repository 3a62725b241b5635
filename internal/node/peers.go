package node

import (
	"context"
	"net"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// ConvertToPeer describes an edge of the configuration, which is in the region with regionName.
func ConvertToPeer(regionName string, edge *config.EdgeNode) loadreport.Peer {
	return loadreport.Peer{Name: edge.Name, Region: regionName, NodeAddress: edge.Address, HTTPSHost: edge.ViewerAddress, HasServiceAddress: len(edge.ServiceAddresses) > 0}
}

// MeasureRoundTrip returns the duration of a TCP handshake with the node at address, or 0 and an error.
// That node's process does no work, because SystemNetwork accepts a connection only with its first data.
func MeasureRoundTrip(ctx context.Context, network Network, address string) (time.Duration, error) {
	host, port, _ := net.SplitHostPort(address) // The configuration is valid.
	addresses, err := nodeHosts.ResolveHost(ctx, host)
	if err != nil {
		return 0, err
	}
	if len(addresses) == 1 { // Another lookup would count as distance. With two addresses, the dialer must choose.
		address = net.JoinHostPort(addresses[0].String(), port)
	}
	startTime := time.Now()
	connection, err := network.DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, err
	}
	rtt := max(time.Since(startTime), 1)
	if socket, isSocket := connection.(interface{ SetLinger(seconds int) error }); isSocket {
		_ = socket.SetLinger(0) // Without the reset, the node logs a failed TLS handshake.
	}
	connection.Close()
	return rtt, nil
}
