// Package routing_test checks which nodes and CDNs serve a viewer's address, and what they record of it, on every transport.
package routing_test

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/webtransport/webtransporttest"
)

const channel = "final"

var datagramTransports = []string{"udp", "tunnel", "webtransport"}

func TestMain(m *testing.M) {
	testutil.InstallTestResolver()
	os.Exit(m.Run())
}

// fleet is real steering nodes and edges below a live channel in memory. Their viewer addresses have both IP versions.
type fleet struct {
	*nodetest.Deployment
	t     *testing.T
	nodes map[string]*nodetest.Node
}

// newFleet has one node of each role in each region, and starts none.
func newFleet(t *testing.T, regionCount int) *fleet {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutIPv6(t)
	t.Parallel()
	return &fleet{nodetest.NewDeployment(t, nodetest.Layout{RegionCount: regionCount, ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}), t, map[string]*nodetest.Node{}}
}

// portMutex keeps two fleets from choosing one port of the IPv6 loopback address before either has bound it.
var portMutex sync.Mutex

func (f *fleet) addIPv6Addresses(deployed *config.Config) {
	isUsed := map[string]bool{"": true}
	for _, region := range deployed.Regions {
		for _, address := range []*string{&region.Steering[0].ViewerAddress, &region.Edges[0].ViewerAddress} {
			port := ""
			for isUsed[port] {
				wildcard, _ := nodetest.FindWildcardAddress(f.t, *address)
				_, port, _ = net.SplitHostPort(wildcard)
			}
			*address, isUsed[port] = net.JoinHostPort(testutil.FormatDualStackName(netip.MustParseAddrPort(*address).Addr(), netip.IPv6Loopback()), port), true
		}
	}
}

func (f *fleet) startNodes() {
	source := feedtest.NewSource()
	for range 6 {
		source.AppendRandom(channel, 400_000)
	}
	var origin sync.WaitGroup
	f.t.Cleanup(origin.Wait)
	origin.Go(func() { source.SendHeartbeats(f.t.Context()) })
	origin.Go(func() {
		for wait.Sleep(f.t.Context(), feedtest.SegmentDuration) == nil {
			source.AppendRandom(channel, 400_000)
		}
	})
	portMutex.Lock()
	defer portMutex.Unlock()
	f.Config.Edge.DrainTimeout = time.Millisecond
	f.UpdateConfig(f.addIPv6Addresses)
	testutil.RequireSuccess(f.t, f.Secrets.RenewCertificates(f.Config.ListViewerHosts()))
	runFunctions := map[pki.Role]node.RunFunc{pki.RoleShield: relaytest.ServeSource(source), pki.RoleSteering: steering.Run, pki.RoleEdge: edge.Run}
	for _, entry := range f.Config.ListNodes()[config.OriginReplicaCount:] {
		f.nodes[entry.Name] = f.Start(entry.Name, runFunctions[entry.Role])
	}
	for _, started := range f.nodes {
		started.WaitUntilReady()
	}
}

// writeFile overwrites a file beside the configuration in place, and returns its path.
func (f *fleet) writeFile(name string, content []byte) string {
	path := filepath.Join(filepath.Dir(f.ConfigPath), name)
	testutil.RequireSuccess(f.t, os.WriteFile(path, content, 0o600))
	return path
}

func (f *fleet) reloadNodes() {
	f.UpdateConfig(func(*config.Config) {})
	for _, running := range f.nodes {
		testutil.RequireSuccess(f.t, running.Reload())
	}
}

func (f *fleet) getHost(name string) string { return f.nodes[name].GetNode().ViewerAddress }

// visitor is a client with one source address.
type visitor struct {
	*fleet
	address netip.Addr
	subject string
	client  *http.Client
}

func (f *fleet) newVisitor(address string) *visitor {
	v := &visitor{fleet: f, address: netip.MustParseAddr(address), subject: "account of " + address}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: v.address.AsSlice()}}
	v.client = &http.Client{
		Transport:     &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	f.t.Cleanup(v.client.CloseIdleConnections)
	return v
}

func (v *visitor) mintToken(audience auth.Audience) string {
	claims := auth.Claims{Subject: v.subject, Audience: audience, Channels: []string{channel}, ExpiresAt: time.Now().Add(time.Hour)}
	return testutil.RequireValue(auth.MintToken(v.nodes["steering-1"].GetTokenKeys()[0], claims))
}

func (v *visitor) fetchURL(url string) (status int, body string) {
	return testutil.SendRequest(v.client, testutil.RequireValue(http.NewRequestWithContext(v.t.Context(), http.MethodGet, url, nil)))
}

func (v *visitor) formatJoinURL(steeringName, query string) string {
	return hlsformat.FormatJoinURL(v.getHost(steeringName), v.mintToken(auth.AudienceHLS), channel) + "?" + query
}

