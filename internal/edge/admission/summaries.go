package admission

import (
	"math"
	"sync/atomic"
)

// This file has what a request reads of the Ledger without its lock.

// clearSummaries must follow each change of the totals or the limits, and each rise of the backlog. The caller holds l.mutex.
func (l *Ledger) clearSummaries() {
	l.hlsShare.Store(nil)
	l.hasRoomForAll.Store(false)
}

// HLSShare is the part of the link that the HLS viewers have. It is zero while they have no grants.
type HLSShare struct {
	// Capacity divides the link's capacity by the grants, and SpareRate what is not granted by the HLS viewers.
	Capacity, SpareRate float64
}

// GetHLSShare takes no lock unless the Ledger has changed since the previous call.
func (l *Ledger) GetHLSShare() HLSShare {
	if share := l.hlsShare.Load(); share != nil {
		return *share
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load, share := &l.load, &HLSShare{}
	if granted := load.TransportGranted[TransportHLS]; granted > 0 {
		*share = HLSShare{load.LinkCapacity * granted / load.Granted, (load.LinkCapacity - load.Granted) / float64(max(1, load.TransportViewerCounts[TransportHLS]))}
	}
	l.hlsShare.Store(share)
	return *share
}

// fullGrant describes the wire rates of a session's latest Grant, if that gave it the highest and nothing has changed the session since.
type fullGrant struct {
	// renditionCount is 0 otherwise.
	renditionCount atomic.Int32
	// floor and demand are the bits of a float64.
	floor, demand atomic.Uint64
}

// recordFullGrant follows computeGrant. The caller holds l.mutex.
func (l *Ledger) recordFullGrant(s *Session, wireRates []float64) {
	l.hasRoomForAll.Store(l.load.Demand <= l.getBudget())
	countsWholeDemand := !s.isVacant && !s.BypassesCut() && s.keptRendition == 0 && (!s.isIdle || s.demand == s.floor)
	if countsWholeDemand && int(s.rendition) == len(wireRates)-1 {
		s.fullGrant.floor.Store(math.Float64bits(s.floor))
		s.fullGrant.demand.Store(math.Float64bits(s.demand))
		s.fullGrant.renditionCount.Store(int32(len(wireRates)))
	}
}

// isGrantUnchanged reports whether computeGrant would return the highest of wireRates again, and change nothing.
func (l *Ledger) isGrantUnchanged(s *Session, wireRates []float64) bool {
	known := &s.fullGrant
	return int(known.renditionCount.Load()) == len(wireRates) && known.floor.Load() == math.Float64bits(wireRates[0]) && known.demand.Load() == math.Float64bits(wireRates[len(wireRates)-1]) &&
		l.hasRoomForAll.Load() && !s.BypassesCut() && !s.IsLinkOvercommitted() && s.GetLinkPacer() == nil
}
