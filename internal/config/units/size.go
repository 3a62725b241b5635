package units

import "fmt"

// Size is a number of bytes.
type Size int64

// Size units, in powers of 1,024.
const (
	Byte Size = 1
	KiB       = 1024 * Byte
	MiB       = 1024 * KiB
	GiB       = 1024 * MiB
	TiB       = 1024 * GiB
)

var sizeUnits = []unit{
	{"TiB", int64(TiB)}, {"TB", 1e12}, {"GiB", int64(GiB)}, {"GB", 1e9},
	{"MiB", int64(MiB)}, {"MB", 1e6}, {"KiB", int64(KiB)}, {"kB", 1e3}, {"B", 1},
}

// ParseSize parses a size such as "512MiB" or "2 GB".
func ParseSize(text string) (Size, error) {
	byteCount, err := parseInteger(text, sizeUnits, "512MiB")
	return Size(byteCount), err
}

// String returns the size in the largest unit that divides it.
func (s Size) String() string {
	for _, known := range sizeUnits {
		if s != 0 && int64(s)%known.multiplier == 0 {
			return fmt.Sprintf("%d%s", int64(s)/known.multiplier, known.symbol)
		}
	}
	return "0B"
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Set implements pflag.Value.
func (s *Size) Set(text string) (err error) {
	*s, err = ParseSize(text)
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }
