package scenario

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/bolero-sports/spillway/internal/units"
)

// Scale holds the factors in (0, 1] that shrink a scenario.
type Scale struct {
	Viewers float64 `json:"viewers"`
	Nodes   float64 `json:"nodes"`
	Bytes   float64 `json:"bytes"`
	Media   float64 `json:"media"`
}

func (s *Scale) mapFactors() map[string]*float64 {
	return map[string]*float64{"viewers": &s.Viewers, "nodes": &s.Nodes, "bytes": &s.Bytes, "media": &s.Media}
}

// ParseScale parses a list such as "viewers=0.1,nodes=0.5". Factors that it omits are 0.
func ParseScale(text string) (Scale, error) {
	var scale Scale
	for assignment := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		key, value, _ := strings.Cut(assignment, "=")
		factor := scale.mapFactors()[normalizeWord(key)]
		if factor == nil {
			return Scale{}, fmt.Errorf("scale key must be viewers, nodes, bytes or media, got %q", key)
		}
		var err error
		if *factor, err = parseScaleFactor(strings.TrimSpace(value)); err != nil {
			return Scale{}, fmt.Errorf("scale %s: invalid value %q: %w", key, value, err)
		}
	}
	return scale, nil
}

func readScale(fields *mapping, override Scale) Scale {
	read := func(key string) float64 { return readOptional(fields, key, 1, parseScaleFactor) }
	return Scale{
		Viewers: cmp.Or(override.Viewers, read("viewers")),
		Nodes:   cmp.Or(override.Nodes, read("nodes")),
		Bytes:   cmp.Or(override.Bytes, read("bytes")),
		Media:   cmp.Or(override.Media, read("media")),
	}
}

// scaleCount multiplies count by factor and rounds half up.
func scaleCount(count int, factor float64) int {
	return int(math.Floor(float64(count)*factor + 0.5 + roundingTolerance))
}

// scaleRate multiplies rate by factor. The result is at least 1 bit/s.
func scaleRate(rate units.Rate, factor float64) units.Rate {
	return max(1, units.Rate(math.Round(float64(rate)*factor)))
}
