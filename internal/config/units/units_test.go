package units

import (
	"strings"
	"testing"
	"time"
)

func checkParser[T comparable](t *testing.T, parse func(string) (T, error), valid map[string]T, invalid []string) {
	t.Helper()
	for text, expected := range valid {
		if actual, err := parse(text); err != nil || actual != expected {
			t.Errorf("parse(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
	for _, text := range invalid {
		if actual, err := parse(text); err == nil || !strings.Contains(err.Error(), `"`+text+`"`) {
			t.Errorf("parse(%q) = %v, %v; expected an error that quotes the text", text, actual, err)
		}
	}
}

func TestParseRate(t *testing.T) {
	checkParser(t, ParseRate, map[string]Rate{
		"8Mbps": 8 * Mbps, "8 Mbps": 8 * Mbps, " 8 MBPS ": 8 * Mbps, "2.5mbps": 2500 * Kbps, "25Gbit/s": 25 * Gbps, "0bps": 0,
	}, []string{"", "8", "Mbps", "-8Mbps", "8MBps", "8MB/s", "1,5Mbps", "1.2.3Mbps", "99999Tbps"})
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize, map[string]Size{"512MiB": 512 * MiB, "2 gb": 2e9, "1.5KiB": 1536, "7B": 7},
		[]string{"", "512", "512M", "-1B", "1e3B"})
}

func TestParsePercentage(t *testing.T) {
	checkParser(t, ParsePercentage, map[string]Percentage{"5%": 0.05, "0.5 %": 0.005, "120%": 1.2},
		[]string{"5", "0.05", "-5%", "%"})
}

func TestParseDuration(t *testing.T) {
	checkParser(t, ParseDuration, map[string]time.Duration{
		"20 ms": 20 * time.Millisecond, "1.5S": 1500 * time.Millisecond, "1h 30m": 90 * time.Minute, "0": 0,
	}, []string{"", "30", "1 30s", "2 days"})
}

func TestFormatting(t *testing.T) {
	for expected, actual := range map[string]string{
		"2.5Mbps": (2500 * Kbps).String(), "0bps": Rate(0).String(), "1.2Gbps": Rate(1234567890).FormatRounded(),
		"512MiB": (512 * MiB).String(), "1025B": Size(1025).String(), "0B": Size(0).String(), "7%": Percentage(0.07).String(),
	} {
		if actual != expected {
			t.Errorf("expected %q, got %q", expected, actual)
		}
	}
}

func FuzzParseQuantity(f *testing.F) {
	for _, text := range []string{"8 Mbps", "1.5GiB", "0.5%", "1h 30m"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if rate, err := ParseRate(text); err == nil && rate < 1000*Tbps {
			checkParser(t, ParseRate, map[string]Rate{rate.String(): rate}, nil)
		}
		if size, err := ParseSize(text); err == nil {
			checkParser(t, ParseSize, map[string]Size{size.String(): size}, nil)
		}
		if duration, err := ParseDuration(text); err == nil {
			checkParser(t, ParseDuration, map[string]time.Duration{duration.String(): duration}, nil)
		}
		if percentage, err := ParsePercentage(text); err == nil && percentage < 0 {
			t.Errorf("ParsePercentage(%q) is negative: %v", text, percentage)
		}
	})
}
