package hlstag

import "testing"

func TestOnlyTheMethodAttributeShowsWholeFileEncryption(t *testing.T) {
	const sampleKey = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="https://keys.test/?METHOD=AES-128"` + "\n"
	for keys, expected := range map[string]bool{
		"":        false,
		sampleKey: false,
		`#EXT-X-KEY:METHOD="AES-128",URI="https://keys.test/"`:                  true,
		sampleKey + `#EXT-X-KEY:URI="https://keys.test/",METHOD=AES-128` + "\n": true,
	} {
		if actual := EncryptsWholeFile(keys); actual != expected {
			t.Errorf("EncryptsWholeFile(%q) is %t, expected %t", keys, actual, expected)
		}
	}
}
