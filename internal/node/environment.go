// Package node provides what every node process shares: configuration, secrets, logs, metrics,
// and the mutual TLS listener and client.
package node

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// RunFunc runs a node. When ctx is cancelled, it drains and returns nil.
type RunFunc func(ctx context.Context, env *Environment) error

// Options selects a node and its surroundings.
type Options struct {
	ConfigPath string
	Name       string
	// Role, if not empty, is the role that the configuration must give to Name.
	Role      pki.Role
	LogOutput io.Writer
	// HealthAddress, if not empty, serves HealthPath and ReadinessPath over plain HTTP.
	HealthAddress string
	// Network defaults to SystemNetwork.
	Network Network
}

// Environment is a node's access to its process. All methods are safe for concurrent use.
type Environment struct {
	Name   string
	Role   pki.Role
	Region string
	// Logger adds the node's name to each record.
	Logger *slog.Logger
	// Metrics registers the metrics that /metrics serves. Name them spillway_ROLE_..., with bounded labels.
	Metrics prometheus.Registerer
	// HTTPClient calls other nodes at https://ADDRESS/PATH with this node's role certificate.
	HTTPClient *http.Client
	Gates
	Network    Network
	FileBudget FileBudget

	options   Options
	startTime time.Time
	logLevel  slog.LevelVar
	mux       *http.ServeMux
	metrics   *processMetrics

	supervisor supervisorLink

	state            atomic.Pointer[state]
	statusSource     atomic.Pointer[func() any]
	revocationSource atomic.Pointer[func() RevocationStatus]
	readinessCheck   atomic.Pointer[func() error]
	writeObserver    atomic.Pointer[func(byteCount int)]
	isServing        atomic.Bool
	hasBeenReady     atomic.Bool

	reloadMutex     sync.Mutex
	reloadCallbacks []func(*config.Config)
	hasReloaded     bool
	replacedState   atomic.Pointer[state]
	revertTimer     *time.Timer
}

// NewEnvironment loads the configuration and the secrets of the node that options names.
func NewEnvironment(options Options) (*Environment, error) {
	initial, err := loadState(options, nil)
	if err != nil {
		return nil, err
	}
	registry := telemetry.NewRegistry()
	env := &Environment{
		Name: initial.node.Name, Role: initial.node.Role, Region: initial.node.Region,
		Metrics: registry, Network: getNetworkOrDefault(options.Network),
		options: options, startTime: time.Now(), mux: http.NewServeMux(),
	}
	env.FileBudget = newFileBudget(process.GetFileLimit(), initial.node.ViewerAddress != "")
	env.state.Store(initial)
	env.logLevel.Set(initial.config.LogLevel)
	env.Logger = telemetry.NewLogger(options.LogOutput, &env.logLevel).With("node", env.Name)
	env.configureGates(env.Role)
	env.HTTPClient = newClient(observedDialer{env.Network, env}, env.Role, env.state.Load)
	env.metrics = newProcessMetrics(env)
	env.registerAddressMetrics()
	env.registerCommonEndpoints(registry)
	return env, nil
}

// GetConfig returns the current configuration. The caller must not modify it.
func (e *Environment) GetConfig() *config.Config { return e.state.Load().config }

// GetNode returns this node's current entry. A reload can change only Capacity, MaxViewers and Index.
func (e *Environment) GetNode() config.Node { return e.state.Load().node }

// GetRegion returns the current entry of this node's region. It is nil for an origin replica without one.
func (e *Environment) GetRegion() *config.Region { return e.GetConfig().FindRegion(e.Region) }

// GetTokenKeys returns the current playback token keys. Only steering has them.
func (e *Environment) GetTokenKeys() secrets.Keys { return e.state.Load().tokenKeys }

// GetTicketKeys returns the current ticket keys. Only steering and edges have them.
func (e *Environment) GetTicketKeys() secrets.Keys { return e.state.Load().ticketKeys }

// NewViewerTLSConfig returns the TLS configuration of a steering node's or an edge's viewer listener.
// It follows reloads of the certificate.
func (e *Environment) NewViewerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return e.state.Load().selectViewerCertificate(hello), nil
		},
	}
}

// SetStatusSource sets the function whose result is the JSON field "details" of /v1/status.
func (e *Environment) SetStatusSource(getDetails func() any) { e.statusSource.Store(&getDetails) }

// OnReload registers a callback that runs after each successful reload of the configuration and the secrets.
// It also runs at once if the node has already reloaded, because a starting node may have read the earlier state.
// Callbacks run one at a time, and must not call OnReload or Reload.
func (e *Environment) OnReload(callback func(*config.Config)) {
	e.reloadMutex.Lock()
	defer e.reloadMutex.Unlock()
	e.reloadCallbacks = append(e.reloadCallbacks, callback)
	if e.hasReloaded {
		callback(e.GetConfig())
	}
}

// Reload reads the configuration and the secrets again. After an error, the previous ones stay in effect.
func (e *Environment) Reload() error {
	e.reloadMutex.Lock()
	defer e.reloadMutex.Unlock()
	defer e.supervisor.reloadCount.Add(1)
	next, err := loadState(e.options, e.GetClientMap())
	if err == nil {
		err = e.state.Load().checkReloadable(next)
	}
	if err != nil {
		e.metrics.lastReloadFailed.Set(1)
		e.Logger.Error("reload failed; the previous configuration stays in effect", "error", err)
		return err
	}
	next.version = e.supervisor.reloadCount.Load() + 1
	e.replaceState(next)
	e.metrics.lastReloadFailed.Set(0)
	e.Logger.Info("reloaded the configuration and the secrets")
	e.logWarning()
	return nil
}