// joinOverHLS returns the multivariant playlist of the first join that is not refused.
func (v *visitor) joinOverHLS(steeringName, query string) (playlist string) {
	testutil.WaitUntil(v.t, steeringName+" accepts an HLS join", func() bool {
		var status int
		status, playlist = v.fetchURL(v.formatJoinURL(steeringName, query))
		return status == http.StatusOK
	})
	return playlist
}

// link carries datagrams between a visitor and one node.
type link struct {
	sendDatagram func([]byte) error
	received     chan []byte
	// consumed holds the datagrams that have left received.
	consumed [][]byte
}

// openLink returns a link that is closed when ctx is done.
func (v *visitor) openLink(ctx context.Context, transport, nodeName string) *link {
	network := map[bool]string{true: "udp4", false: "udp6"}[v.address.Is4()]
	server := testutil.RequireValue(net.ResolveUDPAddr(network, v.getHost(nodeName)))
	socket := testutil.RequireValue(net.ListenUDP(network, &net.UDPAddr{IP: v.address.AsSlice()}))
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	opened := &link{received: make(chan []byte, 4096)}
	var receiveDatagram func(buffer []byte) ([]byte, error)
	switch transport {
	case "tunnel":
		connection := testutil.RequireValue(tunnel.Dial(ctx, v.client, v.getHost(nodeName)))
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		opened.sendDatagram, receiveDatagram = func(datagram []byte) error { return connection.Send(datagram) }, connection.Receive
	case "webtransport":
		stream := testutil.RequireValue(webtransporttest.Dial(ctx, socket, server))
		opened.sendDatagram, receiveDatagram = stream.SendDatagram, func([]byte) ([]byte, error) { return stream.ReceiveDatagram(ctx) }
	default:
		opened.sendDatagram = func(datagram []byte) error { _, err := socket.WriteTo(datagram, server); return err }
		receiveDatagram = func(buffer []byte) ([]byte, error) { length, err := socket.Read(buffer); return buffer[:length], err }
	}
	go func() {
		for len(opened.received) < cap(opened.received) {
			datagram, err := receiveDatagram(make([]byte, tunnel.MaxDatagramLength))
			if err != nil {
				return
			}
			opened.received <- datagram
		}
	}()
	return opened
}

// exchangeDatagrams repeats a request until isAnswer accepts a datagram.
func (l *link) exchangeDatagrams(t *testing.T, buildRequest func() []byte, isAnswer func([]byte) bool) {
	testutil.WaitUntil(t, "a node answers a datagram", func() bool {
		testutil.RequireSuccess(t, l.sendDatagram(buildRequest()))
		for timeout := time.After(200 * time.Millisecond); ; {
			select {
			case datagram := <-l.received:
				if l.consumed = append(l.consumed, datagram); isAnswer(datagram) {
					return true
				}
			case <-timeout:
				return false
			}
		}
	})
}

// requestTicket asks for a first part too, and returns the first reply that does not ask for a retry.
func (v *visitor) requestTicket(transport, steeringName, regionHint string) (result auth.JoinResult) {
	credential := testutil.RequireValue(auth.ParseCredential(v.mintToken(auth.AudienceUDP)))
	testutil.WaitUntil(v.t, steeringName+" decides a join", func() bool {
		ctx, cancel := context.WithCancel(v.t.Context())
		defer cancel()
		join := testutil.RequireValue(auth.NewJoin(credential, wire.JoinRequest{Session: wire.SessionID(rand.Uint64()), Channel: channel, RegionHint: regionHint, NeedsFirstPart: true}))
		paddedLength := map[string]int{"udp": wire.MaxDatagramSize}[transport]
		v.openLink(ctx, transport, steeringName).exchangeDatagrams(v.t, func() []byte { return join.AppendCopy(nil, 0, paddedLength) }, func(datagram []byte) bool {
			var err error
			result, err = join.OpenReply(datagram)
			return err == nil
		})
		return !result.Status.IsRetryable()
	})
	return result
}

// attachToEdge returns 0 if the edge opens a session for the ticket of join.
func (v *visitor) attachToEdge(edgeLink *link, join auth.JoinResult) wire.RefusalReason {
	var challenge wire.Challenge
	var refusal wire.Refusal
	sealer := wire.NewSealer(join.Secret, auth.DrawNoncePrefix())
	edgeLink.exchangeDatagrams(v.t, func() []byte {
		return sealer.Seal(nil, join.Session, &wire.Attach{Ticket: join.Ticket, Cookie: challenge.Cookie})
	}, func(datagram []byte) bool {
		header, _ := wire.ParseHeader(datagram)
		if message := map[wire.Type]wire.Message{wire.TypeChallenge: &challenge, wire.TypeRefusal: &refusal}[header.Type]; message != nil {
			testutil.RequireValue(sealer.Open(datagram, message))
		}
		return header.Type != wire.TypeChallenge
	})
	return refusal.Reason
}
