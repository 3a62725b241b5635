package sandbox

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// The deployment is small, and its edges reach both of their limits.
const (
	maxViewers = 30
	// edgeCapacity is less than maxViewers need for the highest rendition.
	edgeCapacity   = units.Rate(20_000_000)
	edgesPerRegion = 3
	// nodesPerRegion is the number of shields, and of steering nodes.
	nodesPerRegion = 2
	originCount    = 3
	minFreeSpace   = 32 << 20
	// shieldReplayCacheSize is full after minutes. The default never fills here, so its content would follow the faults and hide a leak.
	shieldReplayCacheSize = 16 << 20
	// soakReplayLifetime keeps an edge's replay cache nearly empty. With the default, its memory follows its share of the replay viewers.
	soakReplayLifetime = 4 * time.Second
	readinessTimeout   = time.Minute

	nodePort   = "7000"
	viewerPort = "8000"
	ingestPort = "8080"
	unusedPort = "7001"
	// ingestToken is not a secret, because nothing outside the sandbox can reach the publisher.
	ingestToken = "campaign-ingest-token"
)

var regionNames = []string{"west", "east"}

// Options configures a Sandbox.
type Options struct {
	// IsSoak gives the edges' replay caches soakReplayLifetime.
	IsSoak bool
	// IsLongForm prepares the foreign disks. Executable must then have been built with the overlay.
	IsLongForm bool
	// HasServiceAddresses gives one to each edge and steering node, and a supervisor, which every fault strikes too.
	HasServiceAddresses bool
	Executable          string
	// PreviousExecutable, if set, creates the configuration and the secrets, and is installed until Upgrade.
	PreviousExecutable string
	// Directory receives the configuration, the secrets, the logs and the publishers' events.
	Directory string
	Retention time.Duration
	// StopEncoders performs record.FaultEncoderEnd.
	StopEncoders func() (restart func())
}

// Sandbox is a deployment with a synthetic publisher and one for the encoders.
type Sandbox struct {
	options  Options
	recorder *record.Recorder
	nodes    []*Node
}

// Start creates the machines and starts every process. It records unexpected exits in recorder.
func Start(options Options, recorder *record.Recorder) (*Sandbox, error) {
	s := &Sandbox{options: options, recorder: recorder}
	deployment := s.addServers()
	s.addPublishers()
	steps := []func() error{
		createRouter, s.createBridge,
		func() error { return mountMemory(s.getDiskDirectory()) },
		func() error { return s.installExecutable(cmp.Or(options.PreviousExecutable, options.Executable)) },
		func() error { return s.writeConfig(deployment) },
		func() error {
			return os.WriteFile(filepath.Join(options.Directory, "ingest.token"), []byte(ingestToken), 0o600)
		},
	}
	for _, node := range s.nodes {
		steps = append(steps, node.connectToRouter)
		if node.disk != nil {
			steps = append(steps, node.disk.create)
		}
	}
	if options.IsLongForm {
		steps = append(steps, s.createOtherDeployment, s.createSecrets, s.createOtherTimeline)
	} else {
		steps = append(steps, s.createSecrets)
	}
	for _, node := range s.nodes {
		steps = append(steps, node.start)
	}
	return s, runSteps(steps...)
}

func (s *Sandbox) runSpillway(arguments ...string) error {
	return runProgram(s.GetExecutable(), append(arguments, "--config", s.GetConfigPath())...)
}

func (s *Sandbox) createSecrets() error { return s.runSpillway("init") }

// waitUntilReady waits for the selected nodes or, without selectors, for all.
func (s *Sandbox) waitUntilReady(selectors ...string) error {
	return s.runSpillway(append([]string{"status", "--wait", readinessTimeout.String()}, selectors...)...)
}

func (s *Sandbox) addNode(role record.Role, region string) *Node {
	node := &Node{
		Name: fmt.Sprintf("%s-%d", role, len(s.ListNodes(role))+1), Role: role, Region: region,
		Host: fmt.Sprintf(nodeAddressFormat, len(s.nodes)+1), sandbox: s,
	}
	node.listArguments = func() []string { return []string{string(role), "--name", node.Name} }
	if s.options.HasServiceAddresses && (role == record.RoleEdge || role == record.RoleSteering) {
		node.serviceHost = fmt.Sprintf(serviceAddressFormat, len(s.nodes)+1)
		node.listArguments = func() []string { return []string{"cluster", node.Name} }
	}
	if role == record.RoleOrigin || role == record.RolePublisher {
		mountPath := filepath.Join(s.getDiskDirectory(), node.Name)
		node.disk = &disk{imagePath: mountPath + ".ext4", mountPath: mountPath}
	}
	s.nodes = append(s.nodes, node)
	return node
}

func (n *Node) getAddress(port string) string { return net.JoinHostPort(n.Host, port) }

func (n *Node) getViewerAddress() string {
	return net.JoinHostPort(cmp.Or(n.serviceHost, n.Host), viewerPort)
}

