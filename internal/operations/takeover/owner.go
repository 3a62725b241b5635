package takeover

import (
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

// holderMemory covers a takeover, and a reload of the playlist by each viewer.
const holderMemory = 10 * time.Second

// ownerRecord decides for how long an address that a reload has removed keeps its former owner, and so its servers. A machine
// without viewers of its own remains a successor for as long as another holds the address. Its times are the participant's.
type ownerRecord struct {
	node config.Node
	// The record ends after useEnd and holderEnd.
	useEnd    atomic.Int64
	holderEnd time.Duration
}

// recordUse and isUsed are safe for concurrent use.
func (r *ownerRecord) recordUse(now time.Duration) { r.useEnd.Store(int64(now + requestLifetime)) }

func (r *ownerRecord) isUsed(now time.Duration) bool { return now < time.Duration(r.useEnd.Load()) }

// updateOwner takes the configured owner, which may be zero, and the duty of the node with ownID.
func (r *ownerRecord) updateOwner(now time.Duration, configured config.Node, duty *lease.Duty, ownID lease.ID) {
	if configured.Name != "" {
		r.node = configured
	}
	if configured.Name != "" || duty.Holder == computeID(r.node.Name) {
		r.recordUse(now)
	}
	if duty.Holder != 0 && duty.Holder != ownID || duty.HasRemoteViewers {
		r.holderEnd = now + holderMemory
	}
	if !r.isUsed(now) && now >= r.holderEnd {
		r.node = config.Node{}
	}
}
