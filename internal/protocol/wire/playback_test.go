package wire

import (
	"math"
	"testing"
	"time"
)

func TestPlaybackReportRoundTrip(t *testing.T) {
	for _, expected := range []PlaybackReport{{}, {
		IsPresent: true, Player: PlayerBrowser, Reason: ReasonFailover, StartTime: 190 * time.Millisecond, IsFrozen: true,
		PlaybackCounters: PlaybackCounters{math.MaxUint32, 2, 3, 4, 5, 6}, Bitrate: 8e6, Lag: 4 * time.Second,
	}} {
		encoded := expected.Append(nil)
		reader, actual := NewReader(encoded), PlaybackReport{Bitrate: 1}
		if actual.Read(&reader); reader.Err() != nil || actual != expected {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, reader.Err(), expected)
		}
		reader = NewReader(encoded[:len(encoded)-1])
		if actual.Read(&reader); reader.Err() == nil {
			t.Errorf("a truncated encoding of %+v was accepted", expected)
		}
	}
}

func TestPlaybackCountersSubtractAcrossAWrap(t *testing.T) {
	increase := PlaybackCounters{WatchMilliseconds: 4, JumpCount: 3}.Subtract(PlaybackCounters{WatchMilliseconds: math.MaxUint32, JumpCount: 1})
	if expected := (PlaybackCounters{WatchMilliseconds: 5, JumpCount: 2}); increase != expected {
		t.Errorf("increase is %+v, expected %+v", increase, expected)
	}
}
