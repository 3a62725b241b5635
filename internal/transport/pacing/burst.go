package pacing

import (
	"cmp"
	"sync/atomic"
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
	// A peak under minPeakDelay can be that of a short queue. A peak falls by 1/peakDecayDivisor at each measurement.
	minPeakDelay, peakDecayDivisor = 30 * time.Millisecond, 64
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
	// PeakQueueDelay is the result of UpdatePeakDelay.
	PeakQueueDelay time.Duration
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

// BurstHistory passes the latest sample of one viewer's connections to those that have none. A connection that carries
// only audio needs half a minute for its own. The zero value is ready for concurrent use.
type BurstHistory struct {
	// provenDuration is 0 before the first sample.
	provenDuration atomic.Int64
}

// ChooseLength returns a whole number of packets, in bytes. Only the kernel's default may exceed maxLength. history may be nil.
func (s *BurstSizer) ChooseLength(state TCPState, maxLength int, history *BurstHistory) int {
	if state.AcknowledgedLength >= s.sampleStart.WrittenLength+burstSampleLength {
		lostCount, deliveredCount := int32(state.LostCount-s.sampleStart.LostCount), state.DeliveredCount-s.sampleStart.DeliveredCount
		s.applySample(float64(lostCount) / float64(max(deliveredCount, 1)))
		s.sampleStart = state
		if history != nil { // s.duration may be a probe, and the next connection may have another path.
			history.provenDuration.Store(int64(min(max(s.duration/2, kernelBurstDuration), firstProbeDuration)))
		}
	}
	getLength := func(duration time.Duration) int { return int(float64(state.PacingRate) * duration.Seconds()) }
	duration, hasSample := s.duration, s.sampleStart != (TCPState{})
	if !hasSample && history != nil {
		duration = time.Duration(history.provenDuration.Load())
		hasSample = duration > 0
	}
	if hasSample {
		duration = max(duration, min(state.QueueDelay/2, longestBurstDuration))
	}
	if state.PeakQueueDelay >= minPeakDelay {
		duration = max(duration, min(state.PeakQueueDelay/2, longestBurstDuration))
	}
	length := max(min(getLength(duration), maxLength), getLength(kernelBurstDuration))
	return max(length/state.PayloadLength, minBurstPacketCount) * state.PayloadLength
}

// UpdatePeakDelay takes a QueueDelay from the middle of a transfer. At its start, delayed acknowledgements would pass for a deep queue.
func UpdatePeakDelay(peak, queueDelay time.Duration) time.Duration {
	return max(peak-peak/peakDecayDivisor, queueDelay)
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
