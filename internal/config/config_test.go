package config

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

const minimalConfig = `origins:
  - {name: origin-1, address: "a.example:1", data_directory: one}
  - {name: origin-2, address: "b.example:1", data_directory: /srv/two, region: west}
  - {name: origin-3, address: "[::1]:1", data_directory: three}
regions:
  - name: west
    client_prefixes: [192.0.2.0/24]
    shields: [{name: shield-1, address: "a.example:2"}]
    steering: [{name: steering-1, address: "a.example:3", viewer_address: "www.example:443", viewer_listen_address: ":8443"}]
    edges:
      - {name: edge-1, address: "b.example:4", viewer_address: "b.example:443", capacity: 10Gbps, max_viewers: 2500}
`

func loadText(t *testing.T, text string) (*Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "spillway.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func loadMinimalConfig(t *testing.T) *Config {
	t.Helper()
	loaded, err := loadText(t, minimalConfig)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestLoadResolvesPathsAndDefaults(t *testing.T) {
	loaded := loadMinimalConfig(t)
	baseDirectory := filepath.Dir(loaded.SecretsDirectory)
	if !filepath.IsAbs(baseDirectory) || loaded.Origins[0].DataDirectory != filepath.Join(baseDirectory, "one") ||
		loaded.Origins[1].DataDirectory != "/srv/two" {
		t.Errorf("unexpected directories: %s, %+v", loaded.SecretsDirectory, loaded.Origins)
	}
	expected := Node{
		Name: "steering-1", Role: pki.RoleSteering, Region: "west", Address: "a.example:3", ListenAddress: "a.example:3",
		ViewerAddress: "www.example:443", ViewerListenAddress: ":8443",
	}
	if actual, _ := loaded.FindNode("steering-1"); actual != expected {
		t.Errorf("expected %+v, got %+v", expected, actual)
	}
	if !slices.Equal(loaded.Regions[0].ClientPrefixes, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}) {
		t.Errorf("unexpected client prefixes %v", loaded.Regions[0].ClientPrefixes)
	}
}

func TestWriteThenLoadPreservesTheConfig(t *testing.T) {
	expected, path := loadMinimalConfig(t), filepath.Join(t.TempDir(), "copy.yaml")
	if err := Write(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, got %+v, %v", expected, actual, err)
	}
}

