package edge

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// startForwardingEdge returns an edge that holds the segment of request, and the client of another edge.
func startForwardingEdge(t *testing.T, capacity units.Rate, bitrate int64) (edge *server, client *http.Client, request feed.SegmentRequest) {
	t.Parallel()
	source := feedtest.NewSource()
	go source.SendHeartbeats(t.Context())
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(c *config.Config) { c.Regions[0].Edges[0].Capacity = capacity })
	deployment.StartHandlers("shield-1", func(env *node.Environment) {
		env.Handle(feed.PathPrefix, feed.NewHandler(source, env.Metrics), pki.RoleEdge)
	})
	var running atomic.Pointer[server]
	deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		running.Store(testutil.RequireValue(newServer(env)))
		return running.Load().serveViewers(ctx)
	}).WaitUntilReady()
	entry := source.AppendRandom("final", bitrate)
	testutil.RequireValue(running.Load().relay.GetSegment(t.Context(), entry, 0, feed.Live))
	return running.Load(), deployment.NewClient(pki.RoleEdge), feed.NewSegmentRequest(entry, 0, feed.Live)
}

func (s *server) newPeerClient(client *http.Client) *feed.Client {
	return feed.NewClient(client, "https://"+s.env.GetNode().Address)
}

func TestForwardedSegmentsCountAgainstTheCapacity(t *testing.T) {
	const capacity = 40e6
	edge, client, request := startForwardingEdge(t, capacity, 8e6)
	startTime := time.Now()
	data := testutil.RequireValue(edge.newPeerClient(client).FetchSegment(t.Context(), request, func(feed.Progress) {}))
	if rate := 8 * float64(len(data)) / (time.Since(startTime) + 2*maxForwardLead).Seconds(); rate > capacity || len(data) == 0 {
		t.Errorf("the edge forwarded %d bytes at %.0f bit/s, expected at most its capacity of %.0f", len(data), rate, capacity)
	}
}

func TestEdgeForwardsNothingThatItsViewersFloorsNeed(t *testing.T) {
	edge, client, request := startForwardingEdge(t, 40e6, 8e6)
	session := edge.shared.Ledger.Open(admission.Request{
		Viewer: admission.NewViewer(&auth.Ticket{ExpiresAt: time.Now().Add(time.Hour)}, admission.TransportUDP, time.Now()), Floor: 34e6,
	})
	defer edge.shared.Ledger.Close(session)
	if _, err := edge.newPeerClient(client).FetchSegment(t.Context(), request, func(feed.Progress) {}); !errors.Is(err, feed.ErrOverloaded) {
		t.Errorf("got error %v, expected %v", err, feed.ErrOverloaded)
	}
}

// The kernel would send such bytes unpaced when the peer resumes.
func TestPausedPeerLeavesLittleUnsentInTheKernel(t *testing.T) {
	t.Parallel()
	pacer, unsentLengths := pacing.NewPacer(40e6), make(chan int, 1)
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	edge := deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.Handle("/endless", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			maxLength := 0
			paceResponses(http.HandlerFunc(func(paced http.ResponseWriter, _ *http.Request) {
				for err := error(nil); err == nil; _, err = paced.Write(make([]byte, pacer.GetMaxBurstSize())) {
					_ = http.NewResponseController(paced).SetWriteDeadline(time.Now().Add(time.Second))
					socket := testutil.RequireValue(httpsconn.GetConnection(request).(*connlimit.Conn).Conn.(syscall.Conn).SyscallConn())
					_ = socket.Control(func(descriptor uintptr) {
						maxLength = max(maxLength, testutil.RequireValue(unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD)))
					})
				}
			}), pacer, time.Now()).ServeHTTP(writer, request)
			unsentLengths <- maxLength
		}), pki.RoleEdge)
	})
	defer testutil.RequireValue(httpcall.OpenURL(t.Context(), deployment.NewClient(pki.RoleEdge), "https://"+edge.GetNode().Address+"/endless")).Close()
	if length := <-unsentLengths; length > 2*pacer.GetMaxBurstSize() {
		t.Errorf("%d bytes were unsent, expected at most %d", length, 2*pacer.GetMaxBurstSize())
	}
}

// Bytes that bypass the paced writer stand for retransmissions, which only the kernel's counters show.
func TestKernelCountersCorrectTheChargesForAPeer(t *testing.T) {
	t.Parallel()
	const unchargedLength = 8 << 20
	pacer, epoch := pacing.NewPacer(1e6), time.Now()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	edge := deployment.StartHandlers("edge-1", func(env *node.Environment) {
		env.Handle("/uncharged", paceResponses(http.HandlerFunc(func(paced http.ResponseWriter, _ *http.Request) {
			_, _ = paced.(pacedWriter).Unwrap().Write(make([]byte, unchargedLength))
			_, _ = paced.Write([]byte{0})
		}), pacer, epoch), pki.RoleEdge)
	})
	body := testutil.RequireValue(httpcall.OpenURL(t.Context(), deployment.NewClient(pki.RoleEdge), "https://"+edge.GetNode().Address+"/uncharged"))
	defer body.Close()
	testutil.RequireValue(io.Copy(io.Discard, body))
	testutil.WaitUntil(t, "the pacer has counted the bytes", func() bool { return pacer.GetSendTime().Seconds() > 8*unchargedLength/pacer.GetCapacity() })
}
