// Package config defines the YAML file that describes a deployment: its nodes and their settings.
package config

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// FormatVersion is the version of the file format.
const FormatVersion = 1

// Config describes a deployment. A running node shares one Config among goroutines, so treat it as immutable.
type Config struct {
	Version int `yaml:"version"`
	// SecretsDirectory holds certificates and keys. Load resolves a relative path against the file's directory.
	SecretsDirectory string       `yaml:"secrets_directory"`
	LogLevel         slog.Level   `yaml:"log_level"`
	Origins          []OriginNode `yaml:"origins" required:"true"`
	Regions          []Region     `yaml:"regions" required:"true"`

	Origin   OriginSettings   `yaml:"origin"`
	Shield   ShieldSettings   `yaml:"shield"`
	Steering SteeringSettings `yaml:"steering"`
	Edge     EdgeSettings     `yaml:"edge"`
	GeoIP    GeoIPSettings    `yaml:"geoip,omitempty"`
	Overflow OverflowSettings `yaml:"overflow,omitempty"`
	Takeover TakeoverSettings `yaml:"takeover,omitempty"`

	// Digest is set by Load, before it resolves the paths.
	Digest Digest `yaml:"-"`
}

// Region is a group of nodes that are near each other and serve the same viewers.
type Region struct {
	Name string `yaml:"name" required:"true"`
	// ClientPrefixes are the viewer addresses that belong to the region.
	ClientPrefixes []netip.Prefix `yaml:"client_prefixes,omitempty"`
	// ClientPrefixFile has more of them, one per line. Load resolves a relative path against the file's directory.
	ClientPrefixFile string `yaml:"client_prefix_file,omitempty"`
	// ClientASNs and then ClientCountries apply to an address that no region's prefix contains.
	ClientASNs      []ASN     `yaml:"client_asns,omitempty,flow"`
	ClientCountries []Country `yaml:"client_countries,omitempty,flow"`
	// IsRestricted limits the region to those clients, as a site inside an access network needs.
	IsRestricted bool `yaml:"restricted,omitempty"`

	Shields  []ShieldNode   `yaml:"shields,omitempty"`
	Steering []SteeringNode `yaml:"steering,omitempty"`
	Edges    []EdgeNode     `yaml:"edges,omitempty"`
}

// OriginNode is the entry of one origin replica. Node documents the fields.
type OriginNode struct {
	Name          string `yaml:"name" required:"true"`
	Address       string `yaml:"address" required:"true"`
	ListenAddress string `yaml:"listen_address,omitempty"`
	Region        string `yaml:"region,omitempty"`
	DataDirectory string `yaml:"data_directory" required:"true"`
}

// ShieldNode is the entry of one shield. Node documents the fields.
type ShieldNode struct {
	Name          string `yaml:"name" required:"true"`
	Address       string `yaml:"address" required:"true"`
	ListenAddress string `yaml:"listen_address,omitempty"`
}

// SteeringNode is the entry of one steering node. Node documents the fields.
type SteeringNode struct {
	Name                string       `yaml:"name" required:"true"`
	Address             string       `yaml:"address" required:"true"`
	ListenAddress       string       `yaml:"listen_address,omitempty"`
	ViewerAddress       string       `yaml:"viewer_address" required:"true"`
	ViewerListenAddress string       `yaml:"viewer_listen_address,omitempty"`
	ServiceAddresses    []netip.Addr `yaml:"service_addresses,omitempty,flow"`
}

// EdgeNode is the entry of one edge. Node documents the fields.
type EdgeNode struct {
	Name                string       `yaml:"name" required:"true"`
	Address             string       `yaml:"address" required:"true"`
	ListenAddress       string       `yaml:"listen_address,omitempty"`
	ViewerAddress       string       `yaml:"viewer_address" required:"true"`
	ViewerListenAddress string       `yaml:"viewer_listen_address,omitempty"`
	ServiceAddresses    []netip.Addr `yaml:"service_addresses,omitempty,flow"`
	Capacity            units.Rate   `yaml:"capacity" required:"true"`
	MaxViewers          int          `yaml:"max_viewers" required:"true"`
}

// NewDefault returns a Config with default settings and no nodes.
func NewDefault() *Config {
	return &Config{
		Version:          FormatVersion,
		SecretsDirectory: "secrets",
		LogLevel:         slog.LevelInfo,
		Origin:           newDefaultOriginSettings(),
		Shield:           newDefaultShieldSettings(),
		Steering:         newDefaultSteeringSettings(),
		Edge:             newDefaultEdgeSettings(),
	}
}

// Load reads and validates the file at path, and makes its directories absolute.
func Load(path string) (*Config, error) {
	config := NewDefault()
	if err := strictyaml.DecodeFile(path, config); err != nil {
		return nil, err
	}
	config.Digest = config.computeDigest()
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	resolve := func(directory *string) {
		if !filepath.IsAbs(*directory) {
			*directory = filepath.Join(baseDirectory, *directory)
		}
	}
	resolve(&config.SecretsDirectory)
	if slices.ContainsFunc(config.ListNodes(), Node.HasServiceAddress) {
		// systemd sets the variable to the unit's writable directories.
		parent, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
		config.Takeover.StateDirectory = cmp.Or(config.Takeover.StateDirectory, filepath.Join(parent, "leases"))
		resolve(&config.Takeover.StateDirectory)
	}
	for index := range config.Origins {
		resolve(&config.Origins[index].DataDirectory)
	}
	for index := range config.Regions {
		if path := &config.Regions[index].ClientPrefixFile; *path != "" {
			resolve(path)
		}
	}
	for index := range config.GeoIP.Databases {
		resolve(&config.GeoIP.Databases[index])
	}
	return config, nil
}

// Write validates config and atomically replaces the file at path with it.
func Write(path string, config *Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	var buffer bytes.Buffer
	if err := config.Encode(&buffer); err != nil {
		return err
	}
	return renameio.WriteFile(path, buffer.Bytes(), 0o644)
}

// Encode writes the configuration as YAML, with every setting and without comments.
func (c *Config) Encode(output io.Writer) error {
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	if err := encoder.Encode(c); err != nil {
		return fmt.Errorf("encode configuration: %w", err)
	}
	return encoder.Close()
}
