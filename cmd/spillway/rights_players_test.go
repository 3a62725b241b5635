package main

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/webtransport/webtransporttest"
	"github.com/bolero-sports/spillway/internal/viewer"
)

const playlistPollInterval = 500 * time.Millisecond

var urlTicketPattern = regexp.MustCompile(`/hls/([\w-]{40,})/`)

// device is a viewer's address and the claims that its backend mints now. Without ExpiresAt, a token lasts for 10 s.
type device struct {
	address string
	claims  auth.Claims
}

// matrixViewer plays on one path until it is denied.
type matrixViewer struct {
	*matrixDeployment
	device       atomic.Pointer[device]
	segmentCount atomic.Int64
	// ended is closed once the fields below no longer change.
	ended chan struct{}
	err   error
	// joinDocument is the multivariant playlist or the MPD of a join, and mediaURL the URL that the player reloads.
	joinDocument, mediaURL string
}

// getEndReason returns the code of a denial or of an expiry, or "" for any other error.
func getEndReason(err error) string {
	status, hasStatus := errors.AsType[*httpcall.StatusError](err)
	if errors.Is(err, auth.ErrExpiredToken) || hasStatus && status.StatusCode == http.StatusForbidden && strings.Contains(status.Message, "expired") {
		return "token_expired"
	}
	return getDenialCode(err)
}

func (v *matrixViewer) mintToken(audience auth.Audience) string {
	claims := v.device.Load().claims
	if claims.Audience, claims.Channels = audience, []string{testChannel}; claims.ExpiresAt.IsZero() {
		claims.ExpiresAt = time.Now().Add(10 * time.Second)
	}
	return testutil.RequireValue(auth.MintToken(v.tokenKey, claims))
}

// fetchDocument returns the body at location, and its URL after redirects.
func (v *matrixViewer) fetchDocument(ctx context.Context, address, location string) (string, *url.URL, error) {
	response, err := httpcall.GetResponse(ctx, v.httpClients[address], location)
	if err != nil {
		return "", nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), response.Request.URL, err
}

// findNewestSegment returns the last URI of a media playlist, or that of the first adaptation set of an MPD.
func findNewestSegment(document string) string {
	var mpd struct {
		Sets []struct {
			Template struct {
				Media    string `xml:"media,attr"`
				Timeline []struct {
					Time     int64 `xml:"t,attr"`
					Duration int64 `xml:"d,attr"`
					Repeats  int64 `xml:"r,attr"`
				} `xml:"SegmentTimeline>S"`
			} `xml:"SegmentTemplate"`
			Representation struct {
				ID string `xml:"id,attr"`
			}
		} `xml:"Period>AdaptationSet"`
	}
	if xml.Unmarshal([]byte(document), &mpd) != nil || len(mpd.Sets) == 0 {
		uris := append([]string{""}, regexp.MustCompile(`(?m)^[^#\s]\S*$`).FindAllString(document, -1)...)
		return uris[len(uris)-1]
	}
	var start, end int64
	for _, run := range mpd.Sets[0].Template.Timeline {
		start = max(end, run.Time) + run.Repeats*run.Duration
		end = start + run.Duration
	}
	return strings.NewReplacer("$Time$", strconv.FormatInt(start, 10), "$RepresentationID$", mpd.Sets[0].Representation.ID).Replace(mpd.Sets[0].Template.Media)
}

// takeNewestSegment reloads mediaURL, and fetches its newest segment unless that is lastURI.
func (v *matrixViewer) takeNewestSegment(ctx context.Context, address, mediaURL string, lastURI *string) error {
	document, base, err := v.fetchDocument(ctx, address, mediaURL)
	if uri := findNewestSegment(document); err == nil && uri != *lastURI {
		if _, _, err = v.fetchDocument(ctx, address, testutil.RequireValue(base.Parse(uri)).String()); err == nil {
			*lastURI = uri
			v.segmentCount.Add(1)
		}
	}
	return err
}

