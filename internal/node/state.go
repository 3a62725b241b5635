package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

// ownLookupTimeout is shorter than the request timeout of `spillway restart`.
const ownLookupTimeout = 2 * time.Second

// state is everything that a reload replaces. It is immutable.
type state struct {
	// version is supervision.Heartbeat.ConfigVersion.
	version            int64
	config             *config.Config
	node               config.Node
	identity           *pki.Identity
	viewerCertificates []secrets.ViewerCertificate
	tokenKeys          secrets.Keys
	ticketKeys         secrets.Keys
	cdns               overflow.List
	clients            *clientmap.Map
	// databaseVersions describes the database files before they were last read. After databaseErr, clients has earlier ones.
	databaseVersions fileVersions
	databaseErr      error
}

// ListCDNs returns the overflow CDNs of an edge or steering node.
func (e *Environment) ListCDNs() overflow.List { return e.state.Load().cdns }

// ConfigError reports a configuration file that is unreadable, is invalid or lacks the requested node.
type ConfigError struct{ error }

// loadState takes unchanged databases from previous, which may be nil.
func loadState(options Options, previous *clientmap.Map) (*state, error) {
	deployment, entry, err := loadConfig(options)
	if err != nil {
		return nil, err
	}
	return loadFiles(deployment, entry, previous)
}

func loadConfig(options Options) (*config.Config, config.Node, error) {
	deployment, err := config.Load(options.ConfigPath)
	if err != nil {
		return nil, config.Node{}, ConfigError{err}
	}
	entry, isConfigured := deployment.FindNode(options.Name)
	if !isConfigured {
		return nil, config.Node{}, ConfigError{fmt.Errorf("%s has no node named %q", options.ConfigPath, options.Name)}
	}
	if options.Role != "" && entry.Role != options.Role {
		return nil, config.Node{}, ConfigError{fmt.Errorf("node %q has role %s in %s, not %s", entry.Name, entry.Role, options.ConfigPath, options.Role)}
	}
	return deployment, entry, nil
}

func loadFiles(deployment *config.Config, entry config.Node, previous *clientmap.Map) (*state, error) {
	loaded, err := loadSecrets(deployment, entry)
	if err != nil || !needsClientMap(deployment, entry) {
		return loaded, err
	}
	loaded.databaseVersions = readFileVersions(deployment.GeoIP.Databases)
	if loaded.clients, err = clientmap.Load(deployment, previous); err != nil {
		return nil, ConfigError{err}
	}
	return loaded, nil
}

// CheckSecrets returns an error if a secret that entry needs is missing or invalid.
func CheckSecrets(deployment *config.Config, entry config.Node) error {
	_, err := loadSecrets(deployment, entry)
	return err
}

// loadSecrets reads only those secrets that the role of entry needs.
func loadSecrets(deployment *config.Config, entry config.Node) (*state, error) {
	loaded := &state{config: deployment, node: entry}
	directory := secrets.Directory(deployment.SecretsDirectory)
	var identityErr, viewerErr, ticketErr, tokenErr, cdnErr error
	loaded.identity, identityErr = directory.ReadNodeIdentity(entry.Role, entry.Name)
	if entry.ViewerAddress != "" {
		loaded.viewerCertificates, viewerErr = directory.ReadViewerCertificates()
		loaded.ticketKeys, ticketErr = directory.ReadTicketKeys()
		loaded.cdns, cdnErr = loadCDNs(directory, deployment.Overflow.ListCDNs())
	}
	if entry.Role == pki.RoleSteering {
		loaded.tokenKeys, tokenErr = directory.ReadTokenKeys()
	}
	return loaded, errors.Join(identityErr, viewerErr, ticketErr, tokenErr, cdnErr)
}

func loadCDNs(directory secrets.Directory, entries []config.CDN) (cdns overflow.List, err error) {
	for _, entry := range entries {
		signingKey, signingErr := directory.ReadCDNKey(entry.Name, secrets.CDNSigningKeyFileName)
		pullKey, pullErr := directory.ReadCDNKey(entry.Name, secrets.CDNPullKeyFileName)
		cdns = append(cdns, overflow.CDN{Name: entry.Name, Address: entry.Address, Weight: entry.Weight, SigningKey: signingKey, PullKey: pullKey})
		err = errors.Join(err, signingErr, pullErr)
	}
	return cdns, err
}

// checkRestartable returns an error if the node could not work with next beside the nodes that keep running.
func (s *state) checkRestartable(next *state) error {
	if s.node.Role == pki.RoleOrigin {
		// The index of a replica is its ID in the log.
		for index, current := range s.config.Origins {
			if moved, exists := next.config.FindNode(current.Name); exists && moved.Role == pki.RoleOrigin && moved.Index != index {
				return fmt.Errorf("%s has moved in origins, and would take the identity of another replica; restore the order", current.Name)
			}
		}
	} else if s.config.CheckShields() == nil {
		return next.config.CheckShields()
	}
	return nil
}

// resolveOwnAddresses returns an error if a name does not resolve without which the node cannot start.
func (s *state) resolveOwnAddresses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ownLookupTimeout)
	defer cancel()
	addresses := []string{s.node.ListenAddress}
	if s.node.ViewerAddress != "" {
		addresses = append(addresses, s.node.ViewerListenAddress)
	}
	if s.node.Role == pki.RoleEdge { // Its load reports carry the IP address.
		addresses = append(addresses, s.node.ViewerAddress)
	}
	for _, address := range slices.Compact(addresses) {
		if _, err := dualstack.Resolve(ctx, address); err != nil {
			return err
		}
	}
	return nil
}

// checkReloadable returns an error if next changes something that a running node cannot change, or would lock viewers out.
func (s *state) checkReloadable(next *state) error {
	if err := s.checkRestartable(next); err != nil {
		return err
	}
	changes := []struct {
		key       string
		isChanged bool
	}{
		{"role", s.node.Role != next.node.Role},
		{"region", s.node.Region != next.node.Region},
		{"address", s.node.Address != next.node.Address},
		{"listen_address", s.node.ListenAddress != next.node.ListenAddress},
		{"viewer_address", s.node.ViewerAddress != next.node.ViewerAddress},
		{"viewer_listen_address", s.node.ViewerListenAddress != next.node.ViewerListenAddress},
		{"service_addresses", s.node.ServiceAddresses != next.node.ServiceAddresses},
		{"data_directory", s.node.DataDirectory != next.node.DataDirectory},
		{"the names of origins", s.node.Role == pki.RoleOrigin && !slices.EqualFunc(s.config.Origins, next.config.Origins,
			func(current, changed config.OriginNode) bool { return current.Name == changed.Name })},
	}
	for _, change := range changes {
		if change.isChanged {
			return fmt.Errorf("a change of %s requires a restart of node %q", change.key, s.node.Name)
		}
	}
	return next.checkViewerCertificate(time.Now())
}
