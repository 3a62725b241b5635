package egress

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// fileCount is the number of segments that nginx serves in turn.
	fileCount = 16
	// readBufferSize lets a client take a whole burst of TLS records in one call.
	readBufferSize = 256 << 10
)

var schemePorts = map[string]uint16{"https": 8443, "http": 8080}

// httpLoad is an open loop in which each connection fetches one segment of the
// highest rendition in each segment duration. Its path is not impaired.
type httpLoad struct {
	client          *testbed.Namespace
	tlsConfig       *tls.Config
	baseURL         string
	segmentDuration time.Duration
	hashes          [fileCount]uint64
	start, end      time.Time
	verifiedBytes   atomic.Int64
}

func (b *benchmark) measureNginx(ctx context.Context, scheme string, connectionCount int) (testbed.Figures, error) {
	load := &httpLoad{client: &b.pair.Client, baseURL: fmt.Sprintf("%s://%s/", scheme, netip.AddrPortFrom(b.pair.Server.Address, schemePorts[scheme]))}
	server, err := b.startNginx(ctx, load)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	load.start = time.Now()
	load.end = load.start.Add(settleTime + b.Duration)
	group, ctx := errgroup.WithContext(ctx)
	for index := range connectionCount {
		group.Go(func() error {
			return load.runConnection(ctx, load.segmentDuration*time.Duration(index)/time.Duration(connectionCount))
		})
	}
	firstErr := wait.SleepUntil(ctx, load.start.Add(settleTime))
	firstBytes := load.verifiedBytes.Load()
	firstCPUTime, firstCPUErr := usage.GetCPUTime(server.GetID())
	lastErr := wait.SleepUntil(ctx, load.end)
	gigabits := float64(load.verifiedBytes.Load()-firstBytes) * 8 / 1e9
	lastCPUTime, lastCPUErr := usage.GetCPUTime(server.GetID())
	figures := testbed.Figures{}
	addThroughputFigures(figures, gigabits/b.Duration.Seconds(), (lastCPUTime-firstCPUTime).Seconds()/b.Duration.Seconds())
	return figures, errors.Join(group.Wait(), firstErr, firstCPUErr, lastErr, lastCPUErr)
}

// startNginx serves the segments that the edge's viewers would receive, and tells load how to verify them.
func (b *benchmark) startNginx(ctx context.Context, load *httpLoad) (*nginx.Server, error) {
	plan, err := parseScenario(b.Duration, "capacity: 1Gbps, max_viewers: 1", "{0s: 1}", scenario.Scale{})
	if err != nil {
		return nil, err
	}
	host, stream := b.pair.Server.Address, plan.BuildPlan().Schedules[0].Stream
	options := nginx.Options{
		Address: netip.AddrPortFrom(host, schemePorts["https"]), PlainAddress: netip.AddrPortFrom(host, schemePorts["http"]),
		Files: map[string][]byte{}, PrepareCommand: b.cores[:1].PinCommand,
	}
	for index := range fileCount {
		segment := stream.GenerateSegment(len(stream.Bitrates)-1, uint64(index+1))
		options.Files[strconv.Itoa(index)], load.hashes[index] = segment, xxhash.Sum64(segment)
	}
	load.segmentDuration = stream.SegmentDuration
	if options.Certificate, load.tlsConfig, err = createCertificate(host); err != nil {
		return nil, err
	}
	return nginx.Start(ctx, options)
}

// createCertificate returns a certificate for host and a client configuration that trusts it.
func createCertificate(host netip.Addr) (*tls.Certificate, *tls.Config, error) {
	parent, err := os.MkdirTemp("", "spillway-egress-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(parent)
	directory := secrets.Directory(filepath.Join(parent, "secrets"))
	if err := directory.Create([]string{host.String()}); err != nil {
		return nil, nil, err
	}
	certificate, certificateErr := directory.ReadViewerCertificate()
	authorities, authoritiesErr := directory.ReadTrustedAuthorities()
	return certificate, &tls.Config{RootCAs: authorities}, errors.Join(certificateErr, authoritiesErr)
}

func (l *httpLoad) runConnection(ctx context.Context, phase time.Duration) error {
	transport := &http.Transport{TLSClientConfig: l.tlsConfig, DialContext: l.dialServer, DisableCompression: true}
	defer transport.CloseIdleConnections()
	buffer := make([]byte, readBufferSize)
	for index := 0; time.Now().Before(l.end); index++ {
		due := l.start.Add(phase + time.Duration(index)*l.segmentDuration)
		if due.After(l.end) {
			break
		}
		if err := wait.SleepUntil(ctx, due); err != nil {
			return err
		}
		if err := l.fetchSegment(ctx, transport, index%fileCount, buffer); err != nil {
			return err
		}
	}
	return nil
}

func (l *httpLoad) dialServer(ctx context.Context, _, address string) (net.Conn, error) {
	return l.client.DialTCP(ctx, &net.Dialer{}, address)
}

func (l *httpLoad) fetchSegment(ctx context.Context, transport *http.Transport, index int, buffer []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.baseURL+strconv.Itoa(index), nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	hash := xxhash.New()
	length, err := io.CopyBuffer(hash, response.Body, buffer)
	if err == nil && hash.Sum64() != l.hashes[index] {
		err = fmt.Errorf("GET %s: status %s, and %d bytes that are not the segment", request.URL, response.Status, length)
	}
	l.verifiedBytes.Add(length)
	return err
}
