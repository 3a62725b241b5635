package mobile

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
)

func TestJumpLeavesOutSkippedSegments(t *testing.T) {
	events := []client.Event{
		client.Skip{Duration: 14 * time.Second}, client.Jump{Distance: 15 * time.Second}, client.Jump{Distance: 300 * time.Millisecond},
		client.Skip{Duration: 2 * time.Second}, client.Segment{}, client.Jump{Distance: 500 * time.Millisecond},
		client.Skip{Duration: 2 * time.Second}, client.Jump{Distance: time.Second},
	}
	player := &Player{events: make(chan *Event, 2*len(events))}
	for _, event := range events {
		player.handleEvent(event)
	}
	close(player.events)
	var distances []int64
	for event := range player.events {
		if event.Kind == KindJump {
			distances = append(distances, event.DurationMillis)
		}
	}
	if expected := []int64{1000, 300, 500, 0}; !slices.Equal(distances, expected) {
		t.Errorf("jumps have %d ms, expected %d", distances, expected)
	}
}
