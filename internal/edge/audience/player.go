package audience

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// startDelayTimeout is how long after its first segment a player with CMCD version 2 has to state its start time.
	startDelayTimeout = 5 * time.Second
	// A live player requests something in every target duration. After absenceFactor of them, it has left.
	absenceFactor = 1.25
	// usualLagFactor is the mean lag in target durations: players start 3 before the end of a playlist, whose mean age is half of one.
	usualLagFactor = 3.5
	// maxLagFactor is the lag of a player whose first playlist was about to be replaced.
	maxLagFactor = 4
	// startPathwayDuration is how long a new player may get some of its segments from steering.
	startPathwayDuration = 12 * time.Second
)

// StockPlayer derives a session's reports from the requests of a player that sends none. It models a playhead that
// starts with the first segment and runs at normal speed, which CMCD corrects. It is safe for concurrent use.
//
// The model advances only while a request shows that the player is there, so one that has left does not look frozen.
type StockPlayer struct {
	// These say which parts of the session's Client are known.
	hasUserAgent, hasSessionID atomic.Bool

	mutex   sync.Mutex
	session *Session
	report  wire.PlaybackReport
	// modelTime is the time that the model has reached. The player has left once absenceTimeout has passed since requestEndTime.
	modelTime, requestEndTime, absenceTimeout time.Duration
	// lateAcknowledgementTime replaces requestEndTime while the kernel is still sending the response.
	lateAcknowledgementTime time.Duration
	// estimatedStartTime is 0 unless playback started on this edge.
	estimatedStartTime time.Duration
	// startDelay is the start time that the player has stated, or 0.
	startDelay                   time.Duration
	watchDuration, stallDuration time.Duration
	// unconfirmedStall is in neither of those yet. A download that makes no progress can also mean that the player has vanished.
	unconfirmedStall time.Duration

	// bufferedDuration ends at the timeline position deliveredEnd. newestEnd is the end of the newest saved segment.
	bufferedDuration, deliveredEnd, newestEnd time.Duration
	deliveredSequence                         uint64
	// fillerDuration is the delivered filler that stallDuration lacks. fillerEnd is its timeline position.
	fillerDuration, fillerEnd time.Duration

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
	// IsContinuation says that a joining player has had its first segment from steering.
	IsContinuation bool
	// IsReplay says that the viewer has chosen its lag, which therefore implies no stall.
	IsReplay bool
	// NewestAge is the time since the newest entry of the Request was saved.
	NewestAge time.Duration
}

// NewStockPlayer takes over session.
func NewStockPlayer(session *Session, reason wire.JoinReason) *StockPlayer {
	session.isModelled = true
	return &StockPlayer{
		session: session, modelTime: session.openTime,
		report: wire.PlaybackReport{IsPresent: true, Player: wire.PlayerHLS, Reason: reason},
	}
}

