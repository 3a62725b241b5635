package loadreport_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// fakeSteering answers for the host "healthy", and never for any other.
type fakeSteering struct {
	mutex   sync.Mutex
	reports []loadreport.Report
	replies []loadreport.Reply

	stalledCount atomic.Int32
}

func (s *fakeSteering) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != "healthy" {
		s.stalledCount.Add(1)
		defer s.stalledCount.Add(-1)
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	var report loadreport.Report
	err := json.NewDecoder(request.Body).Decode(&report)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reports = append(s.reports, report)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"peers_ahead":true,"is_configured":true}`))}, err
}

func (s *fakeSteering) recordReply(_ *loadreport.Report, reply loadreport.Reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replies = append(s.replies, reply)
}

func TestReporterKeepsItsIntervalBesideAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		networks := make([]loadreport.NetworkQuality, 100)
		for index := range networks {
			networks[index].ViewerCount = index
		}
		var log bytes.Buffer
		steering, trigger := &fakeSteering{}, make(chan struct{})
		reporter := &loadreport.Reporter{
			Client:                &http.Client{Transport: steering},
			Logger:                slog.New(slog.NewTextHandler(&log, nil)),
			ListSteeringAddresses: func() []string { return []string{"stalled", "healthy"} },
			CollectReport:         func() loadreport.Report { return loadreport.Report{Networks: networks} },
			HandleReply:           steering.recordReply,
			Trigger:               trigger,
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*loadreport.Interval+1)
		defer cancel()
		time.AfterFunc(time.Second, func() { trigger <- struct{}{} })
		time.AfterFunc(4*loadreport.Interval, func() {
			if count := steering.stalledCount.Load(); count != 1 {
				t.Errorf("%d requests to the stalled node are in flight, expected 1", count)
			}
		})
		reporter.Run(ctx)

		// One at the start, one triggered and one per interval.
		if len(steering.reports) != 12 || len(steering.replies) != 12 || !steering.replies[0].PeersAhead {
			t.Fatalf("got %d reports and replies %+v, expected 12 of each", len(steering.reports), steering.replies)
		}
		last, previous := steering.reports[11], steering.reports[10]
		if last.Uptime-previous.Uptime != loadreport.Interval || last.Incarnation != previous.Incarnation {
			t.Errorf("consecutive reports have uptimes %v and %v, incarnations %d and %d", previous.Uptime, last.Uptime, previous.Incarnation, last.Incarnation)
		}
		if len(last.Networks) != loadreport.MaxNetworkCount || last.Networks[0].ViewerCount != 99 {
			t.Errorf("got networks %+v, expected the %d largest", last.Networks, loadreport.MaxNetworkCount)
		}
		if steering.reports[4].WasConfigured || !last.WasConfigured {
			t.Errorf("WasConfigured is %t before the stalled node's timeout and %t after it", steering.reports[4].WasConfigured, last.WasConfigured)
		}
		if lineCount := strings.Count(log.String(), "\n"); lineCount != 1 {
			t.Errorf("got %d log lines for one outage, expected 1", lineCount)
		}
	})
}

// delayedSteering answers each request after the next of delays, and ends the test after the last.
type delayedSteering struct {
	delays     []time.Duration
	roundTrips []string
	cancel     context.CancelFunc
}

func (s *delayedSteering) RoundTrip(request *http.Request) (*http.Response, error) {
	if index := len(s.roundTrips); index < len(s.delays) {
		s.roundTrips = append(s.roundTrips, request.Header.Get(loadreport.RoundTripHeader))
		time.Sleep(s.delays[index])
	} else {
		s.cancel()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{}`))}, nil
}

func TestReporterStatesOnlyALastingRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		steering := &delayedSteering{delays: []time.Duration{3 * time.Second, 0, 5 * time.Second, 4 * time.Second, 0, 0}, cancel: cancel}
		reporter := &loadreport.Reporter{
			Client: &http.Client{Transport: steering}, ListSteeringAddresses: func() []string { return []string{"delayed"} },
			CollectReport: func() loadreport.Report { return loadreport.Report{} }, HandleReply: func(*loadreport.Report, loadreport.Reply) {},
		}
		reporter.Run(ctx)
		if actual, expected := strings.Join(steering.roundTrips, " "), "0s 0s 0s 0s 4s 0s"; actual != expected {
			t.Errorf("got the round trips %q, expected %q", actual, expected)
		}
	})
}
