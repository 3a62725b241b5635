// Package units parses and formats rates, sizes, percentages and durations.
//
// Parsers accept any letter case and white space between the number and the unit.
// The types implement encoding.TextUnmarshaler for files and pflag.Value for flags.
package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// maxQuantity is the largest integer that a float64 holds exactly, so parsing never overflows.
const maxQuantity = 1 << 53

type unit struct {
	symbol     string
	multiplier int64
}

// parseQuantity returns the number in text multiplied by the unit that follows it.
func parseQuantity(text string, knownUnits []unit, example string) (float64, error) {
	trimmed := strings.TrimSpace(text)
	digits := trimmed[:len(trimmed)-len(strings.TrimLeft(trimmed, "0123456789."))]
	symbol := strings.TrimSpace(trimmed[len(digits):])
	number, err := strconv.ParseFloat(digits, 64)
	for _, known := range knownUnits {
		if err != nil || !strings.EqualFold(symbol, known.symbol) {
			continue
		}
		quantity := number * float64(known.multiplier)
		if quantity > maxQuantity {
			return 0, fmt.Errorf("%q is too large", text)
		}
		return quantity, nil
	}
	return 0, fmt.Errorf("expected a non-negative number with a unit, such as %s, got %q", example, text)
}

func parseInteger(text string, knownUnits []unit, example string) (int64, error) {
	quantity, err := parseQuantity(text, knownUnits, example)
	return int64(math.Round(quantity)), err
}

// ParseDuration parses a duration such as "1.5s", "20 ms" or "1H30M".
func ParseDuration(text string) (time.Duration, error) {
	compact := strings.Join(strings.Fields(strings.ToLower(text)), "")
	duration, err := time.ParseDuration(compact)
	if err != nil || hasSpaceInNumber(text) {
		return 0, fmt.Errorf("expected a duration such as 20ms, 1.5s or 2h, got %q", text)
	}
	return duration, nil
}

// hasSpaceInNumber detects "1 30s", which removal of white space would misread as 130s.
func hasSpaceInNumber(text string) bool {
	fields := strings.Fields(text)
	for index := 1; index < len(fields); index++ {
		previous := fields[index-1]
		if unicode.IsDigit(rune(previous[len(previous)-1])) && unicode.IsDigit(rune(fields[index][0])) {
			return true
		}
	}
	return false
}
