package scenario

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// shareTolerance accepts shares that were rounded, such as three times 33.3%.
	shareTolerance = 0.00101
	// maxNameLength leaves room for the suffixes of instance and node names.
	maxNameLength   = 40
	maxZipfExponent = 10
)

// computeShares returns the share of each entry of the list listKey, normalized to a sum of 1.
func computeShares[Entry interface{ getShare() *probability }](listKey string, entries []Entry) ([]float64, error) {
	if len(entries) == 0 {
		return nil, strictyaml.Errorf(listKey, "must have at least 1 entry, got 0")
	}
	shares := make([]float64, len(entries))
	var sum float64
	for index, entry := range entries {
		if (entry.getShare() == nil) != (entries[0].getShare() == nil) {
			return nil, strictyaml.Errorf(strictyaml.FormatIndex(listKey, index), "either all entries of the list have a share or none has")
		}
		shares[index] = float64(*cmp.Or(entry.getShare(), new(1/probability(len(entries)))))
		sum += shares[index]
	}
	for index := range shares {
		shares[index] /= sum
	}
	return shares, strictyaml.Require(math.Abs(sum-1) <= shareTolerance, listKey, "a list whose shares sum to 100%", units.Percentage(sum))
}

func requireCount(key string, count, minCount, maxCount int) error {
	return strictyaml.Require(count >= minCount && count <= maxCount, key, fmt.Sprintf("between %d and %d", minCount, maxCount), count)
}

func (e *sharedEntry) validateName() error {
	isValid := media.ValidatePublishedChannelName(e.Name) == nil && len(e.Name) <= maxNameLength
	return strictyaml.Require(isValid, "name", fmt.Sprintf("1 to %d letters, digits, '-' or '_'", maxNameLength), e.Name)
}

type instance struct {
	name  string
	share float64
}

// expandInstances divides share among the entry's instances and adds them to names, which may hold maxCount.
func (e *expandedEntry) expandInstances(share float64, names instanceNames, maxCount int) ([]instance, error) {
	count := *cmp.Or(e.Count, new(1))
	if err := cmp.Or(
		e.validateName(),
		requireCount("count", count, 1, maxCount-len(names)),
		strictyaml.Require(e.ZipfExponent >= 0 && e.ZipfExponent <= maxZipfExponent, "zipf_exponent", "between 0 and 10", e.ZipfExponent),
	); err != nil {
		return nil, err
	}
	instances := make([]instance, count)
	var weightSum float64
	for index := range instances {
		instances[index] = instance{e.Name, math.Pow(float64(index+1), -e.ZipfExponent)}
		if e.Count != nil {
			instances[index].name = fmt.Sprintf("%s-%d", e.Name, index+1)
		}
		if err := names.addName(instances[index].name); err != nil {
			return nil, err
		}
		weightSum += instances[index].share
	}
	for index := range instances {
		instances[index].share *= share / weightSum
	}
	return instances, nil
}

// instanceNames maps the lower-case names of a list's instances to their indexes.
type instanceNames map[string]int

func (n instanceNames) addName(name string) error {
	if _, exists := n[strings.ToLower(name)]; exists {
		return strictyaml.Errorf("name", "must be unique, got %q twice", name)
	}
	n[strings.ToLower(name)] = len(n)
	return nil
}

// findIndex returns the index of the instance that key names, or Any if name is nil.
func (n instanceNames) findIndex(key string, name *string) (int, error) {
	if name == nil {
		return Any, nil
	}
	if index, exists := n[strings.ToLower(*name)]; exists {
		return index, nil
	}
	if _, isExpanded := n[strings.ToLower(*name)+"-1"]; isExpanded {
		return 0, strictyaml.Errorf(key, "must be one instance, such as %s-1, got %q", *name, *name)
	}
	return 0, strictyaml.Errorf(key, "must be the name of a %s, got %q", key, *name)
}
