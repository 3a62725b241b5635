package hls

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// A stock player keeps each stall as lag, and some never abandon a download. So a live playlist
// lists only segments that the viewer's link delivers in time. See journal/hls-deadlines.md for these values.
const (
	// A download takes requestRoundTripCount round trips, plus its bits at plannedRateFraction of the link's goodput.
	requestRoundTripCount, plannedRateFraction = 3, 0.8
	// A radio link can fall to slowRateFraction of the rate of the edge's slow radio links, or to minFallFraction of its own if that is more.
	slowRateFraction, minFallFraction = 0.7, 1.0 / 6
	// maxDownloadSegments target durations keep the time between two segments under 2.5 of them.
	maxDownloadSegments = 1.8
	// A player steps up when it measures 1.43 times the variant's bitrate. One small segment can overstate the link's rate by a fifth.
	stepUpRateFactor = 1.2
	// A path below minStepUpRTT is fiber or a local network, which is rarely narrow or lossy. Its step up has no limit.
	minStepUpRTT = 10 * time.Millisecond
	// raiseMargin times a higher rendition must fit, so that the choice does not oscillate.
	raiseMargin = 1.1
)

// downloadPlan chooses the renditions of consecutive entries. Its times count from when the newest entry was due. The zero value sets no limit.
type downloadPlan struct {
	newest *media.Entry
	// Playback does not stall at expectedRate, and stays within the lag limit at lowestRate. Both are in bit/s.
	expectedRate, lowestRate float64
	// The player starts its next download at startTime, and plays the beginning of newest at playTime.
	startTime, playTime time.Duration
	roundTrip           time.Duration
	previousIndex       int
}

// addEntry returns the highest rendition up to maxIndex that arrives in time, and adds its download to the plan.
func (p *downloadPlan) addEntry(entry *media.Entry, maxIndex int) int {
	if p.newest == nil {
		return maxIndex
	}
	distance, startTime := p.newest.Start-entry.Start, p.startTime+requestRoundTripCount*p.roundTrip
	stallSeconds := (p.playTime - distance - startTime).Seconds()
	lagSeconds := min((hlsformat.GetMaxLag(entry) - entry.Duration - distance - startTime).Seconds(), maxDownloadSegments*entry.TargetDuration.Seconds())
	maxBitrate := min(p.expectedRate*stallSeconds, p.lowestRate*lagSeconds) / entry.Duration.Seconds()
	highestIndex := presentation.ClampRenditionIndex(entry, maxIndex)
	index := highestIndex
	for ; index > 0; index-- {
		bitrate := float64(entry.Renditions[index].Bitrate)
		if index > p.previousIndex {
			bitrate *= raiseMargin
		}
		if bitrate <= maxBitrate {
			break
		}
	}
	if p.playTime-distance > p.startTime { // An earlier entry has been played.
		p.startTime += p.roundTrip + congestion.Rate(p.expectedRate).GetDuration(congestion.ByteCount(entry.Renditions[index].Length))
		p.previousIndex = index
	}
	if index == highestIndex {
		return maxIndex
	}
	return index
}

