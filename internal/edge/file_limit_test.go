package edge

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/edge/admission"
)

func TestFileLimitRestrictsOnlyFurtherHLSViewers(t *testing.T) {
	for _, test := range []struct{ maxConnectionCount, udpCount, hlsCount, expected int }{
		{countConnections(1000), 0, 0, 1000}, {768, 0, 0, 144}, {768, 0, 144, 144}, {768, 0, 150, 150}, {768, 500, 100, 644}, {768, 990, 0, 1000},
	} {
		load := admission.Load{ViewerCount: test.udpCount + test.hlsCount}
		load.TransportViewerCounts[admission.TransportHLS] = test.hlsCount
		if actual := limitViewersByConnections(1000, test.maxConnectionCount, &load); actual != test.expected {
			t.Errorf("%+v: the limit is %d", test, actual)
		}
	}
}
