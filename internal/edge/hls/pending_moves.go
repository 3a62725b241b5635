package hls

import (
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// moveReportDelay covers a player's connection to its new edge, and the next poll of that edge.
const moveReportDelay = 2 * time.Second

// pendingMoveTable counts the moves that this edge has ordered, and that the Status of their destination may not show yet.
// The deployment's edges and their slots bound it. The zero value is ready for use.
type pendingMoveTable struct {
	mutex sync.Mutex
	moves map[wire.EdgeID][]pendingMove
}

type pendingMove struct {
	session   wire.SessionID
	startTime time.Time
	// floor is the wire rate that the viewer needs, in bit/s, or 0 if that is unknown.
	floor float64
	// mayUseLastSlots is set for a live player that a leaving edge redirects. Status.IsFull keeps those slots from the other moves.
	mayUseLastSlots bool
}

// reserveRoom records move, or returns false if the pending moves to destination would then take over maxFraction of the room in its status.
func (t *pendingMoveTable) reserveRoom(destination wire.EdgeID, status *Status, move pendingMove, maxFraction float64) bool {
	if status.IsFull && !move.mayUseLastSlots || status.FreeSlotCount == 0 {
		return !status.IsFull // An edge with room and without FreeSlotCount has not stated its room.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	moves := slices.DeleteFunc(t.moves[destination], func(other pendingMove) bool {
		return other.session == move.session || move.startTime.Sub(other.startTime) >= moveReportDelay
	})
	floor := move.floor
	for _, other := range moves {
		floor += other.floor
	}
	hasRoom := float64(len(moves)) < maxFraction*float64(status.FreeSlotCount) && floor <= maxFraction*status.FreeFloor
	if hasRoom {
		moves = append(moves, move)
	}
	if t.moves == nil {
		t.moves = map[wire.EdgeID][]pendingMove{}
	}
	t.moves[destination] = moves
	return hasRoom
}
