package remux

import (
	"testing"
	"time"
)

func TestShiftTTMLMovesEveryFormOfTime(t *testing.T) {
	for _, c := range []struct {
		name, document, expected string
		offset                   time.Duration
	}{
		{"ticks", `<tt ttp:tickRate="90000"><p begin="45000t" dur="9t"/></tt>`, `<tt ttp:tickRate="90000"><p begin="00:01:00.500" dur="9t"/></tt>`, time.Minute},
		{"ticks of a frame rate", `<tt frameRate="25" subFrameRate="2"><p end='25t'/></tt>`, `<tt frameRate="25" subFrameRate="2"><p end="00:01:00.500"/></tt>`, time.Minute},
		{
			"frames", `<tt frameRateMultiplier="1000 1001"><p begin="00:00:01:15" end="3000f"/></tt>`,
			`<tt frameRateMultiplier="1000 1001"><p begin="00:00:02.501" end="00:01:41.100"/></tt>`, time.Second,
		},
		{"timed parent", `<tt><div begin="1s"><p begin="2s"/></div><p end="1m"/></tt>`, `<tt><div begin="00:00:02.000"><p begin="2s"/></div><p end="00:01:01.000"/></tt>`, time.Second},
		{"timed child", `<tt><p dur="3s"><span begin="500ms"/></p></tt>`, `<tt><p dur="00:00:04.000"><span begin="00:00:01.500"/></p></tt>`, time.Second},
		{
			"parent that would be negative", `<tt><div begin="1s" dur="60s"><p begin="40s"/></div></tt>`,
			`<tt><div begin="00:00:00.000" dur="00:00:31.000"><p begin="00:00:11.000"/></div></tt>`, -30 * time.Second,
		},
		{
			"sequence", `<tt><div timeContainer="seq"><metadata/><p begin="1s"/><p begin="1s"/></div></tt>`,
			`<tt><div timeContainer="seq"><metadata/><p begin="00:00:02.000"/><p begin="1s"/></div></tt>`, time.Second,
		},
		{
			"other text", "\uFEFF<?xml version=\"1.0\"?>\r\n<tt><!-- <p end='1s'> --><p id=\" end='1s'\" end='1s'>&lt;</p></tt>\x89PNG",
			"\uFEFF<?xml version=\"1.0\"?>\r\n<tt><!-- <p end='1s'> --><p id=\" end='1s'\" end=\"00:00:02.000\">&lt;</p></tt>\x89PNG", time.Second,
		},
	} {
		if shifted, err := shiftTTML([]byte(c.document), c.offset); err != nil || string(shifted) != c.expected {
			t.Errorf("%s: got %q and the error %v, expected %q", c.name, shifted, err, c.expected)
		}
	}
}

func TestShiftTTMLRejectsMalformedDocuments(t *testing.T) {
	for _, document := range []string{``, `<tt><p begin="1s">`, `<tt><p begin="soon"/></tt>`, `<tt><p begin="9999999h"/></tt>`, `<tt tickRate="NaN"><p end="1t"/></tt>`} {
		if shifted, err := shiftTTML([]byte(document), time.Second); err == nil {
			t.Errorf("got %q from %q, expected an error", shifted, document)
		}
	}
}
