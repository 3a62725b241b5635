package subjects

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/sessionlimit"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const deadline = 15 * time.Second

var (
	steeringCountFlag = flag.Int("steering", 300, "steering nodes of TestLargeFleet")
	edgeCountFlag     = flag.Int("edges", 60, "edges of TestLargeFleet")
	viewerCountFlag   = flag.Int("viewers", 600, "viewers of TestLargeFleet")
	segmentFlag       = flag.Duration("segment", 2*time.Second, "segment duration")
)

// fleet runs the production counters, reporters and ledgers on simulated time, with round trips of 150 ms and unrelated clocks.
type fleet struct {
	t *testing.T
	testutil.HandlerTransport
	deployment config.Config
	counters   map[string]*Counter
	meters     map[string]*meter
	edges      []*simulatedEdge
	tasks      sync.WaitGroup
	random     *rand.Rand
}

// meter counts the requests of one node.
type meter struct {
	http.RoundTripper
	byteCount, requestCount atomic.Int64
	peers                   sync.Map
}

func (m *meter) RoundTrip(request *http.Request) (*http.Response, error) {
	m.byteCount.Add(request.ContentLength)
	m.requestCount.Add(1)
	m.peers.Store(request.URL.Host, true)
	return m.RoundTripper.RoundTrip(request)
}

type simulatedEdge struct {
	*admission.Ledger
	id      wire.EdgeID
	epoch   time.Time
	mutex   sync.Mutex
	viewers []*viewer
}

type viewer struct {
	*admission.Session
	ticket *auth.Ticket
	// hasLeft stops the viewer's requests. Its session stays in the ledger, as on an edge that has not noticed.
	hasLeft atomic.Bool
}

func runWithFleet(t *testing.T, steeringCount, edgeCount int, run func(*testing.T, *fleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, counters: map[string]*Counter{}, meters: map[string]*meter{}, random: rand.New(rand.NewPCG(1, 2))}
		f.Delay, f.deployment.Regions = 75*time.Millisecond, []config.Region{{}}
		t.Cleanup(f.tasks.Wait)
		nodes := &f.deployment.Regions[0].Steering
		*nodes = slices.Grow(*nodes, steeringCount)[:steeringCount]
		for index := range *nodes {
			(*nodes)[index].Name, (*nodes)[index].Address = fmt.Sprint("steering-", index), fmt.Sprint("steering-", index)
		}
		for _, steering := range *nodes {
			f.startSteering(t.Context(), steering.Name)
			time.Sleep(batchInterval / time.Duration(steeringCount))
		}
		for index := range edgeCount {
			f.startEdge(fmt.Sprint("edge-", index))
			time.Sleep(sessioncount.ReportInterval / time.Duration(edgeCount))
		}
		run(t, f)
	})
}

func (f *fleet) newHTTPClient(name string) *http.Client {
	f.meters[name] = &meter{RoundTripper: &f.HandlerTransport}
	return &http.Client{Transport: f.meters[name]}
}

func (f *fleet) drawEpoch() time.Time {
	return time.Now().Add(-time.Duration(f.random.Int64N(int64(time.Hour))))
}

func (f *fleet) startSteering(ctx context.Context, name string) {
	counter := NewCounter(name, f.newHTTPClient(name))
	counter.Client.Epoch, f.counters[name] = f.drawEpoch(), counter
	counter.Client.SetMembership(&f.deployment)
	f.SetHandler(name, counter)
	f.tasks.Go(func() { counter.Run(ctx) })
}

func (f *fleet) startEdge(name string) {
	edge := &simulatedEdge{Ledger: admission.NewLedger(1e15, 1e6), id: wire.ComputeEdgeID(name), epoch: f.drawEpoch()}
	reporter := &sessionlimit.Reporter{Client: &overlay.Client{HTTPClient: f.newHTTPClient(name), Epoch: edge.epoch}, Edge: edge.id, Ledger: edge, HandleEvictions: func() {}}
	reporter.Client.SetMembership(&f.deployment)
	f.edges = append(f.edges, edge)
	f.tasks.Go(func() { reporter.Run(f.t.Context()) })
	f.tasks.Go(func() {
		for wait.Sleep(f.t.Context(), *segmentFlag-time.Since(edge.epoch)%*segmentFlag) == nil {
			edge.mutex.Lock()
			for _, v := range edge.viewers {
				if !v.hasLeft.Load() {
					edge.takeSegment(v)
				}
			}
			edge.mutex.Unlock()
		}
	})
}

