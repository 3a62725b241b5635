package edge

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestSteeringDecidesWhetherAnUnknownEdgeIsRemoved(t *testing.T) {
	// Each word is the address of a steering node, and selects its answer.
	for answers, expected := range map[string]bool{"no no": true, "no silent": true, "no yes": false, "no outdated": false, "silent silent": false} {
		synctest.Test(t, func(t *testing.T) {
			var nodes peerNodes
			for address := range strings.FieldsSeq(answers) {
				nodes.steering = append(nodes.steering, config.Node{Address: address})
			}
			var requestCount atomic.Int64
			fetchMembership := func(_ context.Context, target string) (bool, error) {
				requestCount.Add(1)
				address, _, _ := strings.Cut(target, "/")
				return address == "yes", map[string]error{"silent": context.DeadlineExceeded, "outdated": &httpcall.StatusError{StatusCode: http.StatusNotFound}}[address]
			}
			for _, expectedCount := range []int64{2, 2, 4} {
				actual := nodes.isEdgeRemoved(t.Context(), 1, fetchMembership)
				if time.Sleep(membershipLifetime / 2); actual != expected || requestCount.Load() != expectedCount {
					t.Errorf("answers %q: got %t after %d requests, expected %t after %d", answers, actual, requestCount.Load(), expected, expectedCount)
				}
			}
		})
	}
}
