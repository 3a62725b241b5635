package origin

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// positionTransport answers with the timeline position of each address. Other addresses are unreachable.
type positionTransport map[string]int

func (p positionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	position, isReachable := p[request.URL.Host]
	if !isReachable {
		return nil, io.ErrUnexpectedEOF
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(`{"position": %d}`, position)))}, nil
}

// The first region has forwarded the last entry to its child, and then failed together with the origin.
func TestStartingReplicaFindsAnEntryThatOnlyAChildRegionKnows(t *testing.T) {
	t.Parallel()
	const childIndex, lastPosition = 40, 8
	s := &server{lifetime: t.Context(), env: nodetest.NewDeployment(t, nodetest.Layout{RegionCount: childIndex + 1, ShieldCount: 2}).NewEnvironment("origin-1")}
	regions, positions := s.env.GetConfig().Regions, positionTransport{}
	for _, region := range regions[1:] {
		for _, shield := range region.Shields {
			positions[shield.Address] = lastPosition - 1
		}
	}
	positions[regions[childIndex].Shields[0].Address] = lastPosition
	s.env.HTTPClient = &http.Client{Transport: positions}
	statuses := s.collectChannelEnds()
	if !slices.ContainsFunc(statuses, func(status upload.ShieldStatus) bool { return status.Position == lastPosition }) {
		t.Errorf("none of %d answers has the expected position %d", len(statuses), lastPosition)
	}
}