// repeatUntilDenied calls step until it returns a denial, or until it succeeds if endsAtSuccess is set.
func repeatUntilDenied(ctx context.Context, endsAtSuccess bool, step func() error) error {
	for {
		err := step()
		if getEndReason(err) != "" || err == nil && endsAtSuccess {
			return err
		}
		if wait.Sleep(ctx, playlistPollInterval) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (v *matrixViewer) formatJoinURL(query string) string {
	return hlsformat.FormatJoinURL(v.steeringAddress, v.mintToken(auth.AudienceHLS), testChannel) + "?" + query
}

// playOverHTTP returns a player that opens the result of getJoinURL, and then reloads the URI that the first group of pattern matches.
// An empty pattern reloads the join's final URL. The player continues its session whenever its backend has other claims.
func playOverHTTP(getJoinURL func(context.Context, *matrixViewer) (string, error), pattern string) func(context.Context, *matrixViewer) error {
	return func(ctx context.Context, v *matrixViewer) error {
		previous, lastURI := v.device.Load(), ""
		if err := repeatUntilDenied(ctx, true, func() error {
			joinURL, err := getJoinURL(ctx, v)
			if err != nil {
				return err
			}
			document, base, err := v.fetchDocument(ctx, previous.address, joinURL)
			if err != nil {
				return err
			}
			if match := regexp.MustCompile("(?m)" + pattern + "()").FindStringSubmatch(document); match != nil {
				v.joinDocument, v.mediaURL = document, testutil.RequireValue(base.Parse(match[1])).String()
				return nil
			}
			return fmt.Errorf("no match of %s in %s", pattern, document)
		}); err != nil {
			return err
		}
		return repeatUntilDenied(ctx, false, func() error {
			current := v.device.Load()
			if ticket := urlTicketPattern.FindStringSubmatch(v.mediaURL); ticket != nil && fmt.Sprint(current.claims.Limits) != fmt.Sprint(previous.claims.Limits) {
				document, _, err := v.fetchDocument(ctx, current.address, v.formatJoinURL("ticket="+ticket[1]+"&edge="+hlsformat.FormatPathwayID(wire.ComputeEdgeID("edge-1"))))
				if err != nil {
					return err
				}
				v.mediaURL = strings.ReplaceAll(v.mediaURL, ticket[1], urlTicketPattern.FindStringSubmatch(document)[1])
			}
			previous = current
			return v.takeNewestSegment(ctx, current.address, v.mediaURL, &lastURI)
		})
	}
}

func joinWithQuery(query string) func(context.Context, *matrixViewer) (string, error) {
	return func(_ context.Context, v *matrixViewer) (string, error) { return v.formatJoinURL(query), nil }
}

func joinOverDASH(_ context.Context, v *matrixViewer) (string, error) {
	return "https://" + v.steeringAddress + "/dash/" + v.mintToken(auth.AudienceHLS) + "/" + testChannel + "/index.mpd", nil
}

func joinThroughBackend(ctx context.Context, v *matrixViewer) (string, error) {
	placementURL := formatPlacementURL(v.steeringAddress, v.mintToken(auth.AudienceHLS)) + "?address=" + v.device.Load().address
	urls, err := hlsplayer.RequestPlacement(ctx, v.httpClients[homeAddress], placementURL, v.backendToken)
	if err != nil {
		return "", err
	}
	return urls[0], nil
}

// rejoinAtEachAddress returns a player that calls play again whenever the device has another address.
func rejoinAtEachAddress(play func(context.Context, *matrixViewer, client.Options) error) func(context.Context, *matrixViewer) error {
	return func(ctx context.Context, v *matrixViewer) error {
		for {
			address := v.device.Load().address
			addressContext, cancel := context.WithCancel(ctx)
			go func() {
				for v.device.Load().address == address && wait.Sleep(addressContext, playlistPollInterval) == nil {
				}
				cancel()
			}()
			options := client.Options{
				Token: v.mintToken(auth.AudienceUDP), Transport: client.TransportUDP,
				Channel: testChannel, Regions: []client.Region{{Steering: []string{v.steeringAddress}}}, LocalAddress: netip.MustParseAddr(address), TLSConfig: v.newViewerTLSConfig(),
			}
			if v.device.Load().claims.ExpiresAt.IsZero() {
				options.RefreshToken = func(context.Context) (string, error) { return v.mintToken(auth.AudienceUDP), nil }
			}
			err := play(addressContext, v, options)
			if cancel(); ctx.Err() != nil || !errors.Is(err, context.Canceled) {
				return err
			}
		}
	}
}

func playOverUDP(replayOffset time.Duration) func(context.Context, *matrixViewer) error {
	return rejoinAtEachAddress(func(ctx context.Context, v *matrixViewer, options client.Options) error {
		options.ReplayOffset = replayOffset
		stream, err := client.OpenStream(ctx, options)
		if err != nil {
			return err
		}
		defer stream.Close()
		for {
			event, err := stream.ReadEvent(ctx)
			if err != nil {
				return err
			} else if _, isSegment := event.(client.Segment); isSegment {
				v.segmentCount.Add(1)
			}
		}
	})
}

func playThroughGateway(ctx context.Context, v *matrixViewer, options client.Options) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	server, err := gateway.Start(gateway.Options{Stream: options, Address: netip.MustParseAddrPort(homeAddress + ":0"), HandleError: cancel})
	if err != nil {
		return err
	}
	defer server.Close()
	err = playOverHTTP(func(context.Context, *matrixViewer) (string, error) { return server.GetURL(), nil }, `^([^#\s]\S*)$`)(ctx, v)
	v.mediaURL = ""
	return errors.Join(context.Cause(ctx), err)
}

// datagramDialer opens a connection from address to server, which is closed when ctx is done.
type datagramDialer func(ctx context.Context, v *matrixViewer, address netip.Addr, server netip.AddrPort) (send func([]byte) error, receive func() ([]byte, error), err error)

func dialWebTransport(ctx context.Context, _ *matrixViewer, address netip.Addr, server netip.AddrPort) (func([]byte) error, func() ([]byte, error), error) {
	socket := testutil.RequireValue(net.ListenUDP("udp", &net.UDPAddr{IP: address.AsSlice()}))
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stream, err := webtransporttest.Dial(ctx, socket, net.UDPAddrFromAddrPort(server))
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, stream) // The server ends the session by ending the stream.
	}()
	return stream.SendDatagram, func() ([]byte, error) { return stream.ReceiveDatagram(ctx) }, nil
}

