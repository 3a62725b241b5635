package scenario

import (
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// PlatformKind is a model of the built-in HLS player of a television or phone.
type PlatformKind uint8

// The values are part of the history format.
const (
	// PlatformSpecification follows the specification of Content Steering, and leaves an edge that it cannot reach.
	PlatformSpecification PlatformKind = iota
	// PlatformMedia3 is Media3 1.11. It has Content Steering, but repeats a failed request at its URL.
	PlatformMedia3
	// PlatformUnsteered is PlatformMedia3 without Content Steering, like earlier versions and many televisions.
	PlatformUnsteered
)

// PlatformKindNames is indexed by PlatformKind.
var PlatformKindNames = [...]string{"specification", "media3", "unsteered"}

// ChoosePlatformKind divides the fractions in [0, 1) evenly among the scenario's kinds of built-in player.
func (s *Scenario) ChoosePlatformKind(fraction float64) PlatformKind {
	if len(s.HLSPlatformKinds) == 0 {
		return PlatformKind(fraction * float64(len(PlatformKindNames)))
	}
	return s.HLSPlatformKinds[int(fraction*float64(len(s.HLSPlatformKinds)))]
}

func (b *builder) addPlatformKinds() error {
	for _, name := range b.HLSPlatformKinds {
		index := slices.Index(PlatformKindNames[:], strings.ToLower(name))
		if err := strictyaml.Require(index >= 0, "hls_platform_kinds", "a list of "+strings.Join(PlatformKindNames[:], ", "), name); err != nil {
			return err
		}
		b.result.HLSPlatformKinds = append(b.result.HLSPlatformKinds, PlatformKind(index))
	}
	return nil
}
