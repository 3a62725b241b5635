package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Every decision about time compares one quantity with a reserve: the slack, which is the time from
// now until a segment must be complete. These values are in segment durations. See journal/parts.md.
const (
	// failoverReserve is the slack that should remain when a transfer ends: time to detect a dead edge and join another.
	failoverReserve = 0.55
	// abandonReserve is the slack below which a transfer is replaced by a smaller one.
	abandonReserve = 0.25
	// partCredit is the slack that a viewer gains if it can play the first parts while the others arrive. A transfer
	// that keeps failoverReserve still ends before the viewer commits to its rendition.
	partCredit = 0.4
)

// getDeadline returns when a symbol must leave to arrive as the viewer's playhead reaches sequence.
func (s *session) getDeadline(sequence uint64) time.Duration {
	return s.deadline + time.Duration(min(sequence-s.nextSequence, wire.TransferSlotCount))*s.segmentDuration
}

// getSlack returns the time until the last symbol of sequence must have been sent.
func (s *session) getSlack(now time.Duration, sequence uint64) time.Duration {
	slack := s.getDeadline(sequence) - now
	if s.playsParts && slack > 0 {
		// The first part must itself arrive by the deadline, which limits the credit.
		slack += min(scaleDuration(s.segmentDuration, partCredit), (wire.MaxPartCount-1)*slack)
	}
	return slack
}

// getReserve converts one of the reserves to a time.
func (s *session) getReserve(reserve float64) time.Duration {
	return scaleDuration(s.segmentDuration, reserve)
}