func (e *simulatedEdge) takeSegment(v *viewer) {
	e.RecordActivity(time.Since(e.epoch), v.Session, *segmentFlag)
}

func (f *fleet) newTicket(account, limit int) *auth.Ticket {
	return &auth.Ticket{Session: wire.SessionID(f.random.Uint64()), Subject: fmt.Sprintf("%036d", account), IssuedAt: time.Now(), Limits: auth.Limits{MaxSessions: limit}}
}

func (f *fleet) joinEdge(edgeIndex int, ticket *auth.Ticket) *viewer {
	edge := f.edges[edgeIndex%len(f.edges)]
	v := &viewer{ticket: ticket, Session: edge.Open(admission.Request{Viewer: admission.NewViewer(ticket, admission.TransportHLS, time.Now()), Floor: 1})}
	edge.takeSegment(v)
	edge.mutex.Lock()
	defer edge.mutex.Unlock()
	edge.viewers = append(edge.viewers, v)
	return v
}

// joinAccounts starts one viewer with a limit of 1 for each of count accounts. Calls with different edgeOffset use different edges.
func (f *fleet) joinAccounts(count, edgeOffset int) (viewers []*viewer) {
	for account := range count {
		viewers = append(viewers, f.joinEdge(account+edgeOffset, f.newTicket(account, 1)))
	}
	return viewers
}

func countEnded(viewers []*viewer) (count int) {
	for _, v := range viewers {
		if v.GetEviction().GetDenial() == wire.DenialSessionLimit {
			count++
		}
	}
	return count
}

func (f *fleet) expectAfter(delay time.Duration, playing, ended []*viewer) {
	f.t.Helper()
	if time.Sleep(delay); countEnded(playing) != 0 || countEnded(ended) != len(ended) {
		f.t.Fatalf("after %v, %d of %d allowed sessions and %d of %d excess ones have ended", delay, countEnded(playing), len(playing), countEnded(ended), len(ended))
	}
}

func TestLargeFleetEndsTheExcessWithBoundedConnections(t *testing.T) {
	runWithFleet(t, *steeringCountFlag, *edgeCountFlag, func(t *testing.T, f *fleet) {
		honest := f.joinAccounts(*viewerCountFlag, 0)
		time.Sleep(12 * time.Second)
		for _, m := range f.meters {
			m.byteCount.Store(0)
			m.requestCount.Store(0)
		}
		excess, startTime := f.joinAccounts(min(1000, *viewerCountFlag/10), 1), time.Now()
		for countEnded(excess) < len(excess) && time.Since(startTime) < deadline {
			time.Sleep(100 * time.Millisecond)
		}
		f.expectAfter(0, honest, excess)
		seconds := time.Since(startTime).Seconds()
		var totalBytes, maxBytes, maxRequestCount, maxPeerCount int64
		for _, m := range f.meters {
			peerCount := int64(0)
			m.peers.Range(func(_, _ any) bool { peerCount++; return true })
			totalBytes, maxBytes = totalBytes+m.byteCount.Load(), max(maxBytes, m.byteCount.Load())
			maxRequestCount, maxPeerCount = max(maxRequestCount, m.requestCount.Load()), max(maxPeerCount, peerCount)
		}
		t.Logf("the excess ended in %.1f s; %.1f bytes/s per viewer; at most %.2f Mbit/s, %.0f requests/s and %d peers per node",
			seconds, float64(totalBytes)/seconds/float64(len(honest)), float64(maxBytes)*8e-6/seconds, float64(maxRequestCount)/seconds, maxPeerCount)
		if maxPeerCount > sessioncount.MaxDegree {
			t.Errorf("expected at most %d peers", sessioncount.MaxDegree)
		}
	})
}

