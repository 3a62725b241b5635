package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap/clientmaptest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	homeAddress, otherAddress, foreignAddress = "127.0.0.1", "127.0.0.2", "127.0.0.3"
	cdnPathName                               = "CDN"
	// matrixTimeout bounds each wait. The test checks what happens, and the simulated fleet of package subjects how soon.
	matrixTimeout = time.Minute
)

// mediaPaths are the ways to get media.
var mediaPaths = []struct {
	name string
	play func(context.Context, *matrixViewer) error
}{
	{"UDP", playOverUDP(0)},
	{"tunnel", rejoinAtEachAddress(datagramDialer(dialTunnel).playStream)},
	{"native replay", playOverUDP(4 * time.Second)},
	{"WebTransport", rejoinAtEachAddress(datagramDialer(dialWebTransport).playStream)},
	{"gateway", rejoinAtEachAddress(playThroughGateway)},
	{"HLS", playOverHTTP(joinWithQuery("start=edge"), `^(https.*/0/live.*)`)},
	{"start pathway", playOverHTTP(joinWithQuery(""), `STREAM-INF.*PATHWAY-ID="start".*\n(.*)`)},
	{"placement", playOverHTTP(joinThroughBackend, `^(.*0/live.m3u8.*)`)},
	{"audio alone", playOverHTTP(joinWithQuery("start=edge"), `TYPE=AUDIO.*URI="(.*?)"`)},
	{"HLS replay", playOverHTTP(joinWithQuery("replay=4s"), `^(https.*/0/replay.*)`)},
	{"rewind", playOverHTTP(joinWithQuery("dvr=1m"), `^(https.*/0/dvr.*)`)},
	{"I-frames", playOverHTTP(joinWithQuery("dvr=1m"), `I-FRAME-STREAM-INF.*URI="(.*?)"`)},
	{"DASH", playOverHTTP(joinOverDASH, "")},
	{cdnPathName, playOverHTTP(joinWithQuery("start=cdn"), `^(https.*/hls/\d+\..*/0/live.*)`)},
}

// denialKind is one reason to end a viewer. An honest viewer has the same limits as the denied one, and keeps them.
type denialKind struct {
	name, expectedReason string
	// sharesSubject is set if the denied viewer is the later one of the honest viewer's subject.
	sharesSubject bool
	// prepare sets up a device before its join, and trigger changes it once all viewers play. Both are optional.
	prepare, trigger func(d *device, isHonest bool)
}

func listHostPrefix(address string) auth.ClientPrefixes {
	return auth.ClientPrefixes{netip.MustParsePrefix(address + "/32")}
}

var denialKinds = []denialKind{
	{name: "revocation", expectedReason: "revoked"},
	{name: "session limit", expectedReason: "session_limit", sharesSubject: true, prepare: func(d *device, _ bool) { d.claims.MaxSessions = 1 }},
	{
		name: "renewed limit", expectedReason: "session_limit", sharesSubject: true,
		prepare: func(d *device, _ bool) { d.claims.MaxSessions, d.claims.ExpiresAt = 2, time.Time{} },
		trigger: func(d *device, _ bool) { d.claims.MaxSessions = 1 },
	},
	{
		name: "change of network", expectedReason: "address_denied",
		prepare: func(d *device, _ bool) { d.claims.ClientPrefixes = listHostPrefix(homeAddress) },
		trigger: func(d *device, isHonest bool) {
			if d.address = otherAddress; isHonest {
				d.claims.ClientPrefixes = listHostPrefix(otherAddress)
			}
		},
	},
	{name: "country", expectedReason: "country_denied", prepare: func(d *device, isHonest bool) {
		if !isHonest {
			d.address = foreignAddress
		}
	}},
	{name: "end of session", expectedReason: "token_expired", prepare: func(d *device, isHonest bool) {
		if !isHonest {
			d.claims.SessionExpiresAt = time.Now().Add(12 * time.Second)
		}
	}},
}

// matrixDeployment has four edges, of which a ticket lists three, a CDN, and a live fMP4 channel with separate audio.
type matrixDeployment struct {
	*rightsDeployment
	steeringAddress, backendToken string
	tokenKey                      []byte
	httpClients                   map[string]*http.Client
	// probeMutex keeps the edges' inquiries within their bound.
	probeMutex sync.Mutex
}

