package history

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// TickInterval is the resolution of every Series. Tick 0 is the start of the warm-up.
const TickInterval = 250 * time.Millisecond

// maxDuration bounds the length of a series that is read from a file.
const maxDuration = 24 * time.Hour

// Series holds one value for each tick of a run. It is either an amount for
// each tick's interval, or the changes of a level that is sampled at each tick.
type Series []int64

// NewSeries returns zeros for a run of the given duration. The last element
// takes the changes that come after the last sample.
func NewSeries(duration time.Duration) Series { return make(Series, GetNextTick(duration)+2) }

// GetTick returns the tick whose interval contains now.
func GetTick(now time.Duration) int { return max(0, int((now+scenario.WarmUp)/TickInterval)) }

// GetNextTick returns the first tick at or after now.
func GetNextTick(now time.Duration) int { return GetTick(now + TickInterval - 1) }

// GetTickTime returns the time of tick.
func GetTickTime(tick int) time.Duration { return time.Duration(tick)*TickInterval - scenario.WarmUp }

// GetElement returns the element for tick, or the last one for a tick after the run.
func (s Series) GetElement(tick int) *int64 { return &s[min(tick, len(s)-1)] }

// RaiseLevel adds amount to the level during [start, end).
func (s Series) RaiseLevel(start, end time.Duration, amount int64) {
	*s.GetElement(GetNextTick(start)) += amount
	*s.GetElement(GetNextTick(end)) -= amount
}

// ComputeLevels turns changes into the level at each tick.
func (s Series) ComputeLevels() Series {
	levels := make(Series, len(s))
	var level int64
	for tick, change := range s {
		level += change
		levels[tick] = level
	}
	return levels
}

// Add adds other element by element, and grows the series to its length.
func (s *Series) Add(other Series) {
	if missingCount := len(other) - len(*s); missingCount > 0 {
		*s = append(*s, make(Series, missingCount)...)
	}
	for tick, value := range other {
		(*s)[tick] += value
	}
}

// Sum returns the total of the ticks in [start, end).
func (s Series) Sum(start, end time.Duration) int64 {
	var sum int64
	for tick := GetNextTick(start); tick < min(GetNextTick(end), len(s)); tick++ {
		sum += s[tick]
	}
	return sum
}

// MarshalText encodes the series as deflated varints in base64, which is about
// a quarter of the size of a JSON array.
func (s Series) MarshalText() ([]byte, error) {
	var varints []byte
	for _, value := range s {
		varints = binary.AppendVarint(varints, value)
	}
	var deflated bytes.Buffer
	writer, err := flate.NewWriter(&deflated, flate.DefaultCompression)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(varints)
	if err = errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	return base64.StdEncoding.AppendEncode(nil, deflated.Bytes()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Series) UnmarshalText(text []byte) error {
	deflated := base64.NewDecoder(base64.StdEncoding, bytes.NewReader(text))
	maxLength := int64(GetTick(maxDuration)) * binary.MaxVarintLen64
	varints, err := io.ReadAll(io.LimitReader(flate.NewReader(deflated), maxLength))
	if err != nil {
		return fmt.Errorf("decode series: %w", err)
	}
	if int64(len(varints)) == maxLength {
		return fmt.Errorf("series is longer than %s", maxDuration)
	}
	for *s = nil; len(varints) > 0; {
		value, length := binary.Varint(varints)
		if length <= 0 {
			return fmt.Errorf("series has an invalid varint at element %d", len(*s))
		}
		*s, varints = append(*s, value), varints[length:]
	}
	return nil
}
