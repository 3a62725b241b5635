package hls

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	wireOverheadFactor = pacing.TLSOverheadFactor
	// controlBytesPerSegment is one compressed live playlist, and the headers of two responses.
	controlBytesPerSegment = 1000
	// idleSegmentCount is how many target durations without a request end a
	// session. A player reloads its playlist once in each, even while paused.
	idleSegmentCount = 4
	// A session may fetch maxDownloadSpeed seconds of media per second, after a
	// burst of burstSegmentCount segments per variant. That keeps a replay download or a shared
	// URL near its grant. ffmpeg opens a stream with up to 3 segments of every rendition.
	maxDownloadSpeed  = 1.25
	burstSegmentCount = 3
	// A session may fetch metadataRequestCount playlists and initialization sections per variant and target
	// duration, and twice that at once. A player reloads an unchanged playlist twice in that time.
	metadataRequestCount = 2
	// A ladder counts as at least minVariantCount variants, because a player keeps those of its join.
	minVariantCount = 8
	// overdueMargin covers the retransmissions of a request on a lossy link.
	overdueMargin = time.Second
	// trackRequestCount lets ffmpeg, which reads every track, fetch a playlist and a segment of each.
	trackRequestCount = 2 * media.MaxTrackCount
	// moveRequestLifetime covers the pause between two steering manifests, and one poll by the backup edge.
	moveRequestLifetime = manifestTTL + 3*peerPollInterval
)

// session is the HLS state of one ticket. HTTP has no end of session, so it lasts until it is idle.
type session struct {
	options      *Options
	pacer        *pacing.Pacer
	views        *channelViews
	ticket       auth.Ticket
	idleTimeout  time.Duration
	variantCount int
	creationTime time.Time
	// mediaLimiter has one token per millisecond of media.
	mediaLimiter rate.Limiter
	// fetchLimiter is the same for the whole replay segments that the edge fetches to answer ranges.
	fetchLimiter  rate.Limiter
	chargedDigest atomic.Value
	// metadataLimiter has one token per playlist or initialization section.
	metadataLimiter rate.Limiter
	// trackLimiter has one token per file of an audio or subtitle track.
	trackLimiter rate.Limiter
	// hasRequestedTrack is set by the first request for a segment of a track.
	hasRequestedTrack atomic.Bool
	// requestedAudio is the latest requested segment of an audio track, or nil.
	requestedAudio atomic.Pointer[hlsformat.File]
	// heldReloadCount requests are in holdLateReload.
	heldReloadCount atomic.Int32
	reloads         reloadHistory
	replayClock     replayClock
	replayStart     replayStart
	// missedSequence is set by findMissedSequence.
	missedSequence atomic.Uint64
	// hasFailedOver is set by detectFailover and mergeSaved.
	hasFailedOver atomic.Bool
	// isSteppingUp is set if the player has come for a high rendition of the start pathway, with as little as half a segment of buffer.
	isSteppingUp atomic.Bool
	// isReplay is set while the latest playlist is that of a replay, and canRewind while it is a rewind playlist.
	isReplay, canRewind atomic.Bool
	// startTag is nil before the first playlist. Live tracks have their own, because an entry can be saved between a player's first two playlists.
	startTag, trackStartTag atomic.Pointer[startTag]
	// envelope is nil before the first MPD.
	envelope atomic.Pointer[sessionEnvelope]
	// player is replaced when an idle session is admitted, and so never during a request.
	player *audience.StockPlayer
	// mayHaveJoined is set if a handover has removed the sessions since the ticket was issued.
	mayHaveJoined bool

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// admission is replaced when an evicted viewer is admitted again.
	admission                        *admission.Session
	lastRequestTime, moveRequestTime time.Time
	// renewal is the one of the session's tickets that ends last.
	renewal *auth.Ticket
	// lastSendTime is when the viewer last acknowledged bytes of a response.
	lastSendTime time.Time
	// lastPlayTime is when the viewer last requested a segment, or had none left to request.
	lastPlayTime time.Time
	// lastSegmentTime is when it last requested a segment, or was admitted.
	lastSegmentTime time.Time
	// listingTime is that of the latest playlist of a rendition.
	listingTime time.Time
	// replayEndSequence is the last entry of that playlist if it is a replay that has ended, and otherwise 0.
	replayEndSequence uint64
	// bufferEndTime is when a player that never pauses has played all delivered segments.
	bufferEndTime time.Time
	// requestedSequence is the entry of the latest segment request.
	requestedSequence uint64
	// interruptedIndex is one more than the rendition whose playlist interruptPlayer has refused, or 0.
	interruptedIndex int
	// activeRequestCount requests are being answered.
	activeRequestCount int
	presence           presence
	addressRecord      addressRecord
	// playlistIndex and segmentIndex are the renditions of the latest requests. The higher one is the viewer's demand.
	playlistIndex, segmentIndex int
	// grantedIndex is the highest rendition that the viewer may fetch.
	grantedIndex int
	withheld     withheldDemand
	// refusedSequence is the entry of the latest refused segment, and servedIndex the variant of the latest granted one.
	refusedSequence uint64
	servedIndex     int
	// canSubstitute is set if the viewer's latest playlist may list other renditions.
	canSubstitute bool
	// mayHaveSubstitute is set if a DASH player can hold the initialization section of another rendition. See chooseDASHRendition.
	mayHaveSubstitute bool
	// isPinned is set for a player that tries no other variant after a refusal.
	isPinned bool
	// isRewound is set by followRewind.
	isRewound       bool
	playlistTraffic playlistTraffic
	// isIdle is set while the admission is released for lack of requests.
	isIdle bool
	// segmentBitrate is 0 before the first segment.
	segmentBitrate int64
	// listings has nil for a variant without a live playlist so far.
	listings [media.MaxRenditionCount]*listing
	path     PathEstimator
	// latestPlaylists holds the latest playlist of a rendition, and of a track.
	latestPlaylists [2]playlistVersion
}