func (d *matrixDeployment) writeCountries(foreignCountry string) {
	database := testutil.RequireValue(clientmaptest.EncodeDatabase(
		clientmaptest.Network{Prefix: "127.0.0.0/8", Country: "GB"}, clientmaptest.Network{Prefix: foreignAddress + "/32", Country: foreignCountry}))
	testutil.RequireSuccess(d.t, os.WriteFile(d.getPath("countries.new"), database, 0o600))
	testutil.RequireSuccess(d.t, os.Rename(d.getPath("countries.new"), d.getPath("countries.mmdb")))
}

// startCDN does what docs/guides/overflow.md asks of a CDN, without a cache, and returns its address.
func (d *matrixDeployment) startCDN(host string) string {
	cdn := overflow.CDN{SigningKey: strings.Repeat("5", 64), PullKey: strings.Repeat("6", 64)}
	testutil.RequireSuccess(d.t, errors.Join(
		os.WriteFile(d.getPath("secrets/cdn-signing.key"), []byte(cdn.SigningKey), 0o600), os.WriteFile(d.getPath("secrets/cdn-pull.key"), []byte(cdn.PullKey), 0o600)))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: d.config.Regions[0].Edges[0].ViewerAddress})
	proxy.Transport, proxy.ErrorHandler = d.newHLSClient(homeAddress).Transport, func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		directory, file, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/hls/"), "/")
		fields := strings.SplitN(directory, ".", 3)
		expiryTime := time.Unix(testutil.RequireValue(strconv.ParseInt(fields[0], 10, 64)), 0)
		if !strings.HasSuffix(cdn.SignBaseURL(fields[2], expiryTime), "/"+directory+"/") || time.Now().After(expiryTime) {
			http.Error(writer, "the signature is wrong or has expired", http.StatusForbidden)
			return
		}
		request.URL.Path, request.Header = overflow.PullPrefix+fields[2]+"/"+file, http.Header{"Spillway-Pull-Key": {cdn.PullKey}}
		proxy.ServeHTTP(writer, request)
	}))
	server.Listener.Close()
	server.Listener = testutil.RequireValue(new(net.ListenConfig).Listen(d.t.Context(), "tcp", host+":0"))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{testutil.RequireValue(tls.LoadX509KeyPair(d.getPath("secrets/viewer.crt"), d.getPath("secrets/viewer.key")))}}
	server.StartTLS()
	d.t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (d *matrixDeployment) startEncoder(host string) {
	d.startCommand("publish", "--listen", host+":8080", "--spool", "spool")
	var token []byte
	testutil.WaitUntil(d.t, "the publisher listens", func() bool {
		token, _ = os.ReadFile(d.getPath("spool/ingest.token"))
		connection, err := new(net.Dialer).DialContext(d.t.Context(), "tcp", host+":8080")
		return err == nil && connection.Close() == nil && len(token) > 0
	})
	base := fmt.Sprintf("http://%s/token/%s/ingest/%s", net.JoinHostPort(host, "8080"), strings.TrimSpace(string(token)), testChannel)
	encoder := exec.CommandContext(d.t.Context(), "ffmpeg", append(strings.Fields(`-v error -re -f lavfi -i testsrc2=s=160x90:r=10 -re -f lavfi -i sine=r=48000 -map 0:v -map 1:a
		-threads 1 -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 20 -sc_threshold 0 -b:v 50k -c:a aac -b:a 32k -f hls -hls_time 2 -hls_segment_type fmp4
		-hls_fmp4_init_resend 1 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT -ignore_io_errors 1`),
		"-var_stream_map", "v:0,agroup:a a:0,agroup:a,language:en,default:yes", "-hls_segment_filename", base+"/%v/%d.m4s", base+"/%v/index.m3u8")...)
	testutil.RequireSuccess(d.t, encoder.Start())
	d.t.Cleanup(func() { _ = encoder.Wait() }) // The end of the test kills it.
}

