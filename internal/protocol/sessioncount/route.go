package sessioncount

import (
	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// MaxDegree bounds the positions to which one position forwards.
const MaxDegree = 16

// Topology is a generalized de Bruijn graph with one position per steering node. Position p forwards only
// to p*degree + i, modulo the count, and reaches any position in 2 hops among 256, or in 3 among 4,096.
type Topology struct {
	PositionCount, degree int
}

// NewTopology chooses the lowest degree that needs no more hops than MaxDegree.
func NewTopology(positionCount int) Topology {
	countHops := func(degree int) (hopCount int) {
		for reach := 1; reach < positionCount; reach *= degree {
			hopCount++
		}
		return hopCount
	}
	degree := 2
	for countHops(degree) > countHops(MaxDegree) {
		degree++
	}
	return Topology{positionCount, degree}
}

// FindEdgePosition returns the position to which edge reports, and at which its verdicts wait.
func (t Topology) FindEdgePosition(edge wire.EdgeID) int {
	return int(uint64(edge) % uint64(t.PositionCount))
}

// FindNextPosition returns the next position on a shortest path from position to the one that counts the subject of record, or
// holds it as a verdict. It returns position itself once record has arrived.
func (t Topology) FindNextPosition(position int, record *Record) int {
	target := t.FindEdgePosition(record.Edge)
	if !record.IsVerdict() {
		target = int(xxhash.Sum64String(record.Subject) % uint64(t.PositionCount))
	}
	if target == position {
		return position
	}
	// Each further hop reaches degree times as many consecutive positions, from first on.
	for first, stride := position, 1; ; stride *= t.degree {
		first = first * t.degree % t.PositionCount
		if digit := (target - first + t.PositionCount) % t.PositionCount / stride; digit < t.degree {
			return (position*t.degree + digit) % t.PositionCount
		}
	}
}
