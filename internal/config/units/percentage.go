package units

import (
	"math"
	"strconv"
)

// Percentage is a fraction that is written as a percentage: "5%" has the value 0.05.
type Percentage float64

var percentageUnits = []unit{{"%", 1}}

// ParsePercentage parses a percentage such as "5%" or "0.5 %". It may exceed 100%.
func ParsePercentage(text string) (Percentage, error) {
	percent, err := parseQuantity(text, percentageUnits, "5%")
	return Percentage(percent / 100), err
}

// String returns the percentage with at most 9 decimals, which hides binary rounding errors.
func (p Percentage) String() string {
	return strconv.FormatFloat(math.Round(float64(p)*1e11)/1e9, 'f', -1, 64) + "%"
}

// MarshalText implements encoding.TextMarshaler.
func (p Percentage) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Percentage) UnmarshalText(text []byte) error { return p.Set(string(text)) }

// Set implements pflag.Value.
func (p *Percentage) Set(text string) (err error) {
	*p, err = ParsePercentage(text)
	return err
}

// Type implements pflag.Value.
func (*Percentage) Type() string { return "percentage" }