func (s *Sandbox) addServers() *config.Config {
	deployment := config.NewDefault()
	deployment.Origin.Retention = s.options.Retention
	deployment.Origin.MinFreeSpace = minFreeSpace
	deployment.Shield.Cache.ReplaySize = shieldReplayCacheSize
	if s.options.IsSoak {
		deployment.Edge.Cache.ReplayLifetime = soakReplayLifetime
	}
	if s.options.HasServiceAddresses {
		deployment.Takeover.Interface = "eth0"
	}
	for range originCount {
		node := s.addNode(record.RoleOrigin, "")
		deployment.Origins = append(deployment.Origins,
			config.OriginNode{Name: node.Name, Address: node.getAddress(nodePort), DataDirectory: node.disk.getDataDirectory()})
	}
	for _, name := range regionNames {
		region := config.Region{Name: name}
		for range nodesPerRegion {
			shield, steering := s.addNode(record.RoleShield, name), s.addNode(record.RoleSteering, name)
			region.Shields = append(region.Shields, config.ShieldNode{Name: shield.Name, Address: shield.getAddress(nodePort)})
			region.Steering = append(region.Steering,
				config.SteeringNode{Name: steering.Name, Address: steering.getAddress(nodePort), ViewerAddress: steering.getViewerAddress(), ServiceAddresses: steering.listServiceAddresses()})
		}
		for range edgesPerRegion {
			edge := s.addNode(record.RoleEdge, name)
			region.Edges = append(region.Edges, config.EdgeNode{
				Name: edge.Name, Address: edge.getAddress(nodePort), ViewerAddress: edge.getViewerAddress(), ServiceAddresses: edge.listServiceAddresses(),
				Capacity: edgeCapacity, MaxViewers: maxViewers,
			})
		}
		deployment.Regions = append(deployment.Regions, region)
	}
	return deployment
}

func (s *Sandbox) addPublishers() {
	addPublisher := func(listSourceArguments func(node *Node) []string) {
		node := s.addNode(record.RolePublisher, "")
		node.listArguments = func() []string {
			common := []string{"publish", "--spool", node.disk.getDataDirectory(), "--events", node.getPath(".events")}
			return append(common, listSourceArguments(node)...)
		}
	}
	// The seed identifies a synthetic publisher. After an empty disk, another one therefore takes over, with other bytes.
	addPublisher(func(node *Node) []string {
		return []string{"--channel", "final,studio", "--renditions", "100kbps,300kbps,800kbps", "--seed", strconv.Itoa(1 + node.emptyDiskCount)}
	})
	addPublisher(func(node *Node) []string {
		return []string{"--listen", node.getAddress(ingestPort), "--token-file", "ingest.token"}
	})
}

func (s *Sandbox) getDiskDirectory() string { return filepath.Join(s.options.Directory, "disks") }

// GetConfigPath returns the path of the deployment's configuration.
func (s *Sandbox) GetConfigPath() string { return filepath.Join(s.options.Directory, "spillway.yaml") }

// GetIngestURL returns the base URL for the encoder of channel.
func (s *Sandbox) GetIngestURL(channel string) string {
	publisher := s.ListNodes(record.RolePublisher)[1]
	return fmt.Sprintf("http://%s/token/%s/ingest/%s", publisher.getAddress(ingestPort), ingestToken, channel)
}

// ListEventPaths returns the publishers' --events files.
func (s *Sandbox) ListEventPaths() []string {
	var paths []string
	for _, publisher := range s.ListNodes(record.RolePublisher) {
		paths = append(paths, publisher.getPath(".events"))
	}
	return paths
}

// ListNodes returns the nodes that have one of roles or, without roles, all nodes.
func (s *Sandbox) ListNodes(roles ...record.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *Node) bool { return len(roles) > 0 && !slices.Contains(roles, node.Role) })
}

// ListTargets returns the nodes that a fault of role can strike.
func (s *Sandbox) ListTargets(role record.Role) []*Node {
	if role == record.RoleViewer {
		return []*Node{{Name: "viewers", Role: role, sandbox: s}}
	}
	return s.ListNodes(role)
}

// newStep returns a function that calls action concurrently for the nodes of ListNodes(roles...).
func (s *Sandbox) newStep(action func(*Node) error, roles ...record.Role) func() error {
	return func() error {
		var group errgroup.Group
		for _, node := range s.ListNodes(roles...) {
			group.Go(func() error { return action(node) })
		}
		return group.Wait()
	}
}

// RestartExited starts each process that has exited by itself, as a supervisor would. No fault may be active.
func (s *Sandbox) RestartExited() error {
	var steps []func() error
	for _, node := range s.nodes {
		if node.GetProcessID() == 0 {
			steps = append(steps, node.start)
		}
	}
	return runSteps(steps...)
}

// Close kills every process and detaches the disks.
func (s *Sandbox) Close() error {
	var steps []func() error
	for _, node := range s.nodes {
		steps = append(steps, node.kill, node.recordSupervisedExits)
	}
	return runSteps(append(steps, func() error { return runProgram("umount", "--no-mtab", "--lazy", s.getDiskDirectory()) })...)
}