type playlistVersion struct {
	track          presentation.Track
	newestSequence uint64
}

func (h *Handler) newSession(ticket *auth.Ticket, newest *media.Entry) *session {
	targetDuration, variantCount := newest.TargetDuration, 0
	for index := range newest.Renditions {
		variantCount += len(newest.Renditions[index].ListAudioGroups())
	}
	variantCount = max(variantCount, minVariantCount)
	metadataCount := metadataRequestCount * variantCount
	return &session{
		options: &h.options, pacer: h.pacer, views: h.store.getViews(ticket.Channel),
		ticket: *ticket, idleTimeout: idleSegmentCount * targetDuration, isIdle: true, creationTime: time.Now(), variantCount: variantCount,
		mediaLimiter: *newMediaLimiter(targetDuration, variantCount), fetchLimiter: *newMediaLimiter(targetDuration, variantCount),
		metadataLimiter: *rate.NewLimiter(rate.Every(targetDuration/time.Duration(metadataCount)), 2*metadataCount),
		trackLimiter:    *rate.NewLimiter(rate.Every(targetDuration/trackRequestCount), 2*trackRequestCount),
	}
}

// followTargetDuration lengthens the session's limits when its channel's segments grow, because the player then reloads less often.
func (s *session) followTargetDuration(targetDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if idleSegmentCount*targetDuration <= s.idleTimeout {
		return
	}
	s.idleTimeout = idleSegmentCount * targetDuration
	s.mediaLimiter.SetBurst(burstSegmentCount * s.variantCount * int(targetDuration.Milliseconds()))
	// closeIfIdle decides both again, by the new timeout.
	s.options.Ledger.SetPaused(s.admission, false)
	s.options.Ledger.SetIdle(s.admission, false)
}

func newMediaLimiter(targetDuration time.Duration, variantCount int) *rate.Limiter {
	return rate.NewLimiter(maxDownloadSpeed*1000, burstSegmentCount*variantCount*int(targetDuration.Milliseconds()))
}

// chargeFetch takes milliseconds from fetchLimiter, unless the segment with digest was the last to be charged.
func (s *session) chargeFetch(ctx context.Context, digest media.Digest, milliseconds int) error {
	if s.chargedDigest.Load() != digest && s.fetchLimiter.WaitN(ctx, milliseconds) != nil {
		return errTooFast
	}
	s.chargedDigest.Store(digest)
	return nil
}

// recordRequest marks s as active, or returns false if it has been evicted.
func (s *session) recordRequest(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reclaimSlot(); s.isIdle || s.admission.GetEviction() != 0 {
		return false
	}
	s.lastRequestTime, s.path.isStalled = now, false
	return true
}

// getMinRTT returns the path's round trip. Before the first measurement, it records that of the connection of request.
func (s *session) getMinRTT(request *http.Request) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.path.minRTT == 0 {
		s.path.minRTT = viewerhttp.GetMinRTT(request)
	}
	return s.path.minRTT
}

// openAdmission enters s in the ledger, or returns false if the edge is full.
func (s *session) openAdmission(now time.Time, newest *media.Entry, isReplay bool) bool {
	request := admission.Request{
		Viewer: admission.NewViewer(&s.ticket, admission.TransportHLS, now),
		Floor:  getWireRate(newest, 0), Demand: float64(s.ticket.Demand), Replay: isReplay,
	}
	// A player keeps its ticket when it moves, so any session may follow a rebalancing move.
	request.EarliestMoveTime = now.Add(admission.RebalanceMoveHold)
	if now.Sub(s.ticket.IssuedAt) < newest.TargetDuration {
		request.SegmentDuration = newest.TargetDuration
	}
	opened := s.options.Ledger.Open(request)
	if opened == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admission, s.lastRequestTime, s.lastPlayTime, s.lastSegmentTime, s.grantedIndex = opened, now, now, now, 0
	s.isRewound = false
	s.options.Ledger.RenewSession(opened, s.renewal)
	if s.isIdle {
		s.isIdle = false
		if s.replayClock.getMaxPlayhead() != 0 {
			s.replayClock.recordLapse()
		}
		s.openPlayback(now)
	}
	return true
}

