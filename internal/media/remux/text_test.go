package remux

import (
	"reflect"
	"strings"
	"testing"
)

func TestParseWebVTTFindsCuesInEveryLayout(t *testing.T) {
	const document = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00.000\n\n00:00.000 --> 00:01.000\nfirst\n\n" +
		"00:01.000 --> 00:02.000\nsecond\n\nidentifier\n00:02.000 --> 00:03.000\nthird\n"
	expected := ParseWebVTT([]byte(document), 0)
	if len(expected.Cues) != 3 || !strings.HasPrefix(expected.Cues[2].Payload, "identifier\n") {
		t.Fatalf("cues = %+v, expected 3, the last with its identifier", expected.Cues)
	}
	for name, variant := range map[string]string{
		"CRLF":                        strings.ReplaceAll(document, "\n", "\r\n"),
		"CR":                          strings.ReplaceAll(document, "\n", "\r"),
		"CRLF converted twice":        strings.ReplaceAll(document, "\n", "\r\r\n"),
		"no empty line before timing": strings.ReplaceAll(document, "\n\n00", "\n00"),
	} {
		if actual := ParseWebVTT([]byte(variant), 0); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: header = %q and cues = %+v, expected %q and %+v", name, actual.Header, actual.Cues, expected.Header, expected.Cues)
		}
	}
}
