package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/lan"
)

const (
	readinessTimeout      = 3 * time.Minute
	readinessPollInterval = 50 * time.Millisecond
)

// ErrDirectoryNotEmpty means that Options.Directory already contains files.
var ErrDirectoryNotEmpty = errors.New("the directory is not empty")

// Options describes where a cluster runs. The zero value runs it on this machine, in a temporary directory.
type Options struct {
	// Executable is the spillway program. It defaults to the running one.
	Executable string
	// MayBeEarlierVersion keeps the settings that an earlier Executable does not know from it.
	MayBeEarlierVersion bool
	// Directory receives the configuration, logs and data, and keeps the first two after Close.
	// It must be empty or absent.
	Directory string
	// Settings override the nodes' configuration, each as "section.key=value".
	Settings []string
	// Environment is added to the environment of each node, as "NAME=value".
	Environment []string
	// TimerSlack is the delay that the kernel may add to the timers of edges, shields and steering nodes.
	// By default only a dense machine has one.
	TimerSlack time.Duration
	// PrepareCommand, if not nil, may change a node's command, as to pin it or run it in a namespace.
	PrepareCommand func(node scenario.Node, command *exec.Cmd)
	// HandlePublisherEvent, if not nil, receives the publisher's events in order.
	HandlePublisherEvent func(publisher.Event)

	// Hosts holds the address of each machine. It defaults to one free loopback address.
	Hosts        []netip.Addr
	MachineIndex int
	// ViewerMachineCount is the number of Hosts, at the end of the list, that run no node.
	ViewerMachineCount int
	// BasePort precedes the ports of each machine's nodes. It defaults to DefaultBasePort.
	BasePort uint16
	// SharesEdgePort gives each edge its own loopback address for viewers and all the same port, as in a real deployment.
	SharesEdgePort bool
	// HasServiceAddresses runs each edge and steering node with a service address, in a network namespace of its own. They then have
	// supervisors, which their faults strike too. This process must be alone in its network namespace, or have one of several Hosts.
	HasServiceAddresses bool
	// HasDefaultTCP omits the settings of `spillway tune` in the edges' namespaces.
	HasDefaultTCP bool
	// SecretsDirectory must hold the same secrets on every machine. By default, new ones are created.
	SecretsDirectory string
}

// Cluster is this machine's part of a deployment. Its methods are safe for concurrent use.
type Cluster struct {
	Config *config.Config
	Layout *Layout
	// LocalNodes lists the nodes of this machine.
	LocalNodes []int
	// Addresses and ViewerAddresses hold each node's mutual TLS and viewer address.
	Addresses, ViewerAddresses []netip.AddrPort
	// AdminClient has the administrator's credential, and is not impaired.
	AdminClient *http.Client

	scenario    *scenario.Scenario
	options     Options
	isTemporary bool
	isDense     bool
	hostClaim   io.Closer
	// router and network are nil without service addresses.
	router   *lan.Namespace
	networks []*lan.Network
	// members is nil for the nodes of other machines.
	members []*member
	// crashed is closed by the first exit that the launcher did not cause.
	crashed   chan struct{}
	requested requestedSegments

	mutex        sync.Mutex
	liveStart    time.Time
	activeFaults []*ActiveFault
	crashErrors  []error
}

