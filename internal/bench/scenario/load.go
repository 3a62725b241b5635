package scenario

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// Overrides replace values of the file.
type Overrides struct {
	// Seed is nil to keep the file's.
	Seed *uint64
	// Scale keeps the file's factor where its own is 0.
	Scale Scale
}

// Load validates, expands and scales the scenario file at path. An error names the line, key and value.
func Load(path string, overrides Overrides) (*Scenario, error) {
	b := builder{overrides: overrides}
	if err := strictyaml.DecodeFile(path, &b); err != nil {
		return nil, err
	}
	return b.result, nil
}

// Parse is Load for a scenario in memory.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	b := builder{overrides: overrides}
	if err := strictyaml.Decode(text, &b); err != nil {
		return nil, err
	}
	return b.result, nil
}

// builder is the decoding target that turns a file into a Scenario.
type builder struct {
	scenarioFile `yaml:",inline"`

	overrides                 Overrides
	result                    *Scenario
	regionNames, channelNames instanceNames
}

// Validate builds the result. As a strictyaml.Validator, its errors get their line numbers.
func (b *builder) Validate() error {
	b.result = &Scenario{
		Seed:     *cmp.Or(b.overrides.Seed, &b.Seed),
		Duration: time.Duration(b.Duration),
		Scale:    b.Scale.applyOverride(b.overrides.Scale),

		ClientNetworkCount: getOrZero(b.ClientNetworkCount),
		HLSPlatformShare:   float64(b.HLSPlatformShare),
	}
	b.regionNames, b.channelNames = instanceNames{}, instanceNames{}
	if err := cmp.Or(
		strictyaml.Require(b.Duration > 0, "duration", "above 0s", b.Duration),
		strictyaml.Prefix("scale", b.Scale.validate()),
		requireCount("client_network_count", *cmp.Or(b.ClientNetworkCount, new(1)), 1, maxViewerCount),
		strictyaml.Require(len(b.Audience) > 0, "audience", "a list of at least 1 group", 0),
	); err != nil {
		return err
	}
	for _, step := range []func() error{b.addPlatformKinds, b.addRegions, b.addChannels, b.addLinks, b.addAudience, b.addFaults, b.addSharedLinks, b.addWindows} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// visitEntries calls visit for each entry of the list listKey, and attributes its error to that entry.
func visitEntries[Entry any](listKey string, entries []Entry, visit func(index int, entry *Entry) error) error {
	for index := range entries {
		if err := visit(index, &entries[index]); err != nil {
			return strictyaml.Prefix(strictyaml.FormatIndex(listKey, index), err)
		}
	}
	return nil
}

func (b *builder) addWindows() error {
	for _, name := range slices.Sorted(maps.Keys(b.Windows)) {
		window := Window{Name: name, Start: b.Windows[name].Min, End: b.Windows[name].Max}
		interval := window.Start.String() + ".." + window.End.String()
		if err := cmp.Or(
			strictyaml.Require(!strings.EqualFold(name, "all"), name, "named differently from the whole run", name),
			strictyaml.Require(window.Start < window.End, name, "START..END with START before END", interval),
			strictyaml.Require(window.Start < b.result.Duration, name, "an interval that starts before the end of the run", interval),
		); err != nil {
			return strictyaml.Prefix("windows", err)
		}
		window.End = min(window.End, b.result.Duration)
		b.result.Windows = append(b.result.Windows, window)
	}
	slices.SortStableFunc(b.result.Windows, func(a, b Window) int { return cmp.Compare(a.Start, b.Start) })
	return nil
}
