package bench

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/bench/tcppath"
)

// listRelays returns the address at which each machine passes on the packets of other machines' HLS viewers.
func (r *run) listRelays() map[netip.Addr]netip.AddrPort {
	relays := map[netip.Addr]netip.AddrPort{}
	for machine, host := range r.Cluster.Hosts {
		relays[host] = r.cluster.GetRelayAddress(machine)
	}
	return relays
}

func (r *run) serveRelay(ctx context.Context) error {
	if !r.isDistributed() || !r.Scenario.HasHLSViewers() || len(r.cluster.LocalNodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(r.Scenario.Duration))
	defer cancel()
	var servers []netip.AddrPort
	for _, node := range r.cluster.LocalNodes {
		servers = append(servers, r.cluster.ViewerAddresses[node])
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp4", r.cluster.GetRelayAddress(r.Cluster.MachineIndex).String())
	if err == nil {
		err = tcppath.ServeRelay(ctx, listener, r.Cluster.Hosts, servers, !r.Playback.DefaultTCP)
	}
	if err != nil {
		return fmt.Errorf("relay the packets of HLS viewers: %w", err)
	}
	return nil
}
