package origin

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/tree"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
)

// positionTransport answers every request as a node with this timeline position.
type positionTransport int

func (p positionTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(`{"position": %d}`, p)))}, nil
}

func TestStartingReplicaAsksBeyondTheRootsOnlyIfThoseHaveRestarted(t *testing.T) {
	t.Parallel()
	const regionCount = 100
	s := &server{lifetime: t.Context(), env: nodetest.NewDeployment(t, nodetest.Layout{RegionCount: regionCount, ShieldCount: 1}).NewEnvironment("origin-1")}
	for position, expected := range map[positionTransport]int{0: regionCount, 7: tree.RootCount} {
		s.env.HTTPClient = &http.Client{Transport: position}
		if count := len(s.collectChannelEnds()); count != expected {
			t.Errorf("the replica asked %d nodes at position %d, expected %d", count, position, expected)
		}
	}
}
