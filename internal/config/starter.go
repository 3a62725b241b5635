package config

import (
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"text/template"

	"github.com/bolero-sports/spillway/internal/config/units"
)

//go:embed starter.yaml.tmpl
var starterTemplate string

//go:embed settings.yaml
var commentedSettings string

// The first node of a role on a host listens on the base port plus 1, the second on the base port plus 2.
const (
	originBasePort         = 7100
	shieldBasePort         = 7200
	steeringBasePort       = 7300
	edgeBasePort           = 7400
	steeringViewerBasePort = 8300
	edgeViewerBasePort     = 8400
)

// redundantNodeCount is the number of shields and steering nodes of a region, and the minimum of edges.
const redundantNodeCount = 3

// StarterOptions describes the machines of a starter configuration.
type StarterOptions struct {
	Hosts []string
	// DataDirectory is the parent of each origin replica's directory.
	DataDirectory  string
	EdgeCapacity   units.Rate
	EdgeMaxViewers int
}

// NewStarter returns a configuration with one region, whose nodes are spread over the hosts.
// It has at least 3 edges, and the same number on every host.
func NewStarter(options StarterOptions) (*Config, error) {
	hosts := options.Hosts
	if len(hosts) == 0 {
		return nil, fmt.Errorf("expected at least 1 host, got %d", len(hosts))
	}
	formatAddress := func(basePort, index int) string {
		return net.JoinHostPort(hosts[index%len(hosts)], strconv.Itoa(basePort+1+index/len(hosts)))
	}
	formatName := func(role string, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

	starter := NewDefault()
	region := Region{Name: "main"}
	for index := range OriginReplicaCount {
		name := formatName("origin", index)
		starter.Origins = append(starter.Origins, OriginNode{
			Name: name, Address: formatAddress(originBasePort, index), Region: region.Name,
			DataDirectory: filepath.Join(options.DataDirectory, name),
		})
	}
	for index := range redundantNodeCount {
		region.Shields = append(region.Shields, ShieldNode{
			Name: formatName("shield", index), Address: formatAddress(shieldBasePort, index),
		})
		region.Steering = append(region.Steering, SteeringNode{
			Name: formatName("steering", index), Address: formatAddress(steeringBasePort, index),
			ViewerAddress: formatAddress(steeringViewerBasePort, index),
		})
	}
	edgesPerHost := (redundantNodeCount + len(hosts) - 1) / len(hosts)
	for index := range edgesPerHost * len(hosts) {
		region.Edges = append(region.Edges, EdgeNode{
			Name: formatName("edge", index), Address: formatAddress(edgeBasePort, index),
			ViewerAddress: formatAddress(edgeViewerBasePort, index),
			Capacity:      options.EdgeCapacity, MaxViewers: options.EdgeMaxViewers,
		})
	}
	starter.Regions = []Region{region}
	return starter, starter.Validate()
}

// WriteStarter writes a configuration from NewStarter to a new file, with a comment on every key.
// The error matches fs.ErrExist if path exists.
func WriteStarter(path string, starter *Config) error {
	parsed, err := template.New("starter").Parse(starterTemplate + "\n" + commentedSettings)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(parsed.Execute(file, starter), file.Close())
}
