package report

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
)

// UnfinishedMilliseconds is the sample of a join or failover that never completed.
const UnfinishedMilliseconds = 1e9

// Bins are 0.5% wide for reported quantiles. The plots, which need a sketch
// for each second, use wider ones to keep a Result small.
var (
	fineMapping   = newMapping(0.0025)
	coarseMapping = newMapping(0.02)
)

func newMapping(relativeAccuracy float64) mapping.IndexMapping {
	indexMapping, err := mapping.NewLogarithmicMapping(relativeAccuracy)
	if err != nil {
		panic(err) // Unreachable: the accuracies are constants in (0, 1).
	}
	return indexMapping
}

// Distribution summarizes samples, in milliseconds.
type Distribution struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

// Sketch is a mergeable distribution of milliseconds. The zero value is empty.
type Sketch struct {
	bins *ddsketch.DDSketch
	max  float64
}

// AddDuration adds one sample.
func (s *Sketch) AddDuration(value time.Duration) { s.addValue(fineMapping, toMilliseconds(value)) }

func (s *Sketch) addValue(indexMapping mapping.IndexMapping, value float64) {
	if s.bins == nil {
		s.bins, s.max = ddsketch.NewDDSketchFromStoreProvider(indexMapping, store.DefaultProvider), value
	}
	s.max = max(s.max, value)
	// Add fails only for magnitudes beyond 1e300, which no duration reaches.
	_ = s.bins.Add(value)
}

// Merge adds the samples of other.
func (s *Sketch) Merge(other *Sketch) {
	switch {
	case other.bins == nil:
	case s.bins == nil:
		s.bins, s.max = other.bins.Copy(), other.max
	default:
		s.max = max(s.max, other.max)
		// MergeWith fails only for another mapping, and each field has a fixed one.
		_ = s.bins.MergeWith(other.bins)
	}
}

// Summarize returns nil for an empty sketch.
func (s *Sketch) Summarize() *Distribution {
	if s.bins == nil {
		return nil
	}
	return &Distribution{
		P50: s.getQuantile(0.5), P99: s.getQuantile(0.99), P999: s.getQuantile(0.999),
		Max: roundMilliseconds(s.max), Count: int64(s.bins.GetCount()),
	}
}

// getQuantile returns the nearest-rank quantile: the smallest sample that is
// not below the given share of all samples.
func (s *Sketch) getQuantile(quantile float64) float64 {
	count := s.bins.GetCount()
	rank := math.Ceil(quantile*count-1e-9) - 1
	if rank >= count-1 {
		return roundMilliseconds(s.max)
	}
	// The library truncates its rank, so aim just above the integer.
	value, err := s.bins.GetValueAtQuantile((rank + 1e-3) / (count - 1))
	if err != nil || value > UnfinishedMilliseconds/2 {
		value = s.max
	}
	return roundMilliseconds(min(value, s.max))
}

type encodedSketch struct {
	Bins []byte  `json:"bins"`
	Max  float64 `json:"max"`
}

// MarshalJSON implements json.Marshaler.
func (s Sketch) MarshalJSON() ([]byte, error) {
	if s.bins == nil {
		return []byte("null"), nil
	}
	encoded := encodedSketch{Max: s.max}
	s.bins.Encode(&encoded.Bins, false)
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Sketch) UnmarshalJSON(data []byte) error {
	var encoded *encodedSketch
	if err := json.Unmarshal(data, &encoded); err != nil || encoded == nil {
		return err
	}
	bins, err := ddsketch.DecodeDDSketch(encoded.Bins, store.DefaultProvider, nil)
	if err != nil {
		return fmt.Errorf("decode sketch: %w", err)
	}
	s.bins, s.max = bins, encoded.Max
	return nil
}

func toMilliseconds(value time.Duration) float64 { return float64(value) / float64(time.Millisecond) }

func roundMilliseconds(value float64) float64 { return math.Round(value*100) / 100 }
