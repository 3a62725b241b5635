package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// positions holds the time in one channel's stream at which each sequence number begins.
type positions struct {
	starts []time.Duration
	// defaultDuration applies to an entry whose acknowledgement was not recorded.
	defaultDuration time.Duration
}

func newPositions(acknowledgements []record.Upload, defaultDuration time.Duration) positions {
	durations := map[uint64]time.Duration{}
	var lastSequence uint64
	for _, saved := range acknowledgements {
		durations[saved.Sequence], lastSequence = saved.Duration, max(lastSequence, saved.Sequence)
	}
	starts := []time.Duration{0}
	for sequence := range lastSequence + 1 {
		starts = append(starts, starts[sequence]+cmp.Or(durations[sequence], defaultDuration))
	}
	return positions{starts: starts, defaultDuration: defaultDuration}
}

func (p positions) getStart(sequence uint64) time.Duration {
	known := min(sequence, uint64(len(p.starts)-1))
	return p.starts[known] + time.Duration(sequence-known)*p.defaultDuration
}

// findSequence returns the sequence number that contains position.
func (p positions) findSequence(position time.Duration) uint64 {
	sequence, _ := slices.BinarySearch(p.starts[1:], position)
	return uint64(sequence)
}