func dialTunnel(ctx context.Context, v *matrixViewer, address netip.Addr, server netip.AddrPort) (func([]byte) error, func() ([]byte, error), error) {
	connection, err := tunnel.Dial(ctx, v.newHLSClient(address.String()), server.String())
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return func(datagram []byte) error { return connection.Send(datagram) }, func() ([]byte, error) { return connection.Receive(make([]byte, tunnel.MaxDatagramLength)) }, nil
}

// streamHost runs a viewer over connections. The client package has no WebTransport, and cannot choose the source address of a tunnel.
type streamHost struct {
	dial       datagramDialer
	ctx        context.Context
	viewer     *matrixViewer
	address    netip.Addr
	peers      map[netip.AddrPort]viewer.PeerID
	outgoing   []chan []byte
	calls      chan func(*viewer.Viewer, time.Duration)
	tasks      sync.WaitGroup
	err        error
	needsToken bool
}

func (h *streamHost) AcquireSessionID() wire.SessionID { return wire.SessionID(rand.Uint64()) }
func (h *streamHost) ReleaseSessionID(wire.SessionID)  {}
func (h *streamHost) AcquireBuffer(length int) []byte  { return make([]byte, length) }
func (h *streamHost) ReleaseBuffer([]byte)             {}

func (h *streamHost) ResolveEdge(candidate *wire.Candidate) viewer.PeerID {
	if h.peers[candidate.Address] == 0 {
		server, outgoing, id := candidate.Address, make(chan []byte, 16), viewer.PeerID(len(h.outgoing)+1)
		h.peers[server], h.outgoing = id, append(h.outgoing, outgoing)
		h.tasks.Go(func() {
			for h.ctx.Err() == nil {
				h.runSession(id, server, outgoing)
			}
		})
	}
	return h.peers[candidate.Address]
}

// runSession opens a session at the first of outgoing, and returns when that has ended.
func (h *streamHost) runSession(id viewer.PeerID, server netip.AddrPort, outgoing chan []byte) {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	var send func([]byte) error
	for {
		select {
		case <-ctx.Done():
			return
		case datagram := <-outgoing:
			if send == nil {
				sendDatagram, receive, err := h.dial(ctx, h.viewer, h.address, server)
				if err != nil {
					return
				}
				send = sendDatagram
				h.tasks.Go(func() {
					defer cancel()
					for received, err := receive(); err == nil; received, err = receive() {
						select {
						case h.calls <- func(v *viewer.Viewer, now time.Duration) { v.HandleDatagram(now, id, received) }:
						case <-ctx.Done():
						}
					}
				})
			}
			_ = send(datagram) // A failure is a lost datagram.
		}
	}
}

func (h *streamHost) SendDatagram(to viewer.PeerID, datagram []byte) {
	select {
	case h.outgoing[to-1] <- append([]byte(nil), datagram...):
	default:
	}
}

func (h *streamHost) HandleEvent(event viewer.Event) {
	h.needsToken = h.needsToken || event.Kind == viewer.EventTokenNeeded
	if event.Kind == viewer.EventSegment {
		h.viewer.segmentCount.Add(1)
	}
	if event.Kind == viewer.EventFailed {
		h.err = event.Err
	}
}

func (dial datagramDialer) playStream(ctx context.Context, v *matrixViewer, options client.Options) error {
	ctx, cancel := context.WithCancel(ctx)
	host := &streamHost{dial: dial, ctx: ctx, viewer: v, address: options.LocalAddress, peers: map[netip.AddrPort]viewer.PeerID{}, calls: make(chan func(*viewer.Viewer, time.Duration))}
	defer host.tasks.Wait()
	defer cancel()
	steering := host.ResolveEdge(&wire.Candidate{Address: netip.MustParseAddrPort(v.steeringAddress)})
	player := testutil.RequireValue(viewer.NewViewer(viewer.Config{
		Selection: viewer.Selection{Channel: testChannel}, Token: options.Token, RefreshesToken: options.RefreshToken != nil, Steering: [][]viewer.PeerID{{steering}},
	}, host))
	epoch := time.Now()
	for player.Start(0); host.err == nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case call := <-host.calls:
			call(player, time.Since(epoch))
		case <-time.After(min(player.GetDeadline()-time.Since(epoch), time.Second)):
			player.HandleTimeout(time.Since(epoch))
		}
		if host.needsToken && host.err == nil {
			host.needsToken, host.err = false, player.SetToken(time.Since(epoch), v.mintToken(auth.AudienceUDP))
		}
	}
	return host.err
}
