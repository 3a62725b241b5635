package node

import (
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// revertTimeout is how long a node keeps the state that a reload has replaced. It exceeds any run of `spillway reload`.
const revertTimeout = 10 * time.Minute

// ReloadPreview is the response to GET ReloadPath: what the present file would change for an edge.
type ReloadPreview struct {
	// Capacity is in bit/s.
	Capacity   int64 `json:"capacity"`
	MaxViewers int   `json:"max_viewers"`
	// AbandonsAddress is set if no node would answer at the present viewer_address after a restart.
	AbandonsAddress bool `json:"abandons_address,omitempty"`
}

func (e *Environment) serveReloadPreview(writer http.ResponseWriter, _ *http.Request) {
	_, entry, err := loadConfig(e.options)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	httpcall.WriteJSON(writer, ReloadPreview{Capacity: int64(entry.Capacity), MaxViewers: entry.MaxViewers, AbandonsAddress: abandonsAddress(e.GetNode(), entry, e.GetAddressStatus())})
}

// replaceState applies next, and keeps the current state for serveRevert. The caller must hold reloadMutex.
func (e *Environment) replaceState(next *state) {
	e.replacedState.Store(e.state.Load())
	if e.revertTimer != nil {
		e.revertTimer.Stop()
	}
	e.revertTimer = time.AfterFunc(revertTimeout, func() { e.replacedState.Store(nil) })
	e.applyState(next)
}

func (e *Environment) applyState(next *state) {
	e.state.Store(next)
	e.hasReloaded = true
	e.logLevel.Set(next.config.LogLevel)
	for _, callback := range e.reloadCallbacks {
		callback(next.config)
	}
}

// serveRevert answers DELETE ReloadPath. It undoes the last reload, without reading or changing a file.
func (e *Environment) serveRevert(writer http.ResponseWriter, _ *http.Request) {
	e.reloadMutex.Lock()
	defer e.reloadMutex.Unlock()
	previous := e.replacedState.Swap(nil)
	if previous == nil {
		http.Error(writer, "the node has no reload of the last "+revertTimeout.String()+" to revert", http.StatusConflict)
		return
	}
	e.applyState(previous)
	e.metrics.lastReloadFailed.Set(1)
	e.Logger.Warn("reverted the last reload; the files still have the change")
	writer.WriteHeader(http.StatusNoContent)
}
