package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

func TestStatusNamesSessionsAndMissedMedia(t *testing.T) {
	const expected = `
CHANNEL  ENCODER  PUBLISHER  STATE    ALIGNMENT
final    main     7          active   exact
final    -        8          standby  estimated

Channel final lacks 4s of media that arrived too late. Play it as channel final.missed:
  4s from sequence 3, or replay=4.001s
`
	status := origin.Status{
		Status: replica.Status{AppliedIndex: 1},
		Sessions: map[string][]selection.SessionStatus{"final": {
			{Name: "main", PublisherID: 7, State: "active", Alignment: "exact"}, {PublisherID: 8, State: "standby", Alignment: "estimated"},
		}},
		Missed: map[string]timeline.MissedMedia{"final": {
			Channel: "final.missed", Duration: 4 * time.Second, Streams: []timeline.MissedStream{{FirstSequence: 3, Duration: 4 * time.Second, ReplayOffset: 4001 * time.Millisecond}},
		}},
	}
	var output strings.Builder
	if err := writeChannels(&output, []NodeStatus{{Origin: &status}}); err != nil || output.String() != expected {
		t.Errorf("expected %q, got %q and the error %v", expected, output.String(), err)
	}
}
