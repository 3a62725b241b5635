package main

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEveryListenerRefusesInvalidCredentials(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startViewer().waitForSegment()
	checkNodeCertificates(t, d)
	checkNodeRoles(t, d)
	checkStreamTokens(t, d)
	checkHLSCredentials(t, d)
	checkAttachDatagrams(t, d)
}

// sendRequest returns status 0 if there is no response.
func sendRequest(tb testing.TB, httpClient *http.Client, method, url string) (int, string) {
	request, err := http.NewRequestWithContext(tb.Context(), method, url, nil)
	testutil.RequireSuccess(tb, err)
	request.Close = true
	return testutil.SendRequest(httpClient, request)
}

func checkNodeCertificates(t *testing.T, d *testDeployment) {
	foreign := nodetest.NewDeployment(t, nodetest.Layout{})
	admin, err := d.secrets.ReadIdentity(pki.RoleAdmin)
	testutil.RequireSuccess(t, err)
	for name, certificate := range map[string]tls.Certificate{
		"valid":   nodetest.IssueCertificate(t, d.secrets, pki.RoleAdmin, time.Now()),
		"expired": nodetest.IssueCertificate(t, d.secrets, pki.RoleAdmin, time.Now().AddDate(-3, 0, 0)),
		"forged":  nodetest.IssueCertificate(t, foreign.Secrets, pki.RoleAdmin, time.Now()),
		"missing": {},
	} {
		httpClient := nodetest.NewClientWithCertificate(admin, certificate)
		for _, target := range d.config.ListNodes() {
			if status, body := sendRequest(t, httpClient, http.MethodGet, "https://"+target.Address+node.HealthPath); (status != 0) != (name == "valid") {
				t.Errorf("%s answered a %s certificate with %d %q", target.Name, name, status, body)
			}
		}
	}
}

// checkNodeRoles calls every endpoint that a node has logged, with every role that docs/reference/security.md does not list for it.
func checkNodeRoles(t *testing.T, d *testDeployment) {
	manual, err := os.ReadFile("../../docs/reference/security.md")
	testutil.RequireSuccess(t, err)
	rows := regexp.MustCompile("(?m)^\\| ([a-z ]+) \\| (`.+`) \\| ([a-z, ]+) \\|$").FindAllStringSubmatch(string(manual), -1)
	endpoints := listLogRecords[struct{ Node, Pattern string }](d, "serving endpoint")
	if len(endpoints) < len(d.config.ListNodes()) {
		t.Fatalf("the log names only %d endpoints", len(endpoints))
	}
	for _, role := range pki.ListRoles() {
		httpClient, err := node.NewClient(d.config, role, nil)
		testutil.RequireSuccess(t, err)
		for _, endpoint := range endpoints {
			target, _ := d.config.FindNode(endpoint.Node)
			rowIndex := slices.IndexFunc(rows, func(row []string) bool {
				return (row[1] == "every node" || row[1] == string(target.Role)) && strings.Contains(row[2], "`"+endpoint.Pattern+"`")
			})
			if rowIndex < 0 {
				t.Fatalf("the endpoint table in docs/reference/security.md lacks `%s` of role %s", endpoint.Pattern, target.Role)
			}
			if allowed := rows[rowIndex][3]; target.Index > 0 || allowed == "any role" || strings.Contains(allowed, string(role)) {
				continue
			}
			method, path, hasMethod := strings.Cut(endpoint.Pattern, " ")
			if !hasMethod {
				method, path = http.MethodGet, endpoint.Pattern
			}
			if status, body := sendRequest(t, httpClient, method, "https://"+target.Address+path); status != http.StatusForbidden {
				t.Errorf("%s answered %s from role %s with %d %q", target.Name, endpoint.Pattern, role, status, body)
			}
		}
	}
}

// mintInvalidTokens maps tokens that a listener for audience must refuse to the reason.
func mintInvalidTokens(t *testing.T, d *testDeployment, audience, otherAudience auth.Audience) map[string]error {
	keys, err := d.secrets.ReadTokenKeys()
	testutil.RequireSuccess(t, err)
	mint := func(key []byte, audience auth.Audience, channel string, lifetime time.Duration) string {
		token, err := auth.MintToken(key, auth.Claims{Audience: audience, Channels: []string{channel}, ExpiresAt: time.Now().Add(lifetime)})
		testutil.RequireSuccess(t, err)
		return token
	}
	return map[string]error{
		mint(keys[0], audience, testChannel, -time.Hour):                    client.ErrExpiredToken,
		mint(keys[0], audience, "other", time.Hour):                         client.ErrChannelDenied,
		mint(keys[0], otherAudience, testChannel, time.Hour):                client.ErrInvalidToken,
		mint(bytes.Repeat([]byte{1}, 32), audience, testChannel, time.Hour): client.ErrInvalidToken,
	}
}

func checkStreamTokens(t *testing.T, d *testDeployment) {
	tokens := mintInvalidTokens(t, d, auth.AudienceUDP, auth.AudienceHLS)
	tokens[d.requireCommand("token", testChannel)] = nil
	for _, transport := range []client.Transport{client.TransportUDP, client.TransportHTTPS} {
		for token, expected := range tokens {
			if err := readFirstSegment(t, d.openStream(token, transport)); !errors.Is(err, expected) {
				t.Errorf("over %s: expected the error %v, got %v", transport, expected, err)
			}
		}
	}
}

