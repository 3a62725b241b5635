package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

type feedbackOptions struct {
	cookie, renewal  []byte
	isProbe, isClose bool
}

// getFeedbackTime returns when the edge is next due a report.
func (v *Viewer) getFeedbackTime() time.Duration {
	s := v.session
	if reportTime, isDue := s.log.GetReportTime(); isDue {
		return reportTime
	}
	// An overloaded edge gets one report for each of its messages. Its repeated announcements postpone every probe,
	// so without that report it would never learn of a lost symbol.
	if s.unansweredProbeTime == NoDeadline && (!s.isOverloaded || s.lastReceiveTime > s.lastFeedbackTime) && (v.hasUnfinishedTransfer() || v.getTagRequest().Sequence != 0) {
		return max(s.lastFeedbackTime, s.lastReceiveTime) + linkmeter.ReportInterval
	}
	return NoDeadline
}

func (v *Viewer) sendFeedback(now time.Duration, options feedbackOptions) {
	s, memory := v.session, acquireScratch()
	defer memory.release()
	feedback := &memory.feedback
	*feedback = wire.Feedback{
		EdgeNoncePrefix: s.edgeNoncePrefix, Cookie: options.cookie, Probe: options.isProbe, Close: options.isClose, Renewal: options.renewal,
		HasCorruptPart: s.hasCorruptPart, NeedsTags: len(v.playhead.tags.missing) > 0, Position: v.getPosition(now), Arrivals: s.log.TakeArrivals(now),
		Playback: v.recorder.takeReport(min(now, v.playhead.pauseTime), v.playhead.getBufferedDuration(now), v.playhead.getLag(now), options.isClose),
	}
	if options.cookie == nil && options.renewal == nil { // A datagram may not hold both.
		feedback.TagRequest = v.getTagRequest()
	}
	feedback.Arrivals.ReadsMarks = v.config.ReadsMarks
	for slot := range s.transfers {
		state, segment := v.findTransferState(&s.transfers[slot])
		feedback.Transfers[slot] = wire.TransferReport{Transfer: s.transfers[slot].id, State: state}
		if segment != nil && options.renewal == nil { // A datagram may not hold both.
			feedback.Transfers[slot].Missing = segment.AppendMissingCounts(memory.missing[slot][:0])
		}
	}
	limitReports(&feedback.Transfers, int(feedback.NextSequence%wire.TransferSlotCount))
	if !v.hasUnfinishedTransfer() {
		s.log.ForgetTail()
	}
	s.lastFeedbackTime, s.hasCorruptPart = now, false
	if options.isProbe {
		s.lastProbeTime, s.unansweredProbeTime = now, min(s.unansweredProbeTime, now)
	}
	v.host.SendDatagram(s.edge.peer, s.sealer.Seal(memory.datagram[:0], s.id, feedback))
}

// maxReportedBlockCount is the number of blocks for which a Feedback has room. It exceeds those of one transfer.
const maxReportedBlockCount = 306

// limitReports omits the blocks of the later transfer if they do not fit beside those in firstSlot. It is then repaired after that one.
func limitReports(reports *[wire.TransferSlotCount]wire.TransferReport, firstSlot int) {
	if later := &reports[(firstSlot+1)%wire.TransferSlotCount]; len(reports[firstSlot].Missing)+len(later.Missing) > maxReportedBlockCount {
		later.Missing = nil
	}
}
