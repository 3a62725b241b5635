package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

const defaultRegionRTT = 30 * time.Millisecond

// Overrides replace values of the file.
type Overrides struct {
	// Seed is nil to keep the file's.
	Seed *uint64
	// Scale keeps the file's factor where its own is 0.
	Scale Scale
}

// Load reads the scenario file at path.
func Load(path string, overrides Overrides) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxScenarioBytes+1))
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse validates, expands and scales the scenario in text. An error names the line, key and value.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	root, err := decodeDocument(text)
	if err != nil {
		return nil, err
	}
	var document document
	r := reader{regionNames: instanceNames{}, channelNames: instanceNames{}}
	r.readScenario(document.openMapping("", root), overrides)
	if err := document.getError(); err != nil {
		return nil, err
	}
	return &r.Scenario, nil
}

func decodeDocument(text []byte) (*yaml.Node, error) {
	if len(text) > maxScenarioBytes {
		return nil, fmt.Errorf("scenario is larger than %d bytes", maxScenarioBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var first, second yaml.Node
	if err := decoder.Decode(&first); errors.Is(err, io.EOF) {
		return nil, errors.New("scenario is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&second); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if err == nil && second.Content[0].ShortTag() != "!!null" {
		return nil, fmt.Errorf("line %d: a scenario file must hold one YAML document", second.Line)
	}
	return first.Content[0], nil
}

// reader builds a Scenario from the mappings of its file.
type reader struct {
	Scenario
	regionNames, channelNames instanceNames
}

func (r *reader) readScenario(root *mapping, overrides Overrides) {
	r.Seed = readOptional(root, "seed", 1, parseUnsigned)
	if overrides.Seed != nil {
		r.Seed = *overrides.Seed
	}
	r.Duration = readRequired(root, "duration", parsePositiveTime)
	r.Scale = readScale(root.openMapping("scale"), overrides.Scale)
	r.readRegions(root.openRequiredList("regions"))
	r.drawRegionRTTs(readOptional(root, "region_rtt", Range[time.Duration]{defaultRegionRTT, defaultRegionRTT}, parseRange(parseTime)))
	r.readChannels(root.openRequiredList("channels"))
	r.readLinks(root.openRequiredList("links"))
	for _, entry := range root.openRequiredList("audience") {
		r.Audience = append(r.Audience, r.readGroup(entry))
	}
	for _, entry := range root.openList("faults") {
		r.Faults = append(r.Faults, r.readFault(entry))
	}
	slices.SortStableFunc(r.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	r.readWindows(root.openMapping("windows"))
}

func (r *reader) readWindows(windows *mapping) {
	for _, name := range windows.keys {
		interval := readRequired(windows, name, parseRange(parseTime))
		switch {
		case normalizeWord(name) == "all":
			windows.failKey(name, "this name is reserved for the whole run")
		case interval.Min == interval.Max:
			windows.failKey(name, "must be START..END with START before END, got %v..%v", interval.Min, interval.Max)
		case interval.Max > r.Duration:
			windows.failKey(name, "ends at %v, after the duration of %v", interval.Max, r.Duration)
		}
		r.Windows = append(r.Windows, Window{Name: name, Start: interval.Min, End: interval.Max})
	}
	slices.SortStableFunc(r.Windows, func(a, b Window) int { return cmp.Compare(a.Start, b.Start) })
}
