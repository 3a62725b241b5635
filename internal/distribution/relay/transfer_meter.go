package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// minRateDuration bounds the rate of a short transfer that arrives in one burst.
const minRateDuration = 10 * time.Millisecond

// transferMeter passes the progress of one attempt to the Relay's replayLimit. It is safe for concurrent use.
type transferMeter struct {
	relay   *Relay
	source  *upstream
	request feed.SegmentRequest
	// lowestBitrate is that of the channel, in bit/s, or 0.
	lowestBitrate int64
	requestTime   time.Time

	mutex     sync.Mutex
	isStopped bool
	// weight is the part of Relay.receivingReplaySurplus that this transfer has added.
	weight int32
	// startTime is that of the first byte since the upstream last waited, or zero.
	startTime time.Time
	transfer  background.Transfer
}

// transferRate is the speed of an upstream's latest transfer.
type transferRate struct {
	sampleTime     time.Time
	bytesPerSecond float64
}

// startTransferMeter requires a call of stopMeter.
func (r *Relay) startTransferMeter(source *upstream, request feed.SegmentRequest) *transferMeter {
	m := &transferMeter{relay: r, source: source, request: request, requestTime: time.Now()}
	m.transfer = background.Transfer{Length: request.Length, IsLive: request.Priority == Live}
	if recent := r.ListRecent(request.Channel); len(recent) > 0 {
		for _, rendition := range recent[len(recent)-1].Renditions {
			m.lowestBitrate = cmp.Or(m.lowestBitrate, rendition.Bitrate)
			m.transfer.MaxLength = max(m.transfer.MaxLength, rendition.Length)
		}
	}
	if m.request.Priority == Replay {
		r.replayTransferCount.Add(1)
	}
	return m
}

func (m *transferMeter) stopMeter() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.setWeight(0); m.request.Priority == Replay {
		m.relay.replayTransferCount.Add(-1)
	}
	m.isStopped = true
}

// setWeight requires m.mutex.
func (m *transferMeter) setWeight(weight int32) {
	if m.request.Priority == Replay && weight != m.weight {
		m.relay.receivingReplaySurplus.Add(weight - m.weight)
		m.weight = weight
	}
}

func (m *transferMeter) recordProgress(progress feed.Progress) {
	now, r := time.Now(), m.relay
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isStopped || m.transfer.ReceivedLength == m.transfer.Length:
		return
	case progress.IsWaiting:
		m.setWeight(-1)
		m.startTime = time.Time{}
		return
	case m.startTime.IsZero():
		if m.request.Priority == Replay { // A live segment may have been requested earlier, as an upcoming one.
			m.source.baseRoundTrip.RecordSample(now, now.Sub(m.requestTime))
		}
		m.setWeight(1)
		m.transfer.RoundTrip = m.source.baseRoundTrip.GetRoundTrip()
		m.startTime = now
	}
	t := &m.transfer
	t.Duration, t.ReceivedLength = now.Sub(m.startTime), len(progress.Prefix)
	t.BackgroundCount = max(t.BackgroundCount, int(r.replayTransferCount.Load()))
	if progress.Prefix == nil || t.ReceivedLength < t.Length && !t.IsSlow() {
		return
	}
	rate := &transferRate{now, float64(t.ReceivedLength) / max(t.Duration, minRateDuration).Seconds()}
	m.source.latestRate.Store(rate)
	// At that rate, the viewers of the running transfers could not play any rendition.
	if m.request.Priority == Replay && t.Duration >= slowTransferTime && 8*rate.bytesPerSecond < float64(m.lowestBitrate) {
		m.source.transferTimes.recordWait(t.Duration)
		r.recordSlowTransfer(m.source, m.request)
	}
	if t.Duration > minRateDuration && r.hasFasterUpstream(m.source, rate) {
		return
	}
	r.replayLimit.RecordTransfer(now, *t)
	r.replayLimiter.SetSlotCount(r.replayLimit.GetCount())
}

// hasFasterUpstream reports whether the rate of source is its own fault, and not that of a link which all upstreams of its tier share.
func (r *Relay) hasFasterUpstream(source *upstream, rate *transferRate) bool {
	return slices.ContainsFunc(r.getUpstreams(), func(other *upstream) bool {
		return other.Tier == source.Tier && other.hasRecentTransfer() && other.latestRate.Load().bytesPerSecond > loadreport.MinSpeedup*rate.bytesPerSecond
	})
}

// hasRecentTransfer reports whether u has sent a segment's bytes within the last two segment intervals.
func (u *upstream) hasRecentTransfer() bool {
	rate := u.latestRate.Load()
	return rate != nil && time.Since(rate.sampleTime) < loadreport.ComparisonWindow
}
