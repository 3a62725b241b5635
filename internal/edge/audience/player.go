package audience

import (
	"cmp"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// startDelayTimeout is how long after its first segment a player with CMCD version 2 has to state its start time.
const startDelayTimeout = 5 * time.Second

// StockPlayer derives a session's reports from the requests of a player that sends none. It models a playhead that
// starts with the first segment and runs at normal speed, which CMCD corrects. It is safe for concurrent use.
//
// The model advances only while a request shows that the player is there, so one that has left does not look frozen.
type StockPlayer struct {
	mutex   sync.Mutex
	session *Session
	report  wire.PlaybackReport
	// joinTime is when the viewer asked steering, and modelTime the time that the model has reached.
	joinTime, modelTime time.Duration
	// estimatedStartTime is 0 before the first segment.
	estimatedStartTime           time.Duration
	watchDuration, stallDuration time.Duration

	// bufferedDuration ends at the timeline position deliveredEnd. newestEnd is the end of the newest saved segment.
	bufferedDuration, deliveredEnd, newestEnd time.Duration
	deliveredSequence                         uint64

	pendingCount, pendingSegmentCount int
	latest                            CMCD
	// hasFailedSegment is set from a failed request for a segment until a successful one.
	hasFailedSegment bool
	// hasNewStall is set by a stall that no CMCD starvation flag has confirmed yet.
	hasNewStall, sendsStartDelay, isClosed bool
}

// Request is a request of a stock player.
type Request struct {
	CMCD CMCD
	// Newest is the channel's newest entry.
	Newest    *media.Entry
	IsSegment bool
}

// Delivery is a segment that the edge has written to a player's connection.
type Delivery struct {
	Entry   *media.Entry
	Bitrate int64
	// RTT is the connection's round-trip time, or 0 if unknown.
	RTT time.Duration
}

// NewStockPlayer takes over session. A viewer that joins asked steering at joinTime.
func NewStockPlayer(session *Session, reason wire.JoinReason, joinTime time.Duration) *StockPlayer {
	return &StockPlayer{
		session: session, joinTime: joinTime, modelTime: session.openTime,
		report: wire.PlaybackReport{IsPresent: true, Player: wire.PlayerHLS, Reason: reason},
	}
}

// BeginRequest records the arrival of request. EndRequest must follow.
func (p *StockPlayer) BeginRequest(now time.Duration, request *Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceModel(now)
	p.newestEnd = request.Newest.Start + request.Newest.Duration
	p.pendingCount++
	p.pendingSegmentCount += countIf(request.IsSegment)
	p.applyCMCD(&request.CMCD)
	p.sendReport(now)
}

func (p *StockPlayer) applyCMCD(data *CMCD) {
	p.latest, p.sendsStartDelay = *data, p.sendsStartDelay || data.Version >= 2
	if p.report.Reason == wire.ReasonJoin {
		p.report.StartTime = cmp.Or(p.report.StartTime, data.StartDelay)
	}
	if p.estimatedStartTime == 0 {
		return
	}
	if data.WasStarved {
		p.report.StallCount += uint32(countIf(!p.hasNewStall))
		p.hasNewStall = false
	}
	if data.IsRebuffering {
		p.bufferedDuration = 0
	} else if data.HasBufferLength {
		p.bufferedDuration = data.BufferLength
	}
}

// EndRequest records the end of request. delivery is nil unless a segment was sent.
func (p *StockPlayer) EndRequest(now time.Duration, request *Request, delivery *Delivery) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceModel(now)
	p.pendingCount--
	if request.IsSegment {
		p.pendingSegmentCount--
		p.hasFailedSegment = delivery == nil
	}
	if delivery != nil {
		p.addSegment(now, delivery)
	}
	p.sendReport(now)
}

func (p *StockPlayer) addSegment(now time.Duration, delivery *Delivery) {
	entry := delivery.Entry
	end := entry.Start + entry.Duration
	p.report.Bitrate, p.newestEnd = delivery.Bitrate, max(p.newestEnd, end)
	switch {
	case p.estimatedStartTime == 0:
		// Steering saw the request after 2.5 round trips for TCP and TLS, and the segment needs half of one more.
		p.estimatedStartTime = max(now-p.joinTime+3*delivery.RTT, time.Millisecond)
		if p.report.Reason != wire.ReasonJoin {
			p.bufferedDuration = entry.TargetDuration // The player brings a buffer of unknown length.
		}
	case entry.Start < p.deliveredEnd-maxLag:
		p.bufferedDuration = 0 // The viewer has sought backward.
	case entry.Sequence <= p.deliveredSequence:
		return
	case entry.Sequence > p.deliveredSequence+1 && p.newestEnd-p.deliveredEnd <= maxLag:
		p.report.JumpCount++
		p.report.SkippedSegmentCount += uint32(entry.Sequence - p.deliveredSequence - 1)
	}
	p.bufferedDuration += entry.Duration
	p.deliveredSequence, p.deliveredEnd, p.report.IsFrozen = entry.Sequence, end, false
}

// Tick lets a player be seen to freeze during a long request.
func (p *StockPlayer) Tick(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCount > 0 && now > p.modelTime+p.bufferedDuration {
		p.advanceModel(now)
		p.sendReport(now)
	}
}

// advanceModel plays the buffer. With an empty one, a player that leaves available segments unrequested is paused, not frozen.
func (p *StockPlayer) advanceModel(now time.Duration) {
	elapsed := max(now-p.modelTime, 0)
	if p.modelTime += elapsed; p.estimatedStartTime == 0 || elapsed == 0 {
		return
	}
	if p.latest.IsPaused {
		p.report.IsFrozen = false
		return
	}
	played := min(elapsed, p.bufferedDuration)
	p.bufferedDuration -= played
	p.watchDuration += played
	isWaiting := p.pendingSegmentCount > 0 || p.hasFailedSegment || p.deliveredEnd >= p.newestEnd || p.latest.IsRebuffering
	isFrozen := played < elapsed && isWaiting
	if isFrozen {
		p.watchDuration += elapsed - played
		p.stallDuration += elapsed - played
		if !p.report.IsFrozen {
			p.report.StallCount, p.hasNewStall = p.report.StallCount+1, true
		}
	}
	p.report.IsFrozen = isFrozen
}

func (p *StockPlayer) sendReport(now time.Duration) {
	if p.isClosed {
		return
	}
	report := &p.report
	if report.Reason == wire.ReasonJoin && (!p.sendsStartDelay || p.watchDuration >= startDelayTimeout) {
		report.StartTime = cmp.Or(report.StartTime, p.estimatedStartTime)
	}
	report.WatchMilliseconds, report.StallMilliseconds = uint32(p.watchDuration.Milliseconds()), uint32(p.stallDuration.Milliseconds())
	if p.estimatedStartTime > 0 {
		report.Lag = cmp.Or(p.latest.Latency, p.newestEnd-p.deliveredEnd+p.bufferedDuration)
	}
	p.session.AddReport(now, report, report.Bitrate)
}

// Close ends the session. Requests that are still in progress may end afterward.
func (p *StockPlayer) Close(now time.Duration, endReason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		p.sendsStartDelay = false
		p.sendReport(now)
		p.isClosed = true
		p.session.Close(now, endReason)
	}
}
