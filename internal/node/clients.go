package node

import (
	"context"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// databasePollInterval is also how long a changed database must stay the same before it is read.
const databasePollInterval = time.Second

// GetClientMap returns nil unless needsClientMap is true for this node.
func (e *Environment) GetClientMap() *clientmap.Map { return e.state.Load().clients }

// needsClientMap reports whether the node of entry reads the prefix files and the databases.
func needsClientMap(deployment *config.Config, entry config.Node) bool {
	return entry.Role == pki.RoleSteering || entry.Role == pki.RoleEdge && deployment.HasViewerRules()
}

// CheckClientMap returns an error if one of entries needs a prefix file or database that is missing or invalid.
func CheckClientMap(deployment *config.Config, entries []config.Node) (err error) {
	if slices.ContainsFunc(entries, func(entry config.Node) bool { return needsClientMap(deployment, entry) }) {
		_, err = clientmap.Load(deployment, nil)
	}
	return err
}

// fileVersions describes some files. The element of a missing one is nil.
type fileVersions []os.FileInfo

func readFileVersions(paths []string) fileVersions {
	versions := make(fileVersions, len(paths))
	for index, path := range paths {
		versions[index], _ = os.Stat(path) // Reading the file reports the error.
	}
	return versions
}

func (v fileVersions) isEqual(other fileVersions) bool {
	return slices.EqualFunc(v, other, func(a, b os.FileInfo) bool {
		return a == nil && b == nil || os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
	})
}

// followDatabases applies each change of a database file until ctx is cancelled. A prefix
// file waits for a reload, because a partly written one is valid and would turn viewers away.
func (e *Environment) followDatabases(ctx context.Context) {
	releaseLoaderMemory(e.GetConfig())
	e.OnReload(releaseLoaderMemory)
	var previous fileVersions
	for wait.Sleep(ctx, databasePollInterval) == nil {
		current := e.state.Load()
		versions := readFileVersions(current.config.GeoIP.Databases)
		if current.clients != nil && versions.isEqual(previous) && !versions.isEqual(current.databaseVersions) {
			e.reloadDatabases(current, versions)
		}
		previous = versions
	}
}

// reloadDatabases does nothing if a reload has replaced current.
func (e *Environment) reloadDatabases(current *state, versions fileVersions) {
	e.reloadMutex.Lock()
	defer e.reloadMutex.Unlock()
	if e.state.Load() != current {
		return
	}
	next := *current
	next.databaseVersions = versions
	if next.clients, next.databaseErr = current.clients.ReloadDatabases(); next.databaseErr != nil {
		next.clients = current.clients
		e.Logger.Error("a changed database is invalid; the previous one stays in effect", "error", next.databaseErr)
	} else {
		e.Logger.Info("reloaded geoip.databases")
	}
	e.state.Store(&next)
	releaseLoaderMemory(next.config)
}

// releaseLoaderMemory returns the files' contents and a replaced map to the system, which takes a quiet node minutes otherwise.
func releaseLoaderMemory(deployment *config.Config) {
	if len(deployment.GeoIP.Databases) > 0 || slices.ContainsFunc(deployment.Regions, func(region config.Region) bool { return region.ClientPrefixFile != "" }) {
		go debug.FreeOSMemory()
	}
}