func TestLoadErrorsNameLineKeyAndValue(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"max_viewers: 2500", "max_viewers: -1", "line 11: regions[0].edges[0].max_viewers: must be positive, got -1"},
		{"10Gbps", "0Gbps", "line 11: regions[0].edges[0].capacity: must be positive, got 0bps"},
		{"name: edge-1", "name: shield-1", `line 11: regions[0].edges[0].name: must be unique, got "shield-1"`},
		{"name: edge-1", "name: ../x", `line 11: regions[0].edges[0].name: must be 1 to 63 letters`},
		{"b.example:443", "a.example:2", `line 11: regions[0].edges[0].viewer_address: must be unique, got "a.example:2"`},
		{"a.example:2", "0.0.0.0:2", `line 8: regions[0].shields[0].address: must be HOST:PORT`},
		{"a.example:2", "a.example", `line 8: regions[0].shields[0].address: must be HOST:PORT`},
		{":8443", "8443", `line 9: regions[0].steering[0].viewer_listen_address: must be [HOST]:PORT`},
		{"region: west", "region: east", `line 3: origins[1].region: must be the name of a region, got "east"`},
		{"192.0.2.0/24", "192.0.2.0", `line 7: regions[0].client_prefixes[0]: netip.ParsePrefix("192.0.2.0")`},
		{"  - {name: origin-3", "#", "line 2: origins: must be a list of 3 replicas, got 2"},
		{"a.example:2", "192.0.2.300:7401", `line 8: regions[0].shields[0].address: must be HOST:PORT`},
		{"a.example:2", "192.0.2:7401", `line 8: regions[0].shields[0].address: must be HOST:PORT`},
		{"a.example:2", "a..example:2", `line 8: regions[0].shields[0].address: must be HOST:PORT`},
		{":8443", "192.0.2.300:8443", `line 9: regions[0].steering[0].viewer_listen_address: must be [HOST]:PORT`},
		{"b.example:443", "A.Example:02", `line 11: regions[0].edges[0].viewer_address: must be unique`},
		{`"a.example:2"`, `"a.example:2", listen_address: "0.0.0.0:8443"`, `line 9: regions[0].steering[0].viewer_listen_address: must be unique`},
		{
			"regions:", "regions:\n  - {name: east, client_prefixes: [192.0.2.7/24]}",
			"line 8: regions[1].client_prefixes[0]: must be in one region only, but is also in east",
		},
		{"regions:", "steering: {epsilon: 10}\nregions:", "line 5: steering.epsilon: must be above 0 and at most 1, such as 0.1 or 10%, got 10"},
		{"regions:", "steering: {<<: 1}\nregions:", "line 5: steering: the merge key << needs a mapping"},
		{"regions:", "steering: &cycle {<<: *cycle}\nregions:", "line 5: steering: the document exceeds the limit"},
		{"regions:", "regions:\n  - {name: isp, restricted: true}", "line 6: regions[0].restricted: must be false without client_prefixes"},
		{"regions:", "regions:\n  - {name: isp, client_asns: [as64500]}", "line 6: regions[0].client_asns: must be empty without geoip.databases, got [64500]"},
		{"regions:", "regions:\n  - {name: isp, client_asns: [0]}", `line 6: regions[0].client_asns[0]: must be an autonomous system number`},
		{
			"regions:", "geoip: {databases: [a]}\nregions:\n  - {name: a, client_countries: [NO]}\n  - {name: b, client_countries: [xk, us-ca, no]}",
			"line 8: regions[1].client_countries[2]: must be in one region only, but is also in a, got NO",
		},
		{"regions:", "geoip: {channel_countries: {final: [GB]}}\nregions:", "line 5: geoip.channel_countries: must be empty without databases"},
		{"regions:", "geoip: {databases: [a], channel_countries: {final: [UK]}}\nregions:", `line 5: geoip.channel_countries.final[0]: must be an ISO 3166 code such as GB or US-CA, got "UK"`},
		{"regions:", "geoip: {databases: [a], channel_countries: {final: [zz, EU]}}\nregions:", `line 5: geoip.channel_countries.final[1]: must be an ISO 3166 code`},
		{"regions:", "geoip: {databases: [a], channel_countries: {final: []}}\nregions:", "line 5: geoip.channel_countries.final: must be a list of at least 1 country"},
		{"regions:", "geoip: {databases: [a], channel_countries: {cup-*: [GB]}}\nregions:", `line 5: geoip.channel_countries.cup-*: channel name`},
		{"regions:", "overflow: {address: a.example}\nregions:", "line 5: overflow.address: must be a host and a port"},
		{"regions:", "overflow: {cdns: [{address: 'a.example:1', weight: -1}]}\nregions:", "line 5: overflow.cdns[0].weight: must be at least 0, got -1"},
		{"regions:", "overflow: {cdns: [{address: 'a.example:1', name: ../a}]}\nregions:", "line 5: overflow.cdns[0].name: must be 1 to 63 letters"},
		{"regions:", "overflow: {address: 'b.example:1', cdns: [{address: 'a.example:1'}]}\nregions:", "line 5: overflow.cdns[0].name: must be unique"},
		{"regions:", "overflow: {cdns: [{address: 'a.example:1'}, {name: a, address: 'A.example:1'}]}\nregions:", "line 5: overflow.cdns[1].address: must be unique"},
		{"regions:", "version: 2\nregions:", "line 5: version: must be 1, got 2"},
		{`"b.example:1", data_directory: /srv/two`, `"a.example:9", data_directory: ./one`, `line 3: origins[1].data_directory: must be unique`},
	} {
		_, err := loadText(t, strings.Replace(minimalConfig, test.old, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), "spillway.yaml: "+test.expected) {
			t.Errorf("with %s: expected %s, got %v", test.replacement, test.expected, err)
		}
	}
}