func startMatrixDeployment(t *testing.T) *matrixDeployment {
	d := &matrixDeployment{rightsDeployment: &rightsDeployment{testDeployment: initDeployment(t)}, httpClients: map[string]*http.Client{}}
	d.steeringAddress = d.config.Regions[0].Steering[0].ViewerAddress
	host, _, _ := net.SplitHostPort(d.steeringAddress)
	d.writeCountries("GB")
	d.replaceInConfig("      - name: edge-3\n", fmt.Sprintf("      - {name: edge-4, address: \"%s:7404\", viewer_address: \"%[1]s:8404\", capacity: 1Gbps, max_viewers: 1000}\n      - name: edge-3\n", host))
	d.replaceInConfig("\n  databases:", "\n  databases: [countries.mmdb]")
	d.replaceInConfig("\n  channel_countries:", "\n  channel_countries: {final: [GB]}")
	d.replaceInConfig("\n  address: \"\"", "\n  address: "+d.startCDN(host))
	d.replaceInConfig("log_level: debug", "log_level: info")
	// An edge that shares its cores with other tests would shed viewers.
	d.replaceInConfig("cpu_budget: true", "cpu_budget: false")
	d.config = testutil.RequireValue(config.Load(d.getPath("spillway.yaml")))
	d.startCommand("cluster")
	d.requireCommand("status", "--wait", "1m")
	d.startEncoder(host)
	d.tokenKey, d.backendToken = testutil.RequireValue(d.secrets.ReadTokenKeys())[0], d.requireCommand("token", "*", "--protocol", "backend")
	for _, address := range []string{homeAddress, otherAddress, foreignAddress} {
		d.httpClients[address] = d.newHLSClient(address)
		d.httpClients[address].Transport.(*http.Transport).MaxIdleConnsPerHost = 256
		t.Cleanup(d.httpClients[address].CloseIdleConnections)
	}
	return d
}

// waitForSegments returns an error unless v receives count further segments.
func (v *matrixViewer) waitForSegments(ctx context.Context, count int64) error {
	ctx, cancel := context.WithTimeout(ctx, matrixTimeout)
	defer cancel()
	for target := v.segmentCount.Load() + count; v.segmentCount.Load() < target; {
		select {
		case <-v.ended:
			return fmt.Errorf("it has ended: %w", v.err)
		default:
		}
		if wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return errors.New("it receives no segment")
		}
	}
	return nil
}

// checkDenial returns an error unless v ends with expectedReason, and every edge then denies its ticket.
func (v *matrixViewer) checkDenial(ctx context.Context, expectedReason string) error {
	select {
	case <-v.ended:
	case <-ctx.Done():
		return fmt.Errorf("it still plays after %d segments", v.segmentCount.Load())
	}
	if getEndReason(v.err) != expectedReason {
		return fmt.Errorf("expected %s, got %w", expectedReason, v.err)
	}
	if !urlTicketPattern.MatchString(v.mediaURL) {
		return nil
	}
	// Only the playlist is requested from an unlisted edge, so that no new count of the sessions can deny it there.
	edges, target, address := slices.Clone(v.config.Regions[0].Edges), testutil.RequireValue(url.Parse(v.mediaURL)), v.device.Load().address
	for _, isListed := range []bool{true, false} {
		for _, edge := range edges {
			if strings.Contains(v.joinDocument, edge.ViewerAddress) != isListed {
				continue
			}
			target.Host = edge.ViewerAddress
			lastURI := ""
			if err := repeatUntilDenied(ctx, false, func() error {
				v.probeMutex.Lock()
				defer v.probeMutex.Unlock()
				if isListed {
					return v.takeNewestSegment(ctx, address, target.String(), &lastURI)
				}
				_, _, err := v.fetchDocument(ctx, address, target.String())
				return err
			}); getEndReason(err) != expectedReason {
				return fmt.Errorf("%s does not deny its ticket with %s: %w", edge.Name, expectedReason, err)
			}
		}
	}
	return nil
}

// matrixCell is one path with one kind of denial.
type matrixCell struct {
	pathName       string
	play           func(context.Context, *matrixViewer) error
	kind           *denialKind
	honest, denied *matrixViewer
	err            error
}

