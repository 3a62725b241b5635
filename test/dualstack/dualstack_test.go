// Package dualstack_test plays from nodes whose names have both an IPv4 and an IPv6 address.
package dualstack_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMain(m *testing.M) {
	testutil.InstallTestResolver()
	os.Exit(m.Run())
}

// addIPv6 replaces the host of address by a name that also has the IPv6 loopback address, and the port by one that is free there.
func addIPv6(t *testing.T, address *string) {
	ipv4 := netip.MustParseAddrPort(*address).Addr()
	wildcard, _ := nodetest.FindWildcardAddress(t, *address)
	_, port, _ := net.SplitHostPort(wildcard)
	*address = net.JoinHostPort(testutil.FormatDualStackName(ipv4, netip.IPv6Loopback()), port)
}

func TestViewersOfEitherFamilyPlayOverUDP(t *testing.T) {
	testutil.SkipWithoutIPv6(t)
	source := feedtest.NewSource()
	for range 20 {
		source.AppendRandom("final", 400_000)
	}
	var heartbeats sync.WaitGroup
	t.Cleanup(heartbeats.Wait)
	heartbeats.Go(func() { source.SendHeartbeats(t.Context()) })
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(deployed *config.Config) {
		region := &deployed.Regions[0]
		for _, address := range []*string{&region.Steering[0].ViewerAddress, &region.Edges[0].ViewerAddress, &region.Edges[0].Address} {
			addIPv6(t, address)
		}
	})
	deployment.Start("shield-1", relaytest.ServeSource(source))
	steeringNode := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	edgeNode := deployment.Start("edge-1", edge.Run).WaitUntilReady()
	mintToken := func(prefixes ...netip.Prefix) string {
		return testutil.RequireValue(auth.MintToken(steeringNode.GetTokenKeys()[0], auth.Claims{
			Audience: auth.AudienceUDP, Channels: []string{"final"}, ExpiresAt: time.Now().Add(time.Hour), Limits: auth.Limits{ClientPrefixes: prefixes},
		}))
	}

	for network, localAddress := range map[string]string{"tcp4": "127.0.0.1", "tcp6": "::1"} {
		t.Run(localAddress, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for _, address := range []string{steeringNode.GetNode().ViewerAddress, edgeNode.GetNode().ViewerAddress, edgeNode.GetNode().Address} {
				connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
				testutil.RequireSuccess(t, err)
				connection.Close()
			}
			// A socket that is bound to an address reaches only that family.
			options := client.Options{
				Token: mintToken(), Channel: "final", Regions: []client.Region{{Steering: []string{steeringNode.GetNode().ViewerAddress}}},
				ReplayOffset: 20 * time.Second, Transport: client.TransportUDP, LocalAddress: netip.MustParseAddr(localAddress),
			}
			readSegments(t, ctx, options)
			// A viewer with both families must use the one to which its token is bound.
			options.Token, options.LocalAddress = mintToken(netip.PrefixFrom(options.LocalAddress, 8)), netip.Addr{}
			options.TLSConfig = &tls.Config{InsecureSkipVerify: true} // The certificate lacks the dual-stack names.
			for _, options.Transport = range []client.Transport{client.TransportUDP, client.TransportHTTPS} {
				readSegments(t, ctx, options)
			}
		})
	}
}

func readSegments(t *testing.T, ctx context.Context, options client.Options) {
	stream, err := client.OpenStream(ctx, options)
	testutil.RequireSuccess(t, err)
	defer stream.Close()
	for segmentCount := 0; segmentCount < 2; {
		event, err := stream.ReadEvent(ctx)
		testutil.RequireSuccess(t, err)
		if _, isSegment := event.(client.Segment); isSegment {
			segmentCount++
		}
	}
}