func TestViewersThatMoveNeverCountTwice(t *testing.T) {
	runWithFleet(t, 20, 8, func(_ *testing.T, f *fleet) {
		current := f.joinAccounts(50, 0)
		for step := 1; step < 40; step++ {
			// A node that takes its requests late acts on records that are that much older than they seem.
			name, delay := fmt.Sprint("steering-", f.random.IntN(20)), time.Duration(f.random.IntN(3)*f.random.IntN(8000))*time.Millisecond
			counter := f.counters[name]
			f.SetHandler(name, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(delay)
				counter.ServeHTTP(writer, request)
			}))
			f.expectAfter(time.Duration(f.random.IntN(20_000))*time.Millisecond, current, nil)
			previous := current
			current = f.joinAccounts(50, step)
			time.Sleep(time.Duration(f.random.IntN(4000)) * time.Millisecond)
			for _, v := range previous {
				v.hasLeft.Store(true)
			}
		}
	})
}

func TestRequestsThatWaitedInAPausedEdgeDoNotCount(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		departed := f.joinEdge(0, f.newTicket(0, 1))
		time.Sleep(deadline)
		departed.hasLeft.Store(true)
		resumed := f.joinEdge(1, f.newTicket(0, 1))
		time.Sleep(9 * time.Second)
		f.edges[0].takeSegment(departed)
		f.expectAfter(2*deadline, []*viewer{resumed}, nil)
	})
}

func TestRequestsThatWaitedForLessThanAViewersPauseDoNotCount(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		departed := f.joinEdge(0, f.newTicket(0, 1))
		time.Sleep(deadline)
		f.edges[0].takeSegment(departed)
		departed.hasLeft.Store(true)
		time.Sleep(100 * time.Millisecond)
		resumed := f.joinEdge(1, f.newTicket(0, 1))
		time.Sleep(*segmentFlag + sessioncount.MinOverlap - 200*time.Millisecond)
		for range 3 {
			f.edges[0].takeSegment(departed)
			time.Sleep(10 * time.Millisecond)
		}
		f.expectAfter(2*deadline, []*viewer{resumed}, nil)
	})
}

func TestOtherNodesCountForDeadHungAndRestartedOnes(t *testing.T) {
	runWithFleet(t, 20, 8, func(t *testing.T, f *fleet) {
		honest := f.joinAccounts(200, 0)
		time.Sleep(deadline)
		f.SetHandler("steering-1", nil)
		f.SetHandler("steering-2", testutil.HangingHandler)
		f.startSteering(t.Context(), "steering-3")
		f.expectAfter(deadline, honest, f.joinAccounts(200, 1))
		f.SetHandler("steering-2", f.counters["steering-2"])
		f.expectAfter(deadline, honest, f.joinAccounts(200, 2))
	})
}

func TestPartitionEndsOnlyTheExcessThatOneEdgeProves(t *testing.T) {
	runWithFleet(t, 3, 2, func(_ *testing.T, f *fleet) {
		honest := f.joinAccounts(10, 0)
		time.Sleep(deadline)
		for name := range f.counters {
			f.SetHandler(name, testutil.HangingHandler)
		}
		remote := f.joinAccounts(10, 1)
		f.expectAfter(time.Minute, slices.Concat(honest, remote), f.joinAccounts(10, 0))
		for name, counter := range f.counters {
			f.SetHandler(name, counter)
		}
		f.expectAfter(deadline, honest, remote)
	})
}

func TestEveryPathwayDeniesAnEndedTicket(t *testing.T) {
	runWithFleet(t, 3, 4, func(t *testing.T, f *fleet) {
		honest := f.joinAccounts(1, 0)
		time.Sleep(deadline)
		ticket := f.newTicket(0, 1)
		ticket.Candidates = []wire.EdgeID{f.edges[1].id, f.edges[2].id, f.edges[3].id}
		f.expectAfter(deadline, honest, []*viewer{f.joinEdge(1, ticket)})
		for _, edge := range f.edges[1:] {
			if denial := edge.CheckRights(time.Now(), ticket, netip.Addr{}); denial != wire.DenialSessionLimit {
				t.Errorf("edge %d accepts the ticket", edge.id)
			}
		}
	})
}

