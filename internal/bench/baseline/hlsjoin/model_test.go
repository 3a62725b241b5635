package hlsjoin

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// loadPlayDuration outlasts a player's time on the start pathway.
const loadPlayDuration = 6 * time.Second

// The verification of a certificate is the viewer's processor time, which would compete with the servers' here.
var clientTLSConfig = &tls.Config{InsecureSkipVerify: true}

// joinAtRate calls join concurrently and in an open loop until ctx is done, and waits for the calls.
func joinAtRate(ctx context.Context, rate float64, join func(index int, joinTime time.Time)) {
	var joins sync.WaitGroup
	defer joins.Wait()
	for index, startTime := 0, time.Now(); ; index++ {
		joinTime := startTime.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		if wait.Sleep(ctx, time.Until(joinTime)) != nil {
			return
		}
		joins.Go(func() { join(index, joinTime) })
	}
}

func (c *cell) runModel(ctx context.Context, n *network) {
	joinAtRate(ctx, *joinRate, func(index int, joinTime time.Time) {
		index %= tcppath.AddressCount
		n.drawLink(index)
		if strings.HasPrefix(c.server, "backend") {
			// The viewer asks the backend for its URL on an open connection.
			time.Sleep(n.links[index].Load().GetRTT() + n.links[index].Load().GetJitter())
		}
		c.addObservation(c.playModel(joinTime, func(ctx context.Context, host string) (net.Conn, error) {
			return n.Dial(ctx, index, netip.MustParseAddrPort(host))
		}))
	})
}

func (c *cell) playModel(joinTime time.Time, dial hlsplayer.DialFunc) observation {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timer, kind := time.AfterFunc(joinTimeout, cancel), slices.Index(scenario.PlatformKindNames[:], c.player)
	observed := observation{Start: toMilliseconds(joinTimeout)}
	var endTime, bufferEndTime time.Time
	hlsplayer.Play(ctx, hlsplayer.Config{
		JoinURLs: []string{c.getJoinURL()}, Transport: hlsplayer.NewTransport(ctx, clientTLSConfig, dial, kind >= 0),
		IsPlatform: kind >= 0, PlatformKind: scenario.PlatformKind(max(kind, 0)),
		HandleEvent: func(event hlsplayer.Event) {
			if event.Duration == 0 {
				return
			}
			now := time.Now()
			if endTime.IsZero() {
				observed.Start, bufferEndTime, endTime = toMilliseconds(now.Sub(joinTime)), now, now.Add(*playDuration)
				timer.Reset(*playDuration)
			}
			frozen, length := max(0, now.Sub(bufferEndTime)), event.Duration
			played := max(0, min(length, endTime.Sub(bufferEndTime)-frozen))
			observed.Bitrate += float64(event.Bitrate) * float64(played) / float64(max(1, *playDuration))
			observed.Frozen, bufferEndTime = observed.Frozen+toMilliseconds(frozen), bufferEndTime.Add(frozen+length)
			observed.Trace += fmt.Sprintf(" %d/%dk@%d", event.Sequence, event.Bitrate/1000, now.Sub(joinTime).Milliseconds())
		},
	})
	if !endTime.IsZero() {
		observed.Frozen += toMilliseconds(max(0, endTime.Sub(bufferEndTime)))
	}
	return observed
}

func toMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

// generateLoad runs built-in players through their time on the start pathway, and prints what they cost the steering nodes.
// They climb no higher than steering serves, which is the most load, and get no media from edges.
func (s *servers) generateLoad(ctx context.Context) {
	var joinCount, startCount, byteCount atomic.Int64
	joinURL := s.deployment.JoinURL + "?max_bitrate=3Mbps"
	isSteering := func(host string) bool { return strings.HasPrefix(joinURL, "https://"+host+"/") }
	dial := func(ctx context.Context, host string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", host)
		if err == nil && isSteering(host) {
			socket = countingSocket{socket, &byteCount}
		}
		return socket, err
	}
	earlierSeconds := s.deployment.ReadCPUSeconds()["steering"]
	joinAtRate(ctx, *loadRate, func(int, time.Time) {
		ctx, cancel := context.WithTimeout(context.Background(), loadPlayDuration)
		defer cancel()
		joinCount.Add(1)
		countStart := sync.OnceFunc(func() { startCount.Add(1) })
		hlsplayer.Play(ctx, hlsplayer.Config{
			JoinURLs: []string{joinURL}, Transport: steeringTransport{hlsplayer.NewTransport(ctx, clientTLSConfig, dial, true), isSteering}, IsPlatform: true,
			HandleEvent: func(event hlsplayer.Event) {
				if event.Kind == hlsplayer.EventSegment {
					countStart()
				}
			},
		})
	})
	cpuSeconds := s.deployment.ReadCPUSeconds()["steering"] - earlierSeconds
	fmt.Printf("load: %d of %d joins started on steering, which used %.2f cores, or %.2f ms for each, and sent %.2f Gbit/s\n", startCount.Load(), joinCount.Load(),
		cpuSeconds/duration.Seconds(), 1000*cpuSeconds/float64(joinCount.Load()), 8e-9*float64(byteCount.Load())/duration.Seconds())
}

type countingSocket struct {
	net.Conn
	byteCount *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	length, err := s.Conn.Read(buffer)
	s.byteCount.Add(int64(length))
	return length, err
}

// steeringTransport never completes a request for an edge's media.
type steeringTransport struct {
	http.RoundTripper
	isSteering func(host string) bool
}

func (t steeringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.isSteering(request.URL.Host) || strings.HasSuffix(request.URL.Path, ".json") {
		return t.RoundTripper.RoundTrip(request)
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}