// New writes the configuration of s and starts nothing. The caller must call Close.
// An invalid element of options.Settings gives a *strictyaml.KeyError.
func New(s *scenario.Scenario, options Options) (*Cluster, error) {
	c := &Cluster{scenario: s, options: options, members: make([]*member, len(s.Nodes)), crashed: make(chan struct{})}
	c.requested.isReported = map[string]bool{}
	for _, step := range []func() error{c.createDirectory, c.planMachines, c.applyDensity, c.assignAddresses, c.createMachines, c.writeFiles} {
		if err := step(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) createDirectory() (err error) {
	directory := c.options.Directory
	c.options.Directory = "" // Close must not delete from a directory that was refused.
	if c.isTemporary = directory == ""; c.isTemporary {
		directory, err = os.MkdirTemp("", "spillway-")
	} else if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		err = fmt.Errorf("%s: %w", directory, ErrDirectoryNotEmpty)
	}
	if err != nil {
		return err
	}
	if c.options.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	for _, name := range []string{"regions", "data", "logs"} {
		err = cmp.Or(err, os.MkdirAll(filepath.Join(directory, name), 0o755))
	}
	return err
}

func (c *Cluster) planMachines() (err error) {
	c.options.BasePort = cmp.Or(c.options.BasePort, DefaultBasePort)
	if len(c.options.Hosts) == 0 {
		c.options.Hosts = make([]netip.Addr, 1)
		if c.options.Hosts[0], c.hostClaim, err = claimLoopbackHost(c.options.BasePort); err != nil {
			return err
		}
	}
	if c.Layout, err = NewLayout(c.scenario, len(c.options.Hosts), c.options.ViewerMachineCount); err != nil {
		return err
	}
	c.LocalNodes = c.Layout.ListNodes(c.options.MachineIndex)
	for _, index := range c.LocalNodes {
		c.members[index] = &member{cluster: c, index: index, Node: c.scenario.Nodes[index]}
	}
	if c.options.Executable == "" {
		c.options.Executable, err = os.Executable()
	}
	return err
}

func (c *Cluster) writeFiles() (err error) {
	sharedSecrets := c.options.SecretsDirectory
	if c.options.SecretsDirectory, err = filepath.Abs(filepath.Join(c.options.Directory, "secrets")); err != nil {
		return err
	}
	if c.Config, err = c.buildConfig(); err != nil {
		return err
	}
	if err := c.writeSecrets(sharedSecrets); err != nil {
		return err
	}
	if c.AdminClient, err = node.NewClient(c.Config, pki.RoleAdmin, nil); err != nil {
		return err
	}
	plan, err := json.Marshal(c.buildPublisherPlan())
	return cmp.Or(err, os.WriteFile(c.getPlanPath(), plan, 0o644), c.writeConfigs())
}

// MintToken returns a playback token for channel that outlasts any run.
func (c *Cluster) MintToken(audience auth.Audience, channel string) (string, error) {
	keys, err := c.GetSecrets().ReadTokenKeys()
	if err != nil {
		return "", err
	}
	return auth.MintToken(keys[0], auth.Claims{Audience: audience, Channels: []string{channel}, ExpiresAt: time.Now().Add(24 * time.Hour)})
}

// writeSecrets creates the secrets, or copies those in sharedPath, with a viewer certificate for this machine's nodes.
func (c *Cluster) writeSecrets(sharedPath string) error {
	hosts := []string{c.GetHost().String()}
	for _, node := range c.LocalNodes {
		if address := c.ViewerAddresses[node]; address.IsValid() {
			hosts = append(hosts, address.Addr().String())
		}
	}
	if sharedPath == "" {
		return c.GetSecrets().Create(hosts)
	}
	if err := errors.Join(os.MkdirAll(c.options.SecretsDirectory, 0o700), os.CopyFS(c.options.SecretsDirectory, os.DirFS(sharedPath))); err != nil {
		return fmt.Errorf("copy the secrets in %s: %w", sharedPath, err)
	}
	return c.GetSecrets().RenewCertificates(hosts)
}

// GetSecrets returns the deployment's secrets.
func (c *Cluster) GetSecrets() secrets.Directory {
	return secrets.Directory(c.options.SecretsDirectory)
}

// GetHost returns the address of this machine.
func (c *Cluster) GetHost() netip.Addr { return c.options.Hosts[c.options.MachineIndex] }

// GetBasePort returns the port that precedes those of the nodes on every machine.
func (c *Cluster) GetBasePort() uint16 { return c.options.BasePort }

// GetDirectory returns the directory of the configuration and the logs.
func (c *Cluster) GetDirectory() string { return c.options.Directory }

// Start starts the local nodes, upstream roles first, and saves the channels' history.
// It returns once every local node is ready.
func (c *Cluster) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if err := startTogether(ctx, c.listMembers(scenario.RoleOrigin)); err != nil {
		return err
	}
	for _, publisher := range c.listMembers(scenario.RolePublisher) {
		if err := publisher.saveHistory(ctx); err != nil {
			return err
		}
	}
	// Only a few nodes start at once. Hundreds would saturate the machine with TLS handshakes.
	for _, role := range []scenario.Role{scenario.RoleShield, scenario.RoleSteering, scenario.RoleEdge} {
		if role == scenario.RoleSteering && c.options.HasServiceAddresses {
			return c.startMachines(ctx)
		}
		if err := visitConcurrently(c.listMembers(role), func(m *member) error { return m.startAndWait(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// startTogether is for members that become ready only with a quorum.
func startTogether(ctx context.Context, members []*member) error {
	if err := visitConcurrently(members, (*member).startProcess); err != nil {
		return err
	}
	return visitConcurrently(members, func(m *member) error { return m.waitUntilReady(ctx) })
}

// StartPublisher starts live publishing at liveStart, if the publisher is on this machine.
func (c *Cluster) StartPublisher(liveStart time.Time) error {
	c.mutex.Lock()
	c.liveStart = liveStart
	c.mutex.Unlock()
	return visitConcurrently(c.listMembers(scenario.RolePublisher), (*member).startProcess)
}

// StopPublisher ends the publisher, and returns after its last event was handled.
func (c *Cluster) StopPublisher() {
	for _, publisher := range c.listMembers(scenario.RolePublisher) {
		publisher.killProcess()
		publisher.waitForExit()
	}
}

// listMembers returns the local nodes that have one of roles, in the order of roles.
func (c *Cluster) listMembers(roles ...scenario.Role) []*member {
	var members []*member
	for _, role := range roles {
		members = append(members, c.selectMembers(c.scenario.ListNodes(role, scenario.Any))...)
	}
	return members
}

// selectMembers returns those of nodes that are local.
func (c *Cluster) selectMembers(nodes []int) []*member {
	var members []*member
	for _, index := range nodes {
		if c.members[index] != nil {
			members = append(members, c.members[index])
		}
	}
	return members
}

func visitConcurrently(members []*member, visit func(*member) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, m := range members {
		group.Go(func() error { return visit(m) })
	}
	return group.Wait()
}

func (c *Cluster) recordCrash(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.crashErrors = append(c.crashErrors, err); len(c.crashErrors) == 1 {
		close(c.crashed)
	}
}

// ListCrashes describes each exit that no fault caused, with the end of the process's log.
func (c *Cluster) ListCrashes() []error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.crashErrors)
}

// Close kills every process, and deletes the data or, if it is temporary, the whole directory.
func (c *Cluster) Close() error {
	members := c.selectMembers(c.LocalNodes)
	// Downstream nodes come first in the scenario, so few live to log the death of their upstream.
	for _, m := range members {
		m.killProcess()
	}
	for _, m := range members {
		m.waitForExit()
	}
	if c.AdminClient != nil {
		c.AdminClient.CloseIdleConnections()
	}
	c.closeMachines()
	if c.hostClaim != nil {
		c.hostClaim.Close()
	}
	switch {
	case c.options.Directory == "":
		return nil
	case c.isTemporary:
		return os.RemoveAll(c.options.Directory)
	default:
		return os.RemoveAll(filepath.Join(c.options.Directory, "data"))
	}
}
