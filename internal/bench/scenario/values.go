package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/units"
)

// Limits on a scenario after scaling. They keep a typing mistake from exhausting memory.
const (
	maxCount          = 1_000_000_000
	maxRegionCount    = 1_000
	maxChannelCount   = 100_000
	maxServerCount    = 1_000_000
	maxEdgesPerRegion = 10_000
	maxTime           = 30 * 24 * time.Hour
	maxScenarioBytes  = 1 << 20
)

// restrict narrows parse to the values that isValid accepts.
func restrict[T any](parse parser[T], requirement string, isValid func(T) bool) parser[T] {
	return func(text string) (T, error) {
		value, err := parse(text)
		if err == nil && !isValid(value) {
			err = errors.New("must be " + requirement)
		}
		return value, err
	}
}

func parseNumber(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, errors.New("must be a number")
	}
	return value, nil
}

func parseUnsigned(text string) (uint64, error) {
	value, err := strconv.ParseUint(strings.ReplaceAll(text, "_", ""), 10, 64)
	if err != nil {
		return 0, errors.New("must be a whole number that is not negative, without a thousands separator")
	}
	return value, nil
}

func parseCount(text string) (int, error) {
	value, err := parseUnsigned(text)
	if value > maxCount {
		return 0, fmt.Errorf("must be at most %d", maxCount)
	}
	return int(value), err
}

func parseName(text string) (string, error) {
	if media.ValidateChannelName(text) != nil || len(text) > maxNameLength {
		return "", fmt.Errorf("must be 1 to %d letters, digits, '-' or '_'", maxNameLength)
	}
	return text, nil
}

// maxNameLength leaves room for the suffixes of instance and node names.
const maxNameLength = 40

var (
	parsePositiveCount = restrict(parseCount, "at least 1", func(count int) bool { return count > 0 })
	parseScaleFactor   = restrict(parseNumber, "above 0 and at most 1", func(f float64) bool { return f > 0 && f <= 1 })
	parseExponent      = restrict(parseNumber, "between 0 and 10", func(f float64) bool { return f >= 0 && f <= 10 })
	parseTime          = restrict(units.ParseDuration, "between 0s and 720h", func(d time.Duration) bool { return d >= 0 && d <= maxTime })
	parsePositiveTime  = restrict(parseTime, "above 0s", func(d time.Duration) bool { return d > 0 })
	parseRate          = restrict(units.ParseRate, "above 0", func(rate units.Rate) bool { return rate > 0 })
	parseProbability   = restrict(parseFraction, "between 0% and 100%", func(f float64) bool { return f >= 0 && f <= 1 })
	parseSizeFactor    = restrict(parseFraction, "above 0%", func(f float64) bool { return f > 0 })
)

func parseFraction(text string) (float64, error) {
	percentage, err := units.ParsePercentage(text)
	return float64(percentage), err
}

// parseRange accepts "MIN..MAX" and a single value.
func parseRange[T ~int64 | ~float64](parse parser[T]) parser[Range[T]] {
	return func(text string) (Range[T], error) {
		minText, maxText, hasBoth := strings.Cut(text, "..")
		if !hasBoth {
			maxText = minText
		}
		minValue, err := parse(strings.TrimSpace(minText))
		if err != nil {
			return Range[T]{}, err
		}
		maxValue, err := parse(strings.TrimSpace(maxText))
		if err == nil && maxValue < minValue {
			err = errors.New("the first value of a range must not exceed the second")
		}
		return Range[T]{minValue, maxValue}, err
	}
}

// parseChoice accepts one of choices, in any letter case.
func parseChoice[T ~string](choices ...T) parser[T] {
	return func(text string) (T, error) {
		if choice := T(normalizeWord(text)); slices.Contains(choices, choice) {
			return choice, nil
		}
		return "", fmt.Errorf("must be one of %v", choices)
	}
}

// instanceNames maps the normalized names of a list's instances to their indexes.
type instanceNames map[string]int

func (n instanceNames) add(entry *mapping, name string) {
	if _, exists := n[normalizeWord(name)]; exists {
		entry.failKey("name", "%q is used twice", name)
		return
	}
	n[normalizeWord(name)] = len(n)
}

func (n instanceNames) parseIndex(text string) (int, error) {
	if index, exists := n[normalizeWord(text)]; exists {
		return index, nil
	}
	if _, isExpanded := n[normalizeWord(text)+"-1"]; isExpanded {
		return 0, fmt.Errorf("must name one instance, such as %s-1", text)
	}
	return 0, errors.New("no instance has this name")
}