// moveViewers replaces each viewer by one on the next edge, whose ticket continues its own as that of a native viewer does.
func (f *fleet) moveViewers(viewers []*viewer, edgeOffset int) {
	for account, previous := range viewers {
		if previous.hasLeft.Store(true); previous.GetEviction() == 0 {
			ticket := f.newTicket(account, 1)
			ticket.ContinueTicket(previous.ticket)
			viewers[account] = f.joinEdge(account+edgeOffset, ticket)
		}
	}
}

func TestExcessEndsAlthoughTheOwnerMovesAfterItsJoin(t *testing.T) {
	runWithFleet(t, 3, 4, func(_ *testing.T, f *fleet) {
		for delay := time.Duration(0); delay < deadline; delay += 700 * time.Millisecond {
			honest := f.joinAccounts(8, 0)
			time.Sleep(time.Second + time.Duration(f.random.IntN(40_000))*time.Millisecond)
			excess := f.joinAccounts(8, 1)
			time.Sleep(delay)
			f.moveViewers(honest, 2)
			f.expectAfter(2*time.Second, honest, nil)
			f.moveViewers(excess, 3)
			f.moveViewers(honest, 0)
			f.expectAfter(deadline, honest, excess)
			for _, v := range slices.Concat(honest, excess) {
				v.hasLeft.Store(true)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestExcessEndsAlthoughItResumesFirstAfterAStall(t *testing.T) {
	runWithFleet(t, 3, 4, func(_ *testing.T, f *fleet) {
		honest := f.joinAccounts(8, 0)
		time.Sleep(time.Minute)
		excess := f.joinAccounts(8, 1)
		for _, hasLeft := range []bool{true, false} {
			for _, v := range slices.Concat(excess, honest) {
				v.hasLeft.Store(hasLeft)
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(10 * time.Second)
		}
		f.expectAfter(5*time.Second, honest, excess)
	})
}

func TestExcessEndsOnAnEdgeThatHasMissedItsVerdict(t *testing.T) {
	runWithFleet(t, 3, 3, func(t *testing.T, f *fleet) {
		honest, ticket := f.joinAccounts(1, 0), f.newTicket(0, 1)
		time.Sleep(deadline)
		ticket.IssuedAt, ticket.Candidates = time.Now(), []wire.EdgeID{f.edges[1].id, wire.ComputeEdgeID("late")}
		f.expectAfter(deadline, honest, []*viewer{f.joinEdge(1, ticket)})
		for name := range f.counters {
			f.startSteering(t.Context(), name)
		}
		f.SetHandler("steering-1", nil)
		f.startEdge("late")
		f.expectAfter(deadline, honest, []*viewer{f.joinEdge(3, ticket)})
	})
}

func TestTopSubjectsCountTheWholeFleet(t *testing.T) {
	runWithFleet(t, 20, 30, func(t *testing.T, f *fleet) {
		var viewers []*viewer
		for account, count := range []int{300, 25, 1} {
			for index := range count {
				viewers = append(viewers, f.joinEdge(index, f.newTicket(account, 0)))
			}
		}
		for _, expected := range [][]Count{{{viewers[0].Subject, 300, 0}, {viewers[300].Subject, 25, 0}}, nil} {
			f.expectAfter(2*deadline, viewers, nil)
			var counts []Count
			for _, counter := range f.counters {
				counts = append(counts, counter.ListTop()...)
			}
			if actual := SelectTop(counts); !slices.Equal(actual, expected) {
				t.Errorf("expected %v, got %v", expected, actual)
			}
			for _, v := range viewers {
				v.hasLeft.Store(true)
			}
		}
	})
}
