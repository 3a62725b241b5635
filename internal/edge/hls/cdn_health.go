package hls

import (
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// cdnSuccessLifetime lets one steering node that reaches a CDN outweigh those that do not.
const cdnSuccessLifetime = loadreport.Interval * 5 / 4

// cdnHealthTable holds the state of each configured CDN by its pathway ID.
type cdnHealthTable struct {
	mutex  sync.RWMutex
	states map[string]cdnHealth
}

type cdnHealth struct {
	successTime time.Time
	hasFailed   bool
}

// SetFailedCDNs records the pathway IDs of the CDNs that fail one steering node's probes.
func (h *Handler) SetFailedCDNs(failedIDs ...string) {
	h.cdnHealth.mutex.Lock()
	defer h.cdnHealth.mutex.Unlock()
	states := map[string]cdnHealth{}
	for _, id := range h.options.Edge.ListCDNs().ListPathwayIDs() {
		successTime := time.Now()
		if slices.Contains(failedIDs, id) {
			successTime = h.cdnHealth.states[id].successTime
		}
		states[id] = cdnHealth{successTime, time.Since(successTime) > cdnSuccessLifetime}
	}
	h.cdnHealth.states = states
}

func (h *Handler) listWorkingCDNs() overflow.List {
	h.cdnHealth.mutex.RLock()
	defer h.cdnHealth.mutex.RUnlock()
	return h.options.Edge.ListCDNs().SelectCDNs(func(cdn overflow.CDN) bool { return !h.cdnHealth.states[cdn.GetPathwayID()].hasFailed })
}

// rankCDNPathways returns the working CDNs that a player on pathway may use. Its own is first, even with weight 0.
func (h *Handler) rankCDNPathways(session wire.SessionID, pathway string) []string {
	working := h.listWorkingCDNs()
	ids := working.RankCDNs(session).ListPathwayIDs()
	if slices.Contains(working.ListPathwayIDs(), pathway) {
		return slices.Insert(slices.DeleteFunc(ids, func(id string) bool { return id == pathway }), 0, pathway)
	}
	return ids
}

// addCDNPathways returns priority, which holds edges, with the CDNs. The failed ones are last, because they may work for this player.
func (c *manifestChoice) addCDNPathways(priority []string) []string {
	if slices.Contains(c.workingCDNs, c.pathway) {
		priority = slices.Concat(c.workingCDNs, priority)
	}
	for _, id := range slices.Concat(c.workingCDNs, c.allCDNs) {
		if !slices.Contains(priority, id) {
			priority = append(priority, id)
		}
	}
	return priority
}

func (r *manifestRequest) hasCDN() bool { return len(r.cdnPathways) > 0 }

func (r *manifestRequest) isOnWorkingCDN() bool {
	return slices.Contains(r.cdnPathways, r.route.Pathway)
}