// planDownloads returns the plan for a live playlist that ends with newest. The caller holds s.mutex.
func (s *session) planDownloads(newest *media.Entry) downloadPlan {
	path, now, joinTime := &s.path, time.Now(), s.ticket.IssuedAt
	plan := downloadPlan{newest: newest, expectedRate: plannedRateFraction * path.goodput.getRate(), roundTrip: path.minRTT, previousIndex: s.segmentIndex}
	switch {
	case !path.goodput.isMeasured() && (s.isStarting(now) || s.hasFailedOver.Load()) && path.minRTT >= viewerhttp.MinRadioRTT:
		plan.expectedRate, plan.lowestRate = path.goodput.assumedRate, path.goodput.assumedRate
	case !path.goodput.isMeasured() && now.Sub(joinTime) < maxJoinTicketAge && s.isSteppingUp.Load() && path.minRTT >= minStepUpRTT:
		// Only the lag limit applies, because the link may be far faster.
		plan.expectedRate, plan.lowestRate = math.MaxInt32, stepUpRateFactor*float64(newest.Renditions[presentation.ClampRenditionIndex(newest, s.playlistIndex)].Bitrate)
	case path.hasLoss() && !s.hasOnlyStartLoss(now, newest):
		if plan.lowestRate = s.getLowestRate(); s.path.isRadioLink() && s.requestedSequence+2 == newest.Sequence {
			// The player is an entry behind, as after the first hold of a reload. It has no time to abandon a download and connect again.
			plan.lowestRate = min(plan.lowestRate, path.goodput.assumedRate)
		}
	default:
		return downloadPlan{}
	}
	dueTime := s.options.Timeline.GetDueTime(newest)
	// The time by which an entry is late is the stream's, and no rendition recovers it.
	plan.startTime = min(now.Sub(dueTime), now.Sub(s.options.Timeline.GetSavedTime(newest)), newest.TargetDuration) +
		congestion.Rate(plan.expectedRate).GetDuration(congestion.ByteCount(path.pendingLength))
	joinAge := (joinTime.Sub(dueTime)%newest.TargetDuration + newest.TargetDuration) % newest.TargetDuration
	lag := joinAge + newest.GetEnd() - hlsformat.ChooseLivePosition(newest, joinAge, path.minRTT)
	if tag := s.startTag.Load(); tag != nil && tag.joinLag > 0 {
		lag = tag.joinLag
	}
	plan.playTime = lag + requestRoundTripCount*path.minRTT - newest.TargetDuration
	return plan
}

// isStarting reports whether the viewer comes from its join or the start pathway, and so has a short buffer.
// A later arrival at the first edge is a return after a takeover, which must not lower the rendition.
func (s *session) isStarting(now time.Time) bool {
	ticketAge := now.Sub(s.ticket.IssuedAt)
	return ticketAge < maxJoinTicketAge || ticketAge < hlsformat.StartLifetime && s.ticket.Candidates[0] == s.options.ID
}

// hasOnlyStartLoss reports whether the viewer has just moved here with a full buffer, and has lost packets only in the queue that
// the slow start of its new connection has overflowed. The caller holds s.mutex.
func (s *session) hasOnlyStartLoss(now time.Time, newest *media.Entry) bool {
	const startSegmentCount = 2
	randomLoss, _ := s.path.getLoss()
	return s.creationTime.Sub(s.ticket.IssuedAt) >= maxJoinTicketAge && !s.hasFailedOver.Load() &&
		now.Sub(s.creationTime) < startSegmentCount*newest.TargetDuration && randomLoss <= congestion.RadioLoss
}

// detectFailover marks a session that has lost its edge. Its variant can be far above what that edge has listed, and its buffer is short.
func (h *Handler) detectFailover(r *mediaRequest) {
	if r.session.startTag.Load() == nil && (r.URL.Query().Has(interruptParameter) || h.options.IsAdopted != nil && h.options.IsAdopted(r.Request) ||
		h.peers.hasFailed(r.session.ticket.Candidates[0])) {
		r.session.hasFailedOver.Store(true)
	}
}

// hasFailed reports whether the edge with id is followed, and has not answered its latest poll.
func (t *peerTable) hasFailed(id wire.EdgeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	return p != nil && p.status != nil && p.status.Reason == wire.ReasonFailover
}

// getLowestRate returns the goodput in bit/s to which the viewer's link may fall during a download. The caller holds s.mutex.
func (s *session) getLowestRate() float64 {
	rate := s.path.goodput.getRate()
	if !s.path.isRadioLink() {
		return rate
	}
	return min(rate, max(minFallFraction*rate, slowRateFraction*float64(s.options.RadioLinks.GetSlowRate()), s.path.goodput.assumedRate))
}
