package units

import (
	"fmt"
	"strconv"
	"strings"
)

// Rate is a data rate in bit/s.
type Rate int64

// Rate units, in powers of 1,000.
const (
	Bps  Rate = 1
	Kbps      = 1000 * Bps
	Mbps      = 1000 * Kbps
	Gbps      = 1000 * Mbps
	Tbps      = 1000 * Gbps
)

const bitsPerByte = 8

// rateUnits lists the canonical symbols first, in descending order.
var rateUnits = []unit{
	{"Tbps", int64(Tbps)}, {"Gbps", int64(Gbps)}, {"Mbps", int64(Mbps)}, {"kbps", int64(Kbps)}, {"bps", 1},
	{"Tbit/s", int64(Tbps)}, {"Gbit/s", int64(Gbps)}, {"Mbit/s", int64(Mbps)}, {"kbit/s", int64(Kbps)}, {"bit/s", 1},
}

// ParseRate parses a rate such as "400kbps", "8 Mbps" or "2.5Gbit/s".
func ParseRate(text string) (Rate, error) {
	if strings.HasSuffix(strings.TrimSpace(text), "Bps") {
		return 0, fmt.Errorf("%q is ambiguous because B usually means bytes; write the rate in bits, such as 8Mbps", text)
	}
	bitsPerSecond, err := parseInteger(text, rateUnits, "8Mbps")
	return Rate(bitsPerSecond), err
}

// GetBytesPerSecond returns the rate in byte/s.
func (r Rate) GetBytesPerSecond() float64 { return float64(r) / bitsPerByte }

// String returns the exact rate in the largest unit that does not exceed it.
func (r Rate) String() string { return r.formatDecimals(-1) }

// FormatRounded returns the rate with one decimal, for display.
func (r Rate) FormatRounded() string { return r.formatDecimals(1) }

func (r Rate) formatDecimals(decimalCount int) string {
	for _, known := range rateUnits {
		if int64(r) >= known.multiplier {
			return strconv.FormatFloat(float64(r)/float64(known.multiplier), 'f', decimalCount, 64) + known.symbol
		}
	}
	return fmt.Sprintf("%dbps", int64(r))
}

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// Set implements pflag.Value.
func (r *Rate) Set(text string) (err error) {
	*r, err = ParseRate(text)
	return err
}

// Type implements pflag.Value.
func (*Rate) Type() string { return "rate" }
