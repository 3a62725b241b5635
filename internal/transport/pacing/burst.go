package pacing

import (
	"cmp"
	"time"
)

// See journal/whole-core.md for these values.
const (
	// kernelBurstDuration and minBurstPacketCount are what Linux sends at one pacing timer by default.
	kernelBurstDuration, minBurstPacketCount = time.Second / 1024, 2
	// A path's bursts grow from firstProbeDuration to longestBurstDuration.
	firstProbeDuration, longestBurstDuration = 8 * time.Millisecond, 32 * time.Millisecond
	// A sample ends when the peer has acknowledged burstSampleLength bytes that were written with the present duration.
	burstSampleLength = 200_000
	// A sample is clean if under cleanLoss of its packets were lost, and shows an overflow above overflowLoss.
	cleanLoss, overflowLoss = 0.01, 0.04
)

// TCPState is the kernel's view of one connection before a write. The counters are cumulative, and may wrap.
type TCPState struct {
	WrittenLength, AcknowledgedLength uint64
	// LostCount is the number of retransmitted packets that the peer has not reported as duplicates.
	DeliveredCount, LostCount uint32
	// PacingRate is in bytes/s, and PayloadLength is that of a full packet.
	PacingRate, PayloadLength int
	// QueueDelay is the smoothed round trip less the shortest one.
	QueueDelay time.Duration
}

// BurstSizer chooses how many bytes a TCP connection sends at one pacing timer. Each timer costs as much CPU time as encrypting
// about 30 kB, and a burst that exceeds the path's queue is lost. So bursts grow while the path loses almost nothing,
// shrink while it is lossy, and never return to a duration that has overflowed. Loss can also be random, as on a radio link,
// so after the first sample a burst lasts at least half of the delay that the path's queue holds. The zero value is ready for use.
type BurstSizer struct {
	// duration is a time at the pacing rate. overflowDuration is 0 until a burst of at least firstProbeDuration has overflowed.
	duration, overflowDuration time.Duration
	sampleStart                TCPState
}

// ChooseLength returns a whole number of packets, in bytes. Only the kernel's default may exceed maxLength.
func (s *BurstSizer) ChooseLength(state TCPState, maxLength int) int {
	if state.AcknowledgedLength >= s.sampleStart.WrittenLength+burstSampleLength {
		lostCount, deliveredCount := int32(state.LostCount-s.sampleStart.LostCount), state.DeliveredCount-s.sampleStart.DeliveredCount
		s.applySample(float64(lostCount) / float64(max(deliveredCount, 1)))
		s.sampleStart = state
	}
	getLength := func(duration time.Duration) int { return int(float64(state.PacingRate) * duration.Seconds()) }
	duration := s.duration
	if s.sampleStart != (TCPState{}) {
		duration = max(duration, min(state.QueueDelay/2, longestBurstDuration))
	}
	length := max(min(getLength(duration), maxLength), getLength(kernelBurstDuration))
	return max(length/state.PayloadLength, minBurstPacketCount) * state.PayloadLength
}

func (s *BurstSizer) applySample(loss float64) {
	if loss > overflowLoss && s.duration >= firstProbeDuration {
		s.overflowDuration = s.duration
	}
	maxDuration := cmp.Or(s.overflowDuration/2, longestBurstDuration)
	if loss < cleanLoss {
		s.duration = min(max(2*s.duration, firstProbeDuration), maxDuration)
	} else {
		s.duration /= 2
	}
}