// isOpenBug is true where the CDN would have to apply more than the expiry of a URL.
func (c *matrixCell) isOpenBug() bool {
	return c.pathName == cdnPathName && c.kind.expectedReason != "token_expired"
}

func (c *matrixCell) startViewer(d *matrixDeployment, isHonest bool) *matrixViewer {
	initial := &device{homeAddress, auth.Claims{Subject: strings.ReplaceAll(fmt.Sprint(c.pathName, "-", c.kind.name, "-", isHonest || c.kind.sharesSubject), " ", "-"), ExpiresAt: time.Now().Add(time.Hour)}}
	if c.kind.prepare != nil {
		c.kind.prepare(initial, isHonest)
	}
	v := &matrixViewer{matrixDeployment: d, ended: make(chan struct{})}
	v.device.Store(initial)
	go func() {
		defer close(v.ended)
		v.err = c.play(d.t.Context(), v)
	}()
	d.t.Cleanup(func() { <-v.ended })
	return v
}

func (c *matrixCell) triggerDenial() {
	for _, v := range []*matrixViewer{c.honest, c.denied} {
		if next := *v.device.Load(); c.kind.trigger != nil {
			c.kind.trigger(&next, v == c.honest)
			v.device.Store(&next)
		}
	}
}

// runStep calls step for all cells without an error at once, and keeps its errors.
func runStep(cells []*matrixCell, description string, step func(*matrixCell) error) {
	var steps sync.WaitGroup
	for _, c := range cells {
		steps.Go(func() {
			if c.err != nil {
				return
			}
			if err := step(c); err != nil {
				c.err = fmt.Errorf("%s: %w", description, err)
			}
		})
	}
	steps.Wait()
}

func TestEveryDenialEndsEveryPathAndSparesTheHonestViewer(t *testing.T) {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	t.Parallel()
	d, ctx := startMatrixDeployment(t), t.Context()
	var cells []*matrixCell
	for _, path := range mediaPaths {
		for index := range denialKinds {
			cells = append(cells, &matrixCell{pathName: path.name, play: path.play, kind: &denialKinds[index]})
		}
	}
	first := matrixCell{play: mediaPaths[len(mediaPaths)-1].play, kind: &denialKind{name: "first"}}
	testutil.RequireSuccess(t, first.startViewer(d, true).waitForSegments(ctx, 3))

	runStep(cells, "the honest viewer at its start", func(c *matrixCell) error {
		c.honest = c.startViewer(d, true)
		if err := c.honest.waitForSegments(ctx, 2); err != nil {
			return err
		}
		return wait.Sleep(ctx, time.Second) // A native viewer gets its first segments at once.
	})
	revocation := []string{"revoke"}
	runStep(cells, "the denied viewer at its start", func(c *matrixCell) error {
		c.denied = c.startViewer(d, false)
		// A slow machine can deny a viewer before its first segment.
		if err := c.denied.waitForSegments(ctx, 1); getEndReason(err) != c.kind.expectedReason {
			return err
		}
		return nil
	})
	for _, c := range cells {
		if c.err == nil && c.kind.expectedReason == "revoked" {
			revocation = append(revocation, c.denied.device.Load().claims.Subject)
		}
	}
	d.requireCommand(revocation...)
	d.writeCountries("FR")
	denialContext, cancel := context.WithTimeout(ctx, matrixTimeout)
	defer cancel()
	runStep(cells, "the denied viewer", func(c *matrixCell) error {
		if c.triggerDenial(); c.isOpenBug() {
			return nil
		}
		return c.denied.checkDenial(denialContext, c.kind.expectedReason)
	})
	runStep(cells, "the honest viewer", func(c *matrixCell) error { return c.honest.waitForSegments(ctx, 1) })

	cancel()
	for _, c := range cells {
		t.Run(c.pathName+"/"+c.kind.name, func(t *testing.T) {
			if testutil.RequireSuccess(t, c.err); c.isOpenBug() {
				testutil.ExpectFailure(t, "cdn-applies-no-rights", "still plays", func() error { return c.denied.checkDenial(denialContext, c.kind.expectedReason) })
			}
		})
	}
}
