package history

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestLevelIsSampledAtTicks(t *testing.T) {
	series := NewSeries(time.Second)
	series.RaiseLevel(0, 500*time.Millisecond, 1)
	series.RaiseLevel(time.Nanosecond, time.Hour, 10)
	series.RaiseLevel(510*time.Millisecond, 740*time.Millisecond, 100)
	expected := Series{0, 1, 11, 10, 10, 10, 0}
	if levels := series.ComputeLevels()[GetTick(-time.Nanosecond):]; !slices.Equal(levels, expected) {
		t.Errorf("levels from -250ms = %v, expected %v", levels, expected)
	}
}

func FuzzSeriesText(f *testing.F) {
	seed := Series{0, -1, math.MaxInt64, math.MinInt64}
	text, err := seed.MarshalText()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text, int64(7))
	f.Fuzz(func(t *testing.T, text []byte, value int64) {
		var parsed, reparsed Series
		if parsed.UnmarshalText(text) != nil {
			return
		}
		parsed = append(parsed, value)
		text, err := parsed.MarshalText()
		if err == nil {
			err = reparsed.UnmarshalText(text)
		}
		if err != nil || !slices.Equal(parsed, reparsed) {
			t.Errorf("%v became %v, error = %v", parsed, reparsed, err)
		}
	})
}
