package delivery

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// silenceTimeout ends a session. A confirmed one gets a segment duration more, because it is idle between transfers.
	silenceTimeout = 3 * time.Second
	// burstAnswerTimeout is how long a confirmed session outlives its last burst. A viewer whose report on that
	// burst is lost waits up to 2.75 s before it probes, and a backlogged edge does not remind it in time.
	burstAnswerTimeout = 4 * time.Second
	// allowanceFactor bounds a viewer's long-run traffic relative to its grant, whatever it reports.
	allowanceFactor = 1.15
	// allowanceSegments is how many segment durations of unused allowance a viewer may catch up with.
	allowanceSegments = 3
	// A viewer may start maxStartsPerSegment transfers per segment duration, after a burst of startBurstCount.
	// Each can cost a fetch and adds a sample to its network's prior, even if no symbol is sent.
	maxStartsPerSegment, startBurstCount = 4, 16
	// maxStartCost keeps that rate above the encoder's when its segments are far shorter than the target duration.
	maxStartCost = 500 * time.Millisecond
)

// sessionPhase is how far a session has come. It only advances.
type sessionPhase uint8

const (
	// phaseAdmitted: no transfer has started.
	phaseAdmitted sessionPhase = iota
	// phaseStarting: the first transfer is under way, and the link is known only from earlier sessions.
	phaseStarting
	// phasePlaying: a transfer has completed.
	phasePlaying
)

// session is one viewer at one edge.
type session struct {
	id      wire.SessionID
	address netip.AddrPort
	sealer  wire.Sealer
	decoders

	admission  *admission.Session
	playback   *audience.Session
	ticket     viewerTicket
	controller congestion.Controller
	meter      linkmeter.Meter
	transfers  [wire.TransferSlotCount]transfer

	// nextSequence is the oldest segment that the viewer needs, and deadline when
	// the edge must have sent it. sendSequence is the next one to start.
	nextSequence, sendSequence uint64
	deadline                   time.Duration
	// deniedSequence is the latest segment whose lowest rendition did not fit the edge, or 0.
	deniedSequence uint64
	// start is nil once the first transfer is open.
	start           *startRequest
	segmentDuration time.Duration
	// startOffset delays a transfer after its segment is due, and expectedSendDuration is how long it should take.
	startOffset, expectedSendDuration time.Duration
	// transferStartTime is when the transfer before sendSequence began.
	transferStartTime time.Duration
	maxBitrate        int64

	attachTime, lastReceiveTime, lastBurstTime time.Duration
	// allowanceTime is when the viewer's allowance permits the next burst, and startAllowanceTime the next transfer.
	allowanceTime, startAllowanceTime time.Duration
	// downloadTime is when a download may next ask for spare capacity.
	downloadTime time.Duration
	// lastDeliveryTime is when the viewer last reported the arrival of symbols.
	lastDeliveryTime time.Duration
	// announcementRetryTime is when open transfers are announced again, for lack of feedback.
	announcementRetryTime time.Duration
	// probeAnswerTime is when a probe was last answered.
	probeAnswerTime time.Duration
	// pushTime is when the next of pendingPushCount statuses about an early save is due.
	pushTime         time.Duration
	pendingPushCount uint8
	// fetchStartTime and fetchRetryTime are set while isFetching.
	fetchStartTime, fetchRetryTime time.Duration
	// priority orders sessions that are ready at once; lower is earlier.
	priority time.Duration

	// A session is either in the ready queue, or in a list of the timer wheel, where timerLink points at it.
	readyQueue            *readyQueue
	timerNext             *session
	timerLink             **session
	waitList              *waitList
	readyIndex, waitIndex int32

	// The viewer is known to need no tags of the segments before tagSequence.
	tagSequence uint64
	// nextTagPageTime is from when a wire.TagRequest is answered again.
	nextTagPageTime  time.Duration
	lastTagBatchTime time.Duration

	network       uint32
	viewerCounter uint32
	// sentCount and lostCount cover the symbols since the latest congestion.PathSummary.
	sentCount, lostCount int32
	// spreadPosition, in [0, 1), is the viewer's position in the spread of transfers.
	spreadPosition float32

	// rendition is that of the latest transfer, and linkRendition the highest that the link carried then.
	rendition, linkRendition uint8
	// holdCount is the number of segments for which the rendition may not rise.
	holdCount     uint8
	reminderCount uint8
	// playingRendition is the only rendition of nextSequence that the viewer can use, or gapRendition if it can use any.
	playingRendition int8

	phase          sessionPhase
	hadCorruptPart bool
	// isConfirmed is set by the first feedback.
	isConfirmed                                                                            bool
	isReplay, isDownload, isFetching, isIdle, isMove, playsParts, sharesAddress, needsTags bool
}

// channelState is a Channel and the sessions of one Engine that wait for its next entry.
type channelState struct {
	Channel
	waiting waitList
	// pushedSequence is the newest early segment of which the sessions were told.
	pushedSequence uint64
}

func (s *session) getExpiryTime() time.Duration {
	if s.isConfirmed {
		return max(s.lastReceiveTime+silenceTimeout+s.segmentDuration, s.lastBurstTime+burstAnswerTimeout)
	}
	return s.lastReceiveTime + silenceTimeout
}

// findSendable returns the open transfer with the lowest sequence number that has symbols to send, or nil.
func (s *session) findSendable() *transfer {
	var found *transfer
	for slot := range s.transfers {
		if t := &s.transfers[slot]; t.pendingCount > 0 && (found == nil || t.sequence < found.sequence) {
			found = t
		}
	}
	return found
}

func (s *session) hasOpenTransfer() bool { return s.transfers[0].isOpen || s.transfers[1].isOpen }

// getSendTime returns when the rate and the allowance permit the next burst.
func (s *session) getSendTime() time.Duration {
	return max(s.controller.GetSendTime(), s.allowanceTime)
}

// chargeAllowance accounts for byteCount bytes of a rendition with wireRate.
// Below minControlRate, the repair of one lost symbol would exhaust the allowance for seconds.
func (s *session) chargeAllowance(now time.Duration, byteCount int, wireRate float64) {
	cost := scaleDuration(time.Second, 8*float64(byteCount)/(allowanceFactor*max(wireRate, s.admission.GetGrant(), minControlRate)))
	s.allowanceTime = max(s.allowanceTime, now-allowanceSegments*s.segmentDuration) + cost
}

func (s *session) getStartCost() time.Duration {
	return min(s.segmentDuration/maxStartsPerSegment, maxStartCost)
}

// chargeStart accounts for the first attempt to start the transfer of a sequence number.
func (s *session) chargeStart(now time.Duration) {
	cost := s.getStartCost()
	s.startAllowanceTime = max(s.startAllowanceTime, now-startBurstCount*cost) + cost
}
