package strictyaml

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
)

type testCommon struct {
	Name string `yaml:"name" required:"true"`
}

type testLink struct {
	testCommon `yaml:",inline"`
	Rate       units.Rate    `yaml:"rate"`
	Delay      time.Duration `yaml:"delay"`
	Count      int           `yaml:"count"`
	Weight     *float64      `yaml:"weight"`
	IsEnabled  bool          `yaml:"enabled"`
}

func (l *testLink) SetDefaults() { l.Count = 1 }

type testDocument struct {
	Links   []testLink               `yaml:"links"`
	Viewers map[time.Duration]uint32 `yaml:"viewers"`
	Nested  []testDocument           `yaml:"nested"`
}

func (d *testDocument) Validate() error {
	for index, link := range d.Links {
		if err := Require(link.Count > 0, "count", "positive", link.Count); err != nil {
			return Prefix(FormatIndex("links", index), err)
		}
	}
	return nil
}

const cleanDocument = `links:
  - {name: home, rate: 8Mbps, delay: 20ms, weight: 0.5, enabled: true}
  - name: mobile
    count: 10
viewers: {0s: 50, 1m: 2000}
`

func TestDecodeGivesTheSameResultForCommonSpellings(t *testing.T) {
	expected := testDocument{
		Links: []testLink{
			{testCommon{"home"}, 8 * units.Mbps, 20 * time.Millisecond, 1, new(0.5), true},
			{testCommon: testCommon{"mobile"}, Count: 10},
		},
		Viewers: map[time.Duration]uint32{0: 50, time.Minute: 2000},
	}
	for name, text := range map[string]string{
		"clean":           cleanDocument,
		"CRLF":            strings.ReplaceAll(cleanDocument, "\n", "\r\n"),
		"byte-order mark": "\ufeff" + cleanDocument,
		"letter case":     strings.NewReplacer("name", "Name", "Mbps", "mbps", "true", "Yes").Replace(cleanDocument),
		"spaces in units": strings.NewReplacer("8Mbps", "8 Mbps", "20ms", "20 ms").Replace(cleanDocument),
		"number formats":  strings.NewReplacer("count: 10", "count: 010", "2000", `"2_000"`).Replace(cleanDocument),
		"empty section":   cleanDocument + "nested:\n",
		"separators":      "---\n" + cleanDocument + "---\n",
	} {
		var actual testDocument
		if err := Decode([]byte(text), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: got %+v, %v", name, actual, err)
		}
	}
}

func TestDecodeErrorsNameLineKeyAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		"links:\n  - name: a\n    rtae: 8Mbps":  `line 3: links[0].rtae: unknown key with value "8Mbps"; the known keys are name, rate,`,
		"links:\n  - name: a\n    rate: 8":      `line 3: links[0].rate: expected a non-negative number with a unit, such as 8Mbps, got "8"`,
		"links:\n  - name: a\n    count: 1.5":   `line 3: links[0].count: expected an integer, got "1.5"`,
		"links:\n  - name: a\n    count:":       `line 3: links[0].count: expected a single value, got null`,
		"links:\n  - name: a\n    weight: nan":  `line 3: links[0].weight: expected a finite number, got "nan"`,
		"links:\n  - name: a\n    Name: b":      `line 3: links[0].Name: duplicate key with value "b"`,
		"links:\n  - name: a\n  - count: 2":     `line 3: links[1].name: required key is missing`,
		"links:\n  - name: a\n    count: -1":    `line 3: links[0].count: must be positive, got -1`,
		"links:\n\t- name: a":                   `line 2: found character that cannot start any token (check for uneven indentation, tabs`,
		"links: home":                           `line 1: links: expected a list, got "home"`,
		"viewers:\n  60s: 1\n  1m: 2":           `line 3: viewers.1m: duplicate key with value "2"`,
		"viewers:\n  60s: -1":                   `line 2: viewers.60s: expected a non-negative integer, got "-1"`,
		"links: []\n---\nlinks: []":             `line 2: expected one YAML document`,
		"# only a comment":                      `the document is empty`,
		"&loop {nested: [*loop]}":               `nested[0]`,
		strings.Repeat(" ", int(MaxFileSize)+1): `the document exceeds the limit of 16MiB`,
	} {
		if err := Decode([]byte(text), new(testDocument)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%.50q) returned %.200v; expected %s", text, err, expected)
		}
	}
}

func TestDecodeBoundsAliasExpansion(t *testing.T) {
	text := []byte("nested:\n  - &a {}\n")
	for anchor := 'b'; anchor <= 'j'; anchor++ {
		text = fmt.Appendf(text, "  - &%c {nested: [%s]}\n", anchor, strings.Repeat("*"+string(anchor-1)+", ", 9))
	}
	if err := Decode(text, new(testDocument)); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
		t.Errorf("expected a limit error, got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(cleanDocument))
	f.Add([]byte("&loop {nested: [*loop]}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if keyError, ok := errors.AsType[*KeyError](Decode(data, new(testDocument))); ok && keyError.Line < 1 {
			t.Errorf("error %q has no line", keyError)
		}
	})
}
