// Package background limits the transfers that share a link with live segments: replays and a replica's repairs.
// It has no I/O and no clock.
//
// TCP divides a full link equally among its connections, and a background transfer is a segment like a live one. So the duration
// of any transfer shows how many may run at once without delaying a live segment. On a long path, loss or a window
// can limit each connection instead, so there a duration counts only if concurrency has lengthened it. See journal/bug-background-transfers-delay-live.md.
package background

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const (
	// targetDuration, plus slowStartRoundTripCount round trips, is the longest time in which a segment's bytes should arrive.
	targetDuration          = loadreport.SlowTransferDuration / 2
	slowStartRoundTripCount = 5
	// initialCount transfers cannot delay a live segment by much before the first of them has been measured.
	initialCount = 2
	// holdDuration after a slow transfer, the limit does not rise. It spans the next live segments, which may be the only large ones.
	holdDuration = 5 * time.Second
	// For fullMemory after the link was full, a short transfer can only raise the limit by one in each holdDuration.
	fullMemory = 30 * time.Second
	// maxProjectionFactor bounds the estimate for an incomplete transfer, which one retransmission timeout can dominate.
	maxProjectionFactor = 4
	// A transfer with minReliableLengthRatio of Transfer.MaxLength predicts the duration of that length well. A shorter one can pass in one burst.
	minReliableLengthRatio = 0.25
	// Below minLongRoundTrip, a connection recovers from loss so fast that only a full link explains a slow transfer.
	minLongRoundTrip = 15 * time.Millisecond
	// durationResolution is assumed for a transfer that arrives in one burst.
	durationResolution = time.Millisecond
)

// Transfer is the state of a live or background transfer whose bytes are arriving.
type Transfer struct {
	// Duration counts from the first byte, so it excludes the time in which the sender has waited.
	Duration time.Duration
	// ReceivedLength of Length bytes have arrived. MaxLength is that of the longest segment that must stay fast, or 0.
	ReceivedLength, Length, MaxLength int
	// BackgroundCount is the highest number of background transfers that have run during it.
	BackgroundCount int
	// RoundTrip is that of the path without a queue.
	RoundTrip time.Duration
	// IsLive excludes the transfer from the comparison of rates, because it can use several connections.
	IsLive bool
}

func (t *Transfer) getTargetDuration() time.Duration {
	return targetDuration + slowStartRoundTripCount*t.RoundTrip
}

// IsSlow reports whether t has exceeded its target duration.
func (t *Transfer) IsSlow() bool { return t.Duration > t.getTargetDuration() }

// estimateFittingCount returns the number of background transfers beside which a segment would take the target duration, if the link is what limits t.
func (t *Transfer) estimateFittingCount() (count int, isReliable bool) {
	if t.IsSlow() {
		projectionFactor := min(float64(t.Length)/float64(max(t.ReceivedLength, 1)), maxProjectionFactor)
		return int(float64(t.BackgroundCount) * t.getTargetDuration().Seconds() / (projectionFactor * t.Duration.Seconds())), true
	}
	linkDuration := max(t.Duration-slowStartRoundTripCount*t.RoundTrip, durationResolution)
	lengthRatio := float64(t.Length) / float64(max(t.MaxLength, t.Length, 1))
	return int(float64(t.BackgroundCount) * lengthRatio * targetDuration.Seconds() / linkDuration.Seconds()), lengthRatio >= minReliableLengthRatio
}

// Limit is the number of background transfers that one node may receive at once. It is safe for concurrent use.
type Limit struct {
	mutex           sync.Mutex
	count, maxCount int
	// fullTime is when a transfer last showed a full link, and probeTime when the limit last rose despite that.
	holdEndTime, fullTime, probeTime time.Time
	comparison                       loadComparison
}

// NewLimit returns a Limit that stays from 1 to maxCount.
func NewLimit(maxCount int) *Limit {
	return &Limit{count: min(initialCount, maxCount), maxCount: maxCount}
}

// GetCount returns the current limit.
func (l *Limit) GetCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// IsNarrow reports whether the link has recently been full with at most initialCount background transfers.
func (l *Limit) IsNarrow(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count <= initialCount && now.Sub(l.fullTime) < fullMemory
}

// RecordTransfer lowers the limit for a transfer that a full link has made slow, which may be incomplete. Another one counts once it is complete, and at most doubles the limit.
func (l *Limit) RecordTransfer(now time.Time, transfer Transfer) {
	if transfer.BackgroundCount == 0 || !transfer.IsSlow() && transfer.ReceivedLength < transfer.Length {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSample := !transfer.IsLive && transfer.ReceivedLength == transfer.Length
	if isSample {
		l.comparison.recordTransfer(&transfer)
	}
	if transfer.RoundTrip >= minLongRoundTrip && !l.comparison.isLinkFull(&transfer) {
		if isSample && !now.Before(l.holdEndTime) {
			l.count = min(max(l.count, l.comparison.getNextCount(&transfer)), l.maxCount)
		}
		return
	}
	previousCount := l.count
	l.applyTargetDuration(now, &transfer)
	// The samples describe a higher limit.
	if l.count < previousCount || l.count <= l.comparison.baseCount {
		l.comparison.loaded = transferMean{}
	}
}

// applyTargetDuration assumes that the link is what limits transfer. It requires l.mutex.
func (l *Limit) applyTargetDuration(now time.Time, transfer *Transfer) {
	fittingCount, isReliable := transfer.estimateFittingCount()
	mayRise, wasFull := !now.Before(l.holdEndTime), now.Sub(l.fullTime) < fullMemory
	switch {
	case transfer.IsSlow():
		l.count, l.fullTime, l.holdEndTime = max(min(l.count, fittingCount), 1), now, now.Add(holdDuration)
	case mayRise && fittingCount > l.count && (isReliable || !wasFull):
		l.count = min(fittingCount, 2*l.count, l.maxCount)
	case mayRise && wasFull && transfer.BackgroundCount >= l.count && now.Sub(l.probeTime) >= holdDuration:
		// Loss or a window can limit each connection on a link that has room for more of them.
		l.count, l.probeTime = min(l.count+1, l.maxCount), now
	case isReliable && fittingCount <= transfer.BackgroundCount:
		l.count, l.fullTime = max(min(l.count, fittingCount), 1), now
	}
}