// DescribeClient passes the sender of request, whose CMCD is data, to Session.SetClient. It returns the session's counter of sent bytes.
func (p *StockPlayer) DescribeClient(request *http.Request, data *CMCD) *atomic.Int64 {
	if p.hasUserAgent.Load() && (data.SessionID == "" || p.hasSessionID.Load()) {
		return &p.session.SentBytes
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.SetClient(NewClient("hls", request))
	p.hasUserAgent.Store(p.session.record.UserAgent != "")
	p.hasSessionID.Store(p.session.record.CMCDSessionID != "")
	return &p.session.SentBytes
}

// BeginRequest records the arrival of request. EndRequest must follow.
func (p *StockPlayer) BeginRequest(now time.Duration, request *Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceModel(now)
	p.confirmStall()
	p.newestEnd = request.Newest.GetEnd()
	p.absenceTimeout = time.Duration(absenceFactor * float64(request.Newest.TargetDuration))
	p.pendingCount++
	if !p.isClosed {
		p.session.RecordContact(now)
	}
	p.pendingSegmentCount += countIf(request.IsSegment)
	p.applyCMCD(&request.CMCD)
	p.sendReport(now)
}

func (p *StockPlayer) applyCMCD(data *CMCD) {
	p.latest, p.sendsStartDelay = *data, p.sendsStartDelay || data.Version >= 2
	p.startDelay = cmp.Or(p.startDelay, data.StartDelay)
	if !p.hasSegment() {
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

// NeedsFirstSegment reports whether the next Delivery is the first, which alone needs IsContinuation and NewestAge.
func (p *StockPlayer) NeedsFirstSegment() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.hasSegment()
}

func (p *StockPlayer) hasSegment() bool { return p.deliveredSequence != 0 }

// SetStartTime gives the edge's estimate of the start time, for a player whose first segment came from this edge.
func (p *StockPlayer) SetStartTime(now, startTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimatedStartTime = max(startTime, time.Millisecond)
	p.sendReport(now)
}

// EndRequest records the end of request, and reports whether it has started playback. delivery is nil unless a segment was sent.
func (p *StockPlayer) EndRequest(now time.Duration, request *Request, delivery *Delivery) (isStart bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceModel(now)
	p.pendingCount--
	p.requestEndTime = now
	if request.IsSegment {
		p.pendingSegmentCount--
		p.hasFailedSegment = delivery == nil
	}
	if delivery != nil {
		p.confirmStall()
		isStart = !p.hasSegment() && p.report.Reason == wire.ReasonJoin && !delivery.IsContinuation
		p.addSegment(now, delivery, isStart)
	}
	p.sendReport(now)
	return isStart
}

// RecordAcknowledgement notes that the player has acknowledged bytes. A request ends once its response is in the
// socket's send buffer, so an acknowledgement a target duration later shows that the newest segment is still downloading.
func (p *StockPlayer) RecordAcknowledgement(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	targetDuration := time.Duration(float64(p.absenceTimeout) / absenceFactor)
	if p.isClosed || p.pendingCount > 0 || now < p.requestEndTime+targetDuration {
		return
	}
	p.lateAcknowledgementTime = now
	if p.watchDuration == 0 { // The wait for the first segment is start time.
		p.modelTime = now
	}
	undelivered := min(p.bufferedDuration, targetDuration)
	p.bufferedDuration, p.pendingSegmentCount = p.bufferedDuration-undelivered, 1
	p.advanceModel(now)
	p.bufferedDuration, p.pendingSegmentCount = p.bufferedDuration+undelivered, 0
	p.confirmStall()
	p.session.RecordContact(now)
	p.sendReport(now)
}

func (p *StockPlayer) addSegment(now time.Duration, delivery *Delivery, isStart bool) {
	entry := delivery.Entry
	end := entry.GetEnd()
	p.report.Bitrate, p.newestEnd = delivery.Bitrate, max(p.newestEnd, end)
	switch {
	case isStart:
	case !p.hasSegment():
		p.resumePlayback(now, delivery)
	case entry.Start < p.deliveredEnd-maxLag:
		p.bufferedDuration = 0 // The viewer has sought backward.
	case entry.Sequence <= p.deliveredSequence:
		return
	case p.report.Reason == wire.ReasonJoin && now < p.session.openTime+startPathwayDuration:
		p.bufferedDuration += entry.Start - p.deliveredEnd // Steering has sent any segments in between.
	case entry.Sequence > p.deliveredSequence+1 && p.newestEnd-p.deliveredEnd <= maxLag:
		p.report.JumpCount++
		p.report.SkippedSegmentCount += uint32(entry.Sequence - p.deliveredSequence - 1)
	}
	p.bufferedDuration += entry.Duration
	if slices.ContainsFunc(entry.Renditions, func(sent media.Rendition) bool { return sent.IsFiller && sent.Bitrate == delivery.Bitrate }) {
		p.report.SkippedSegmentCount++
		p.report.StallCount += uint32(countIf(p.fillerEnd != entry.Start && !p.report.IsFrozen))
		p.fillerDuration, p.fillerEnd = p.fillerDuration+entry.Duration, end
	}
	p.deliveredSequence, p.deliveredEnd, p.report.IsFrozen = entry.Sequence, end, false
}

// resumePlayback begins the model of a player that was playing before it came. Its playhead is at the usual lag,
// unless it needs a segment that is older still, for which it has been frozen. Only the stall that any start would have had counts.
func (p *StockPlayer) resumePlayback(now time.Duration, delivery *Delivery) {
	entry := delivery.Entry
	lag := p.newestEnd - entry.Start
	margin := time.Duration(usualLagFactor*float64(entry.TargetDuration)) - lag
	// The buffer ignores newestAge, because one that is too short would show as a stall later.
	p.bufferedDuration = max(margin, 0)
	if stall := lag + delivery.NewestAge - maxLagFactor*entry.TargetDuration; stall > 0 && !delivery.IsReplay && lag <= maxCarriedDuration && !p.session.isStale(now) {
		p.watchDuration, p.stallDuration, p.hasNewStall = stall, stall, true
		p.report.StallCount++
	}
}

// Tick notices a player that has left, and one that freezes during a long request.
func (p *StockPlayer) Tick(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.ExcludeIfStale(now)
	if !p.isClosed {
		p.session.RecordProgress(now)
	}
	// A player in trouble backs off, and must not vanish from the figures.
	if p.pendingCount == 0 && p.absenceTimeout > 0 && now > max(p.requestEndTime, p.lateAcknowledgementTime)+p.absenceTimeout && !p.report.IsFrozen && !p.hasFailedSegment {
		p.recordDeparture(now)
	}
	if p.pendingCount > 0 && now > p.modelTime+p.bufferedDuration {
		p.advanceModel(now)
		p.sendReport(now)
	}
}

// recordDeparture takes the player out of the audience. On average it left halfway to its next request.
func (p *StockPlayer) recordDeparture(now time.Duration) {
	if p.session.ExcludeIfStale(now); p.session.isAbsent {
		return
	}
	p.session.setPresence(now, false)
	if excess := now - max(p.requestEndTime, p.lateAcknowledgementTime) - time.Duration(float64(p.absenceTimeout)/absenceFactor/2); excess > 0 && p.requestEndTime > 0 {
		p.session.collector.Add(now, p.session.key, &qoe.Summary{Totals: qoe.Totals{DepartedMilliseconds: excess.Milliseconds()}})
	}
}

// advanceModel plays the buffer. With an empty one, a player that leaves available segments unrequested is paused, not frozen.
func (p *StockPlayer) advanceModel(now time.Duration) {
	elapsed := max(now-p.modelTime, 0)
	p.modelTime += elapsed
	if !p.hasSegment() || elapsed == 0 {
		return
	}
	if p.latest.IsPaused {
		p.report.IsFrozen = false
		return
	}
	played := min(elapsed, p.bufferedDuration)
	p.bufferedDuration -= played
	p.watchDuration += played
	heldDuration := min(played, p.fillerDuration)
	p.stallDuration, p.fillerDuration = p.stallDuration+heldDuration, p.fillerDuration-heldDuration
	isWaiting := p.pendingSegmentCount > 0 || p.hasFailedSegment || p.deliveredEnd >= p.newestEnd || p.latest.IsRebuffering
	// A longer gap in the observations means that the player was elsewhere.
	isObserved := elapsed-played <= p.absenceTimeout || p.report.IsFrozen || p.hasFailedSegment
	isFrozen := played < elapsed && isWaiting && isObserved && !p.session.isStale(now)
	if isFrozen {
		if p.unconfirmedStall += elapsed - played; p.pendingSegmentCount == 0 {
			p.confirmStall()
		}
		if !p.report.IsFrozen {
			p.report.StallCount, p.hasNewStall = p.report.StallCount+1, true
		}
	}
	p.report.IsFrozen = isFrozen
}

func (p *StockPlayer) confirmStall() {
	p.watchDuration += p.unconfirmedStall
	p.stallDuration += p.unconfirmedStall
	p.unconfirmedStall = 0
}

func (p *StockPlayer) sendReport(now time.Duration) {
	if p.isClosed {
		return
	}
	report := &p.report
	if p.estimatedStartTime > 0 && (p.startDelay > 0 || !p.sendsStartDelay || p.watchDuration >= startDelayTimeout) {
		report.StartTime, p.session.isStartModelled = cmp.Or(p.startDelay, p.estimatedStartTime), p.startDelay == 0
	}
	report.WatchMilliseconds, report.StallMilliseconds = uint32(p.watchDuration.Milliseconds()), uint32(p.stallDuration.Milliseconds())
	if p.hasSegment() {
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
		p.recordDeparture(now)
		p.session.Close(now, endReason)
	}
}
