package scenario

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// Scale holds the factors in (0, 1] that shrink a scenario.
type Scale struct {
	Viewers float64 `json:"viewers"`
	Nodes   float64 `json:"nodes"`
	Bytes   float64 `json:"bytes"`
	Media   float64 `json:"media"`
}

// ParseScale parses a list such as "viewers=0.1,nodes=0.5". Factors that it omits are 0.
func ParseScale(text string) (Scale, error) {
	var scale Scale
	factors := map[string]*float64{"viewers": &scale.Viewers, "nodes": &scale.Nodes, "bytes": &scale.Bytes, "media": &scale.Media}
	for assignment := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		key, value, _ := strings.Cut(assignment, "=")
		key = strings.ToLower(strings.TrimSpace(key))
		if factors[key] == nil {
			return Scale{}, fmt.Errorf("the factor must be viewers, nodes, bytes or media, got %q", key)
		}
		factor, err := strconv.ParseFloat(strings.TrimSpace(value), 64)
		if err != nil {
			return Scale{}, fmt.Errorf("%s: must be a number, got %q", key, value)
		}
		if err := validateFactor(key, factor); err != nil {
			return Scale{}, err
		}
		*factors[key] = factor
	}
	return scale, nil
}

func (s Scale) validate() error {
	return cmp.Or(
		validateFactor("viewers", s.Viewers), validateFactor("nodes", s.Nodes),
		validateFactor("bytes", s.Bytes), validateFactor("media", s.Media),
	)
}

func validateFactor(key string, factor float64) error {
	return strictyaml.Require(factor > 0 && factor <= 1, key, "above 0 and at most 1", factor)
}

func (s Scale) applyOverride(override Scale) Scale {
	return Scale{
		Viewers: cmp.Or(override.Viewers, s.Viewers),
		Nodes:   cmp.Or(override.Nodes, s.Nodes),
		Bytes:   cmp.Or(override.Bytes, s.Bytes),
		Media:   cmp.Or(override.Media, s.Media),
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
