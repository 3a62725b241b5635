package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// useSteeringName makes the cluster's steering node the region "named", whose lookups call lookUpName with the node's address.
func (c *testCluster) useSteeringName(lookUpName func(context.Context, netip.Addr) ([]netip.Addr, error)) {
	address := netip.MustParseAddrPort(c.options.Regions[0].Steering[0])
	c.options.Regions = []Region{{Name: "named", Steering: []string{fmt.Sprint("steering.test:", address.Port())}}}
	c.options.lookUpHost = func(ctx context.Context, _, host string) ([]netip.Addr, error) {
		if host == "steering.test" {
			return lookUpName(ctx, address.Addr())
		}
		return []netip.Addr{netip.MustParseAddr(host)}, nil
	}
}

// addSilentRegions puts count regions before the others, whose nodes accept connections and never answer.
func (c *testCluster) addSilentRegions(count int) {
	for range count {
		listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		c.t.Cleanup(func() { _ = listener.Close() })
		c.options.Regions = append([]Region{{Steering: []string{listener.Addr().String()}}}, c.options.Regions...)
	}
}

func TestRegionWhoseNameFailsAtFirstIsUsedLater(t *testing.T) {
	for name, failLookup := range map[string]func(context.Context) error{
		"error":     func(context.Context) error { return errors.New("server failure") },
		"no answer": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			var lookupCount atomic.Int32
			cluster.useSteeringName(func(ctx context.Context, address netip.Addr) ([]netip.Addr, error) {
				if count := lookupCount.Add(1); count == 1 || count == 2 && name == "error" {
					return nil, failLookup(ctx)
				}
				return []netip.Addr{address}, nil
			})
			cluster.addSilentRegions(1)
			cluster.openViewer(passAll).readSegments(2)
		})
	}
}

func TestTunnelReachesTheAddressOfItsSteeringNode(t *testing.T) {
	cluster := startCluster(t)
	// The system's resolver does not know the name.
	cluster.useSteeringName(func(_ context.Context, address netip.Addr) ([]netip.Addr, error) { return []netip.Addr{address}, nil })
	cluster.options.Transport, cluster.options.TLSConfig = TransportHTTPS, &tls.Config{InsecureSkipVerify: true}
	cluster.openViewer(passAll).readSegments(2)
}

func TestEdgeGetsATunnelBesideThoseOfManyRegions(t *testing.T) {
	cluster := startCluster(t)
	cluster.addSilentRegions(maxTunnelCount - 1)
	cluster.options.Transport = TransportHTTPS
	viewer := cluster.openViewer(passAll)
	viewer.readSegments(1)
	viewer.mutex.Lock()
	defer viewer.mutex.Unlock()
	for _, region := range cluster.options.Regions[:maxTunnelCount-1] {
		if address := netip.MustParseAddrPort(region.Steering[0]); viewer.network.tunnels[address] == nil {
			t.Fatalf("the viewer played only after its tunnel to %s had timed out", address)
		}
	}
}
