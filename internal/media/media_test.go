package media

import (
	"strings"
	"testing"
)

func TestChannelNamesAreSafeInPaths(t *testing.T) {
	longest := strings.Repeat("a", MaxChannelNameLength)
	for name, isExpectedValid := range map[string]bool{
		"final": true, "Cup-2_b": true, longest: true, longest + MissedSuffix: true, MissedSuffix: false, "a.missed.missed": false,
		"": false, longest + "a": false, "..": false, "a/b": false, "a b": false, "a\n": false, "*": false, "é": false, "\xff": false,
	} {
		if err := ValidateChannelName(name); (err == nil) != isExpectedValid {
			t.Errorf("ValidateChannelName(%q) = %v, expected validity %t", name, err, isExpectedValid)
		}
	}
}

func FuzzDigestText(f *testing.F) {
	valid := ComputeDigest([]byte("segment")).String()
	for _, text := range []string{valid, strings.ToUpper(valid), valid[1:], valid + "00", "x" + valid[1:], ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var digest Digest
		err := digest.UnmarshalText([]byte(text))
		isExpectedValid := len(text) == len(valid) && strings.Trim(text, "0123456789abcdefABCDEF") == ""
		if (err == nil) != isExpectedValid || err == nil && digest.String() != strings.ToLower(text) {
			t.Errorf("%q gave digest %s and error %v, expected validity %t", text, digest, err, isExpectedValid)
		}
	})
}
