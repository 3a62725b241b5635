// Package nodetest runs nodes inside a test process, with real secrets and loopback sockets.
package nodetest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// firstPort is below Linux's ephemeral range, so no outgoing connection occupies a node's port.
const firstPort = 21000

// Layout gives the node counts per region. There are always origin-1 to origin-3 and at least one region.
// Names are numbered across regions: region-1, shield-1, steering-1, edge-1 and so on.
type Layout struct {
	RegionCount, ShieldCount, SteeringCount, EdgeCount int
}

// Deployment is a configuration file with its secrets, in a temporary directory.
type Deployment struct {
	Config     *config.Config
	ConfigPath string
	Secrets    secrets.Directory
	// Network is given to the nodes and clients created afterwards. Nil means the system's.
	Network node.Network
	// LogOutput replaces the test's for those nodes, unless it is nil.
	LogOutput io.Writer

	t testing.TB
}

// NewDeployment writes a configuration whose nodes listen on a random address in 127.0.0.0/8,
// so that concurrent tests do not collide and a node can restart on its port.
func NewDeployment(t testing.TB, layout Layout) *Deployment {
	t.Helper()
	directory := t.TempDir()
	deployment := &Deployment{
		Config:     newConfig(directory, layout),
		ConfigPath: filepath.Join(directory, "spillway.yaml"),
		t:          t,
	}
	deployment.Secrets = secrets.Directory(deployment.Config.SecretsDirectory)
	testutil.RequireSuccess(t, deployment.Secrets.Create(deployment.Config.ListViewerHosts()))
	deployment.UpdateConfig(func(*config.Config) {})
	return deployment
}

func newConfig(directory string, layout Layout) *config.Config {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	port := firstPort
	allocateAddress := func() string { port++; return fmt.Sprintf("%s:%d", host, port) }
	counts := map[string]int{}
	allocateName := func(prefix string) string { counts[prefix]++; return fmt.Sprintf("%s-%d", prefix, counts[prefix]) }

	result := config.NewDefault()
	result.SecretsDirectory = filepath.Join(directory, "secrets")
	for range max(layout.RegionCount, 1) {
		region := config.Region{Name: allocateName("region")}
		for range layout.ShieldCount {
			region.Shields = append(region.Shields, config.ShieldNode{Name: allocateName("shield"), Address: allocateAddress()})
		}
		for range layout.SteeringCount {
			region.Steering = append(region.Steering, config.SteeringNode{
				Name: allocateName("steering"), Address: allocateAddress(), ViewerAddress: allocateAddress(),
			})
		}
		for range layout.EdgeCount {
			region.Edges = append(region.Edges, config.EdgeNode{
				Name: allocateName("edge"), Address: allocateAddress(), ViewerAddress: allocateAddress(),
				Capacity: units.Gbps, MaxViewers: 1000,
			})
		}
		result.Regions = append(result.Regions, region)
	}
	for index := range config.OriginReplicaCount {
		name := allocateName("origin")
		result.Origins = append(result.Origins, config.OriginNode{
			Name: name, Address: allocateAddress(), DataDirectory: filepath.Join(directory, name),
			Region: result.Regions[index%len(result.Regions)].Name,
		})
	}
	return result
}

// UpdateConfig applies modify to Config and rewrites the file. A running node sees it after Reload.
func (d *Deployment) UpdateConfig(modify func(*config.Config)) {
	d.t.Helper()
	modify(d.Config)
	testutil.RequireSuccess(d.t, config.Write(d.ConfigPath, d.Config))
}

// NewClient returns a mutual TLS client with the credential of role.
func (d *Deployment) NewClient(role pki.Role) *http.Client {
	d.t.Helper()
	client, err := node.NewClient(d.Config, role, d.Network)
	testutil.RequireSuccess(d.t, err)
	d.t.Cleanup(client.CloseIdleConnections)
	return client
}

// NewEnvironment returns the environment of the named node without opening its listener.
func (d *Deployment) NewEnvironment(name string) *node.Environment {
	d.t.Helper()
	env, err := node.NewEnvironment(node.Options{ConfigPath: d.ConfigPath, Name: name, LogOutput: cmp.Or(d.LogOutput, d.t.Output()), Network: d.Network})
	testutil.RequireSuccess(d.t, err)
	d.t.Cleanup(env.HTTPClient.CloseIdleConnections)
	return env
}

// Node is a running node.
type Node struct {
	*node.Environment
	// Stop cancels the node's context and waits for its RunFunc. It also runs at the end of the test.
	Stop func()

	t testing.TB
}

// Start runs the named node, and returns once its listener is open. An error from run fails the test.
func (d *Deployment) Start(name string, run node.RunFunc) *Node {
	d.t.Helper()
	env := d.NewEnvironment(name)
	ctx, cancel := context.WithCancel(context.Background())
	listening, result := make(chan struct{}), make(chan error, 1)
	go func() {
		result <- env.Run(ctx, func(ctx context.Context, env *node.Environment) error {
			close(listening)
			return run(ctx, env)
		})
	}()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			d.t.Errorf("node %s failed: %v", name, err)
		}
	})
	d.t.Cleanup(stop)
	select {
	case <-listening:
	case err := <-result:
		result <- nil
		testutil.RequireSuccess(d.t, err)
	}
	return &Node{Environment: env, Stop: stop, t: d.t}
}

// StartHandlers runs a node that only serves what register adds, and returns once it is ready.
func (d *Deployment) StartHandlers(name string, register func(*node.Environment)) *Node {
	d.t.Helper()
	return d.Start(name, func(ctx context.Context, env *node.Environment) error {
		register(env)
		env.SetReady(true)
		<-ctx.Done()
		return nil
	}).WaitUntilReady()
}

// WaitUntilReady waits for the node's SetReady(true) and returns the node.
func (n *Node) WaitUntilReady() *Node {
	n.t.Helper()
	testutil.WaitUntil(n.t, n.Name+" is ready", n.IsServing)
	return n
}