func checkHLSCredentials(t *testing.T, d *testDeployment) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	requireRefusal := func(url string) {
		if status, body := sendRequest(t, httpClient, http.MethodGet, url); status != http.StatusUnauthorized && status != http.StatusForbidden {
			t.Errorf("%s: expected status 401 or 403, got %d %q", url, status, body)
		}
	}
	steeringAddress := d.config.Regions[0].Steering[0].ViewerAddress
	requireRefusal(hlsformat.FormatJoinURL(steeringAddress, "none", testChannel))
	for token := range mintInvalidTokens(t, d, auth.AudienceHLS, auth.AudienceUDP) {
		requireRefusal(hlsformat.FormatJoinURL(steeringAddress, token, testChannel))
	}

	token := d.requireCommand("token", testChannel, "--protocol", "hls")
	var mediaURL []string
	testutil.WaitUntil(t, "a valid token gets a playlist from an edge", func() bool {
		_, playlist := sendRequest(t, httpClient, http.MethodGet, hlsformat.FormatJoinURL(steeringAddress, token, testChannel))
		if mediaURL = regexp.MustCompile(`(?m)^(https://[^/]+/hls/)([^/]+)(/.+)$`).FindStringSubmatch(playlist); mediaURL == nil {
			return false
		}
		status, _ := sendRequest(t, httpClient, http.MethodGet, mediaURL[0])
		return status == http.StatusOK
	})
	for _, ticket := range []string{"none", token, mediaURL[2][:20] + "AAAAAAAA" + mediaURL[2][28:]} {
		requireRefusal(mediaURL[1] + ticket + mediaURL[3])
	}
}

// checkAttachDatagrams sends an edge a forged ticket, and a valid one from other addresses before and after its use.
func checkAttachDatagrams(t *testing.T, d *testDeployment) {
	viewer, forger, spoofer, replayer := listenUDP(t, "127.0.0.1"), listenUDP(t, "127.0.0.1"), listenUDP(t, "127.0.0.2"), listenUDP(t, "127.0.0.1")
	ticket := requestTicket(t, d, viewer)
	edgeAddress, sealer := ticket.Candidates[0].Address, wire.NewSealer(ticket.Secret, 1)
	attach := sealer.Seal(nil, ticket.Session, &wire.Attach{Ticket: ticket.Ticket, Cookie: wire.EncodeInitialCookie(ticket.Candidates[0].ID)})
	forgedTicket := slices.Clone(ticket.Ticket)
	forgedTicket[len(forgedTicket)/2] ^= 1

	forger.sendDatagram(edgeAddress, sealer.Seal(nil, ticket.Session, &wire.Attach{Ticket: forgedTicket}))
	spoofer.sendDatagram(edgeAddress, attach)
	viewer.sendDatagram(edgeAddress, attach)
	// The edge challenges the viewer if the ticket has aged or counts as used. Its stream ends the wait for the others.
	testutil.WaitUntil(t, "the ticket's owner receives symbols", func() bool {
		var challenge wire.Challenge
		if _, err := sealer.Open(viewer.receiveDatagram(), &challenge); err == nil {
			viewer.sendDatagram(edgeAddress, sealer.Seal(nil, ticket.Session, &wire.Attach{Ticket: ticket.Ticket, Cookie: challenge.Cookie}))
		}
		return viewer.receivedBytes > 10_000
	})
	replayer.sendDatagram(edgeAddress, attach)
	for name, peer := range map[string]*udpPeer{"forged": forger, "spoofed": spoofer, "replayed": replayer} {
		for peer.receiveDatagram() != nil {
		}
		if peer.receivedBytes > wire.AmplificationLimit*len(attach) || name == "forged" && peer.receivedBytes > 0 {
			t.Errorf("a %s datagram of %d bytes got %d bytes", name, len(attach), peer.receivedBytes)
		}
	}
}

func requestTicket(t *testing.T, d *testDeployment, viewer *udpPeer) (result auth.JoinResult) {
	credential, err := auth.ParseCredential(d.requireCommand("token", testChannel))
	testutil.RequireSuccess(t, err)
	join, err := auth.NewJoin(credential, wire.JoinRequest{Session: 1, Channel: testChannel})
	testutil.RequireSuccess(t, err)
	testutil.WaitUntil(t, "steering issues a ticket", func() bool {
		viewer.sendDatagram(netip.MustParseAddrPort(d.config.Regions[0].Steering[0].ViewerAddress), join.AppendCopy(nil, 0, 0))
		result, err = join.OpenReply(viewer.receiveDatagram())
		return err == nil && result.Status == wire.JoinAccepted
	})
	return result
}

type udpPeer struct {
	t             *testing.T
	connection    *net.UDPConn
	receivedBytes int
}

func listenUDP(t *testing.T, host string) *udpPeer {
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { connection.Close() })
	return &udpPeer{t: t, connection: connection}
}

func (p *udpPeer) sendDatagram(to netip.AddrPort, datagram []byte) {
	_, err := p.connection.WriteToUDPAddrPort(datagram, to)
	testutil.RequireSuccess(p.t, err)
}

// receiveDatagram returns nil if no datagram arrives within 500 ms.
func (p *udpPeer) receiveDatagram() []byte {
	testutil.RequireSuccess(p.t, p.connection.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
	buffer := make([]byte, 1500)
	length, err := p.connection.Read(buffer)
	if err != nil {
		return nil
	}
	p.receivedBytes += length
	return buffer[:length]
}
