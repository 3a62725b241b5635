package loadgen

import (
	"reflect"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
)

func TestOnlyARejoinMarksOrDropsSegments(t *testing.T) {
	type events = []hlsplayer.Event
	buildSegment := func(sequence uint64) hlsplayer.Event {
		return hlsplayer.Event{Kind: hlsplayer.EventSegment, Sequence: sequence}
	}
	failure, skip := hlsplayer.Event{Kind: hlsplayer.EventFailed}, hlsplayer.Event{Kind: hlsplayer.EventSkip, Sequence: 6, LastSequence: 8}
	for name, test := range map[string]struct{ input, expected events }{
		"later start":   {events{buildSegment(5), failure, buildSegment(9)}, events{buildSegment(5), failure, skip, buildSegment(9)}},
		"earlier start": {events{buildSegment(5), failure, buildSegment(5), buildSegment(6)}, events{buildSegment(5), failure, buildSegment(6)}},
		"no failure":    {events{buildSegment(5), buildSegment(5), buildSegment(9)}, events{buildSegment(5), buildSegment(5), buildSegment(9)}},
	} {
		var actual events
		filter := rejoinFilter{handleEvent: func(event hlsplayer.Event) { actual = append(actual, event) }}
		for _, event := range test.input {
			filter.filterEvent(event)
		}
		if !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
}
