package edge

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// steeringTransport answers by the first label of the host, and counts the requests to each.
type steeringTransport struct {
	mutex         sync.Mutex
	requestCounts map[string]int
}

func (s *steeringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	kind, _, _ := strings.Cut(request.URL.Host, ".")
	s.mutex.Lock()
	s.requestCounts[kind]++
	s.mutex.Unlock()
	if kind == "silent" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	body, isKnown := map[string]string{
		"no": "null", "yes": `[{"name": "added", "region": "far", "node_address": "added", "https_host": "added:443"}]`, "added": `{"full": true}`,
	}[kind]
	response := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}
	if !isKnown {
		response.StatusCode = http.StatusNotFound
	}
	return response, nil
}

// newServiceWithSteering returns an edge of one of 1,000 regions. Each word of answers selects that of a local steering node.
func newServiceWithSteering(answers string) (*httpsService, *steeringTransport) {
	deployment := &config.Config{Regions: []config.Region{{Name: "home", Edges: []config.EdgeNode{{Name: "own"}}}}}
	for answer := range strings.FieldsSeq(answers) {
		deployment.Regions[0].Steering = append(deployment.Regions[0].Steering, config.SteeringNode{Address: answer})
	}
	for index := range 999 {
		deployment.Regions = append(deployment.Regions, config.Region{Name: strings.Repeat("x", index+1), Steering: []config.SteeringNode{{Address: "remote"}}})
	}
	transport := &steeringTransport{requestCounts: map[string]int{}}
	service := &httpsService{env: &node.Environment{HTTPClient: &http.Client{Transport: transport}}, takeovers: &takeoverWatcher{}}
	service.peers.Store(newPeerNodes(deployment, "own"))
	return service, transport
}

func TestSteeringDecidesWhetherAnUnknownEdgeIsRemoved(t *testing.T) {
	for answers, expected := range map[string]bool{"no no": true, "no silent": true, "no yes": false, "no outdated": false, "silent silent": false} {
		synctest.Test(t, func(t *testing.T) {
			service, transport := newServiceWithSteering(answers)
			for range 3 {
				if _, isRemoved := service.resolvePeer(t.Context(), 1, ""); isRemoved != expected {
					t.Errorf("answers %q: got %t, expected %t", answers, isRemoved, expected)
				}
				time.Sleep(lookupLifetime / 2)
			}
			synctest.Wait()
			for kind, count := range transport.requestCounts {
				if maxCount := 2 * strings.Count(answers, kind); count > maxCount {
					t.Errorf("answers %q: %d requests to %q, expected at most %d", answers, count, kind, maxCount)
				}
			}
		})
	}
}

func TestUnlistedEdgeIsPolledAtTheAddressFromSteering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := newServiceWithSteering("no yes")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		id := wire.ComputeEdgeID("added")
		if status, err := service.FetchStatus(ctx, id); err != nil || !status.IsFull || service.GetViewerAddress(id) != "added:443" {
			t.Errorf("got status %+v, error %v and address %q, expected those of the added edge", status, err, service.GetViewerAddress(id))
		}
	})
}
