package config

import (
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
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

// StarterRegion lists the machines of one region.
type StarterRegion struct {
	Name  string
	Hosts []string
	// The edges and then the steering nodes get consecutive service addresses of this range, if it is valid.
	FirstServiceAddress, LastServiceAddress netip.Addr
}

// StarterOptions describes the machines of a starter configuration.
type StarterOptions struct {
	Regions []StarterRegion
	// DataDirectory is the parent of each origin replica's directory.
	DataDirectory  string
	EdgeCapacity   units.Rate
	EdgeMaxViewers int
}

// nodeAllocator gives each node of one role the next name, and the next port of its host.
type nodeAllocator struct {
	role                     string
	basePort, viewerBasePort int
	hosts                    []string
}

func (a *nodeAllocator) allocateNode(host string) (name, address, viewerAddress string) {
	a.hosts = append(a.hosts, host)
	portOffset := len(slices.DeleteFunc(slices.Clone(a.hosts), func(other string) bool { return other != host }))
	return fmt.Sprintf("%s-%d", a.role, len(a.hosts)),
		net.JoinHostPort(host, strconv.Itoa(a.basePort+portOffset)), net.JoinHostPort(host, strconv.Itoa(a.viewerBasePort+portOffset))
}

// NewStarter returns a configuration whose origin replicas are spread over the regions, and whose other nodes
// over the hosts of each region. A region has at least 3 edges, and the same number on every host.
func NewStarter(options StarterOptions) (*Config, error) {
	starter := NewDefault()
	origins, shields := nodeAllocator{"origin", originBasePort, 0, nil}, nodeAllocator{"shield", shieldBasePort, 0, nil}
	steering, edges := nodeAllocator{"steering", steeringBasePort, steeringViewerBasePort, nil}, nodeAllocator{"edge", edgeBasePort, edgeViewerBasePort, nil}
	type machine struct {
		region, host string
		index        int
	}
	var machines []machine
	for _, listed := range options.Regions {
		region, hosts := Region{Name: listed.Name}, listed.Hosts
		if len(hosts) == 0 {
			return nil, fmt.Errorf("region %q must have at least 1 host", listed.Name)
		}
		for index, host := range hosts {
			machines = append(machines, machine{region.Name, host, index})
		}
		for index := range redundantNodeCount {
			name, address, _ := shields.allocateNode(hosts[index%len(hosts)])
			region.Shields = append(region.Shields, ShieldNode{Name: name, Address: address})
			name, address, viewerAddress := steering.allocateNode(hosts[index%len(hosts)])
			region.Steering = append(region.Steering, SteeringNode{Name: name, Address: address, ViewerAddress: viewerAddress})
		}
		edgesPerHost := (redundantNodeCount + len(hosts) - 1) / len(hosts)
		for index := range edgesPerHost * len(hosts) {
			name, address, viewerAddress := edges.allocateNode(hosts[index%len(hosts)])
			region.Edges = append(region.Edges, EdgeNode{
				Name: name, Address: address, ViewerAddress: viewerAddress, Capacity: options.EdgeCapacity, MaxViewers: options.EdgeMaxViewers,
			})
		}
		if err := assignServiceAddresses(&region, listed.FirstServiceAddress, listed.LastServiceAddress); err != nil {
			return nil, err
		}
		starter.Regions = append(starter.Regions, region)
	}
	// Each region's first host precedes all second ones.
	slices.SortStableFunc(machines, func(a, b machine) int { return a.index - b.index })
	for index := 0; index < OriginReplicaCount && len(machines) > 0; index++ {
		chosen := machines[index%len(machines)]
		name, address, _ := origins.allocateNode(chosen.host)
		starter.Origins = append(starter.Origins, OriginNode{
			Name: name, Address: address, Region: chosen.region, DataDirectory: filepath.Join(options.DataDirectory, name),
		})
	}
	return starter, starter.Validate()
}

func assignServiceAddresses(region *Region, first, last netip.Addr) (err error) {
	if !first.IsValid() {
		return nil
	}
	next := first
	assignNext := func(viewerAddress *string, addresses *[]netip.Addr) {
		if !next.IsValid() || last.Less(next) {
			err = fmt.Errorf("region %q needs %d service addresses, got %s to %s", region.Name, len(region.Edges)+len(region.Steering), first, last)
		}
		_, port, _ := net.SplitHostPort(*viewerAddress) // allocateNode has joined it.
		*viewerAddress, *addresses, next = net.JoinHostPort(next.String(), port), []netip.Addr{next}, next.Next()
	}
	for index := range region.Edges {
		assignNext(&region.Edges[index].ViewerAddress, &region.Edges[index].ServiceAddresses)
	}
	for index := range region.Steering {
		assignNext(&region.Steering[index].ViewerAddress, &region.Steering[index].ServiceAddresses)
	}
	return err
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
