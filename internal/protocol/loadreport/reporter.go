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

// requestTimeout exceeds Interval because a late report is still useful. It
// bounds the requests in flight to each steering node.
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

	// failingAddresses limits logging to one line per outage of a steering node.
	failingAddresses sync.Map
}

// Run reports at once and then every Interval, until ctx is cancelled.
func (r *Reporter) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	incarnation, startTime := rand.Uint64(), time.Now()
	// The random first period keeps edges that start together out of phase.
	ticker := time.NewTicker(rand.N(Interval) + 1)
	defer ticker.Stop()
	for {
		report := r.CollectReport()
		report.Incarnation, report.Uptime = incarnation, time.Since(startTime)
		report.Networks = selectLargestNetworks(report.Networks)
		encodeReport := sync.OnceValues(func() ([]byte, error) { return json.Marshal(&report) })
		for _, address := range r.ListSteeringAddresses() {
			requests.Go(func() { r.deliverReport(ctx, address, &report, encodeReport) })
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

func selectLargestNetworks(networks []NetworkQuality) []NetworkQuality {
	sorted := slices.SortedFunc(slices.Values(networks), func(a, b NetworkQuality) int {
		return cmp.Compare(b.ViewerCount, a.ViewerCount)
	})
	return sorted[:min(len(sorted), MaxNetworkCount)]
}

func (r *Reporter) deliverReport(ctx context.Context, address string, report *Report, encodeReport func() ([]byte, error)) {
	reply, err := r.postReport(ctx, address, encodeReport)
	if err == nil {
		r.failingAddresses.Delete(address)
		r.HandleReply(report, reply)
		return
	}
	if _, wasFailing := r.failingAddresses.Swap(address, true); !wasFailing && ctx.Err() == nil {
		r.Logger.Warn("load report failed", "steering", address, "error", err)
	}
}

func (r *Reporter) postReport(ctx context.Context, address string, encodeReport func() ([]byte, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := encodeReport()
	if err != nil {
		return Reply{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	if body, err = httpcall.FetchBody(r.Client, request, MaxSize); err != nil {
		return Reply{}, err
	}
	var reply Reply
	err = json.Unmarshal(body, &reply)
	return reply, err
}