func TestEquivalentSpellingsGiveTheSameConfig(t *testing.T) {
	const limits = "capacity: 10Gbps, max_viewers: 2500"
	expected := loadMinimalConfig(t)
	for _, text := range []string{
		minimalConfig + "steering: {epsilon: 10%}\n",
		minimalConfig + "steering: {epsilon: 10 %}\n",
		"x-edge: &edge {" + limits + "}\n" + strings.Replace(minimalConfig, limits, "<<: *edge", 1),
		"x-small: &small {capacity: 10Gbps, Max_Viewers: 1}\nx-large: &large {<<: *small, max_viewers: 2500}\n" +
			strings.Replace(minimalConfig, limits, "<<: [*large, *small]", 1),
	} {
		actual, err := loadText(t, text)
		if err != nil || !reflect.DeepEqual(actual.Regions, expected.Regions) || actual.Steering != expected.Steering {
			t.Errorf("expected %+v, got %+v and error %v from\n%s", expected, actual, err, text)
		}
	}
}

func TestSelectNodes(t *testing.T) {
	loaded := loadMinimalConfig(t)
	for selectors, expected := range map[string]string{
		"edge-1": "edge-1", "shield origin-3": "origin-3 shield-1", "b.example": "origin-2 edge-1",
		"west edge": "origin-2 shield-1 steering-1 edge-1", "edge-1 east": "", "SHIELD B.Example": "origin-2 shield-1 edge-1",
	} {
		nodes, err := loaded.SelectNodes(strings.Fields(selectors))
		var names []string
		for _, node := range nodes {
			names = append(names, node.Name)
		}
		if actual := strings.Join(names, " "); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("SelectNodes(%s) = %q, %v; expected %q", selectors, actual, err, expected)
		}
	}
}

func TestStarterFileEqualsTheDefaults(t *testing.T) {
	for _, hosts := range [][]string{{"127.0.0.1"}, {"a.example", "::1"}, {"a", "b", "c", "d"}} {
		expected, err := NewStarter(StarterOptions{Regions: []StarterRegion{{Name: "main", Hosts: hosts}, {Name: "007", Hosts: hosts[:1]}}, DataDirectory: "disk #2: data", EdgeCapacity: units.Gbps, EdgeMaxViewers: 100})
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "spillway.yaml")
		if err := WriteStarter(path, expected); err != nil {
			t.Fatal(err)
		}
		actual := NewDefault()
		if err := strictyaml.DecodeFile(path, actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("starter.yaml.tmpl or settings.yaml differs from the defaults:\nexpected %+v\ngot      %+v, %v", expected, actual, err)
		}
		if err := WriteStarter(path, expected); !errors.Is(err, fs.ErrExist) {
			t.Errorf("expected a refusal to overwrite, got %v", err)
		}
	}
}

func TestSettingsFileListsEveryKey(t *testing.T) {
	var encoded bytes.Buffer
	var expected, actual map[string]any
	if err := errors.Join(
		NewDefault().Encode(&encoded), yaml.Unmarshal(encoded.Bytes(), &expected), yaml.Unmarshal([]byte(commentedSettings), &actual),
	); err != nil {
		t.Fatal(err)
	}
	for _, role := range pki.ListNodeRoles() {
		expectedKeys, actualKeys := listKeys(string(role), expected[string(role)]), listKeys(string(role), actual[string(role)])
		if !slices.Equal(expectedKeys, actualKeys) {
			t.Errorf("settings.yaml must have the keys\n%v, got\n%v", expectedKeys, actualKeys)
		}
	}
}

func listKeys(parentKey string, value any) (keys []string) {
	section, isSection := value.(map[string]any)
	if !isSection {
		return []string{parentKey}
	}
	for _, key := range slices.Sorted(maps.Keys(section)) {
		keys = append(keys, listKeys(parentKey+"."+key, section[key])...)
	}
	return keys
}

func FuzzDecodeConfig(f *testing.F) {
	f.Add([]byte(minimalConfig))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded := NewDefault()
		if strictyaml.Decode(data, decoded) != nil {
			return
		}
		for _, node := range decoded.ListNodes() {
			if found, _ := decoded.FindNodeByAddress(node.Address); found != node {
				t.Errorf("address %q of node %q leads to node %q", node.Address, node.Name, found.Name)
			}
		}
	})
}