// renewAdmission applies ticket, which never changes, now and at each later admission of s.
func (s *session) renewAdmission(ticket *auth.Ticket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewal != nil && ticket.GetSessionEndTime().Before(s.renewal.GetSessionEndTime()) {
		return
	}
	if s.renewal = ticket; !s.isIdle {
		s.options.Ledger.RenewSession(s.admission, ticket)
	}
}

func (s *session) recordListing(playlist *hlsformat.MediaPlaylist) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := 0
	if playlist.Track.TrackID != "" {
		index = 1
	} else {
		s.listingTime, s.replayEndSequence = time.Now(), 0
		if playlist.Kind != hlsformat.LivePlaylist && playlist.HasEnded() {
			s.replayEndSequence = playlist.GetLastEntry().Sequence
		}
	}
	s.latestPlaylists[index] = playlistVersion{playlist.Track, playlist.GetLastEntry().Sequence}
}

func (s *session) extendBuffer(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.bufferEndTime = now.Add(max(0, s.bufferEndTime.Sub(now)) + duration)
}

func (s *session) hasListed(track presentation.Track, newestSequence uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.latestPlaylists[:], playlistVersion{track, newestSequence})
}

// recordPlay ends the pause that closeIfIdle may have recorded. The caller holds s.mutex.
func (s *session) recordPlay() {
	now := time.Now()
	if now.Sub(s.lastPlayTime) > s.idleTimeout {
		s.options.Ledger.SetPaused(s.admission, false)
	}
	s.lastPlayTime = now
}

// findMove returns why the viewer should use another edge, if it should.
func (s *session) findMove(now time.Time, isSilenceShared bool) (Move, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIdle {
		return Move{}, false
	}
	if s.options.Ledger.TakeMoveRequest(s.admission) {
		s.moveRequestTime = now
	}
	if s.path.silence.isViewerLost(now, isSilenceShared) || s.admission.GetEviction() != 0 {
		return Move{wire.ReasonFailover, s.segmentBitrate}, true
	}
	return Move{wire.ReasonRebalance, s.segmentBitrate}, now.Sub(s.moveRequestTime) < moveRequestLifetime
}

// isSilent reports whether an acknowledgement or a request of the viewer is overdue. The caller holds s.mutex.
func (s *session) isSilent(now time.Time) bool {
	// A player reloads its playlist once per target duration. If it has stopped but still asks for manifests, its requests are lost.
	// It never reloads a playlist that has ended, and requests nothing while its buffer is full.
	needsNoRequest := s.replayEndSequence != 0 && (s.requestedSequence+1 >= s.replayEndSequence || now.Before(s.bufferEndTime))
	isOverdue := s.activeRequestCount == 0 && !needsNoRequest && now.Sub(s.lastRequestTime) > s.idleTimeout/idleSegmentCount+overdueMargin
	return s.path.isStalled || isOverdue && now.Sub(s.lastSendTime) > overdueMargin
}

// closeIfIdle releases the admission of a session that has neither made a request nor received a response for its timeout.
// One that has made requests in that time, but none for a segment, counts as paused.
// It returns true once the entries that the session has listed are in no live playlist.
func (s *session) closeIfIdle(now time.Time) (isObsolete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isIdle:
	case s.activeRequestCount == 0 && min(now.Sub(s.lastRequestTime), now.Sub(s.lastSendTime)) > s.idleTimeout:
		s.closeAdmission()
	default:
		s.vacateIfDeparted(now)
		s.player.Tick(s.options.Edge.GetTime())
		if now.Sub(s.lastPlayTime) > s.idleTimeout {
			s.options.Ledger.SetPaused(s.admission, true)
		}
		if now.Sub(s.lastSegmentTime) > s.idleTimeout {
			s.options.Ledger.SetIdle(s.admission, true)
		}
	}
	return s.isIdle && now.Sub(s.lastRequestTime) > feed.WindowLength*s.idleTimeout/idleSegmentCount
}

// closeAdmission releases the slot and ends the figures of s. The caller holds s.mutex.
func (s *session) closeAdmission() {
	reason := "timeout"
	if eviction := s.admission.GetEviction(); eviction != 0 {
		reason = eviction.String()
	}
	s.player.Close(s.options.Edge.GetTime(), reason)
	s.options.Ledger.Close(s.admission)
	s.isIdle, s.interruptedIndex, s.segmentBitrate = true, 0, 0
}

func (s *session) getAdmission() *admission.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admission
}

// hasSlot reports whether the ledger still counts s.
func (s *session) hasSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isIdle && !s.presence.isVacant && s.admission.GetEviction() == 0
}
