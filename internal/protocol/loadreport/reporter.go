package loadreport

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// requestTimeout exceeds Interval because a late report is still useful, and a timeout closes its connection.
const requestTimeout = 5 * Interval

// Reporter sends an edge's reports to every steering node of its region.
// Set the exported fields, then call Run.
type Reporter struct {
	Client *http.Client
	Logger *slog.Logger
	// ListSteeringAddresses returns the host and port of each node's mutual TLS listener.
	ListSteeringAddresses func() []string
	// CollectReport samples the edge. Networks may have any length and order.
	CollectReport func() Report
	// HandleReply receives each steering node's reply with the report that it answers. Calls may be concurrent.
	HandleReply func(*Report, Reply)
	// Trigger, if not nil, requests an extra report, for a change that steering
	// should learn at once: a drain, slow fetches, or a loss or return of heartbeats.
	Trigger <-chan struct{}

	mutex sync.Mutex
	// waitingReports has a key for each steering node with a request in flight, and the report that follows it, or nil.
	// A concurrent request would need a TLS handshake, when one of the two nodes is already short of time.
	waitingReports map[string]*encodedReport
	// roundTrips holds the durations of the last two successful requests to each steering node.
	roundTrips map[string][2]time.Duration
	// failingAddresses limits logging to one line per outage of a steering node.
	failingAddresses sync.Map
	// configuredAddresses holds the steering nodes that have replied with IsConfigured.
	configuredAddresses sync.Map
}

// encodedReport is encoded once for all steering nodes.
type encodedReport struct {
	Report
	getBody func() ([]byte, error)
}

// Run reports at once and then every Interval, until ctx is cancelled.
func (r *Reporter) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	r.waitingReports, r.roundTrips = map[string]*encodedReport{}, map[string][2]time.Duration{}
	incarnation, startTime, wasConfigured := rand.Uint64(), time.Now(), false
	// The random first period keeps edges that start together out of phase.
	ticker := time.NewTicker(rand.N(Interval) + 1)
	defer ticker.Stop()
	for {
		report := &encodedReport{Report: r.CollectReport()}
		wasConfigured = wasConfigured || r.isConfiguredEverywhere()
		report.Incarnation, report.Uptime, report.WasConfigured = incarnation, time.Since(startTime), wasConfigured
		report.Networks = selectLargestNetworks(report.Networks)
		report.getBody = sync.OnceValues(func() ([]byte, error) { return json.Marshal(&report.Report) })
		for _, address := range r.ListSteeringAddresses() {
			if r.queueReport(address, report) {
				requests.Go(func() {
					for next := r.takeReport(address); next != nil; next = r.takeReport(address) {
						r.deliverReport(ctx, address, next)
					}
				})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-r.Trigger:
		case <-ticker.C:
			ticker.Reset(Interval)
		}
	}
}

// isConfiguredEverywhere reports whether a steering node has listed the edge, and all that have not are unreachable.
func (r *Reporter) isConfiguredEverywhere() (isConfigured bool) {
	for _, address := range r.ListSteeringAddresses() {
		if _, isListed := r.configuredAddresses.Load(address); isListed {
			isConfigured = true
		} else if _, isFailing := r.failingAddresses.Load(address); !isFailing {
			return false
		}
	}
	return isConfigured
}

// queueReport replaces the report that waits for address. It returns true if no request is in flight.
func (r *Reporter) queueReport(address string, report *encodedReport) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isInFlight := r.waitingReports[address]
	r.waitingReports[address] = report
	return !isInFlight
}

// takeReport returns the report that waits for address. After nil, no request is in flight.
func (r *Reporter) takeReport(address string) *encodedReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.waitingReports[address]
	r.waitingReports[address] = nil
	if report == nil {
		delete(r.waitingReports, address)
	}
	return report
}

func selectLargestNetworks(networks []NetworkQuality) []NetworkQuality {
	sorted := slices.SortedFunc(slices.Values(networks), func(a, b NetworkQuality) int {
		return cmp.Compare(b.ViewerCount, a.ViewerCount)
	})
	return sorted[:min(len(sorted), MaxNetworkCount)]
}

func (r *Reporter) deliverReport(ctx context.Context, address string, report *encodedReport) {
	reply, err := r.postReport(ctx, address, report)
	if err == nil {
		if reply.IsConfigured {
			r.configuredAddresses.Store(address, true)
		}
		r.failingAddresses.Delete(address)
		r.HandleReply(&report.Report, reply)
		return
	}
	if _, wasFailing := r.failingAddresses.Swap(address, true); !wasFailing && ctx.Err() == nil {
		r.Logger.Warn("load report failed", "steering", address, "error", err)
	}
}

func (r *Reporter) postReport(ctx context.Context, address string, report *encodedReport) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := report.getBody()
	if err != nil {
		return Reply{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	request.Header.Set(RoundTripHeader, r.getRoundTrip(address).String())
	startTime := time.Now()
	if body, err = httpcall.FetchBody(r.Client, request, MaxSize); err != nil {
		return Reply{}, err
	}
	r.recordRoundTrip(address, time.Since(startTime))
	var reply Reply
	err = json.Unmarshal(body, &reply)
	return reply, err
}

func (r *Reporter) getRoundTrip(address string) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(r.roundTrips[address][0], r.roundTrips[address][1])
}

func (r *Reporter) recordRoundTrip(address string, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.roundTrips[address] = [2]time.Duration{r.roundTrips[address][1], duration}
}
