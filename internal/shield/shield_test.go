package shield_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/shield"
)

func TestEdgeIsServedOverMutualTLSUntilOnlyAnotherRegionIsLeft(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{RegionCount: 2, ShieldCount: 2, EdgeCount: 1})
	source := feedtest.NewSource()
	for _, replica := range deployment.Config.Origins {
		deployment.Start(replica.Name, relaytest.ServeSource(source))
	}
	var shields []*nodetest.Node
	for _, region := range deployment.Config.Regions {
		for _, entry := range region.Shields {
			shields = append(shields, deployment.Start(entry.Name, shield.Run).WaitUntilReady())
		}
	}
	edge, err := relay.NewForEdge(deployment.NewEnvironment("edge-1"))
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { edge.Run(t.Context()) })

	for stoppedCount := range 3 {
		saved := source.AppendRandom("final", 400_000, 8_000_000)
		entry, err := edge.GetEntry(t.Context(), "final", saved.Sequence)
		if err != nil {
			t.Fatalf("with %d shields stopped: %v", stoppedCount, err)
		}
		for index, rendition := range saved.Renditions {
			if segment, err := edge.GetSegment(t.Context(), entry, index, relay.Live); !bytes.Equal(segment, source.GetSegment(rendition.Digest)) {
				t.Fatalf("with %d shields stopped, rendition %d has %d bytes and error %v", stoppedCount, index, len(segment), err)
			}
		}
		shields[stoppedCount].Stop()
	}
}
