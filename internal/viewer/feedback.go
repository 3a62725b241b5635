package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// closeCopyCount makes it unlikely that an edge keeps sending to a viewer that has left.
const closeCopyCount = 2

type feedbackOptions struct {
	cookie           []byte
	isProbe, isClose bool
}

// getFeedbackTime returns when the active edge is next due a report.
func (c *connection) getFeedbackTime() time.Duration {
	if reportTime, isDue := c.meter.GetReportTime(); isDue {
		return reportTime
	}
	if c.probeCount == 0 && c.hasUnfinishedTransfer() {
		return max(c.lastFeedback, c.lastHeard) + linkmeter.ReportInterval
	}
	return NoDeadline
}

func (v *Viewer) sendFeedback(now time.Duration, options feedbackOptions) {
	active, memory := v.active, acquireScratch()
	defer memory.release()
	feedback := &memory.feedback
	*feedback = wire.Feedback{
		EdgeNoncePrefix: active.edgeNoncePrefix, Cookie: options.cookie, Probe: options.isProbe, Close: options.isClose,
		NextSequence: v.player.nextSequence, Deadline: v.player.getBufferedDuration(now),
		Measurement: active.meter.TakeMeasurement(now),
	}
	for slot := range active.transfers {
		t := &active.transfers[slot]
		missing := memory.missing[slot][:t.assembler.GetLayout().GetBlockCount()]
		for block := range missing {
			missing[block] = uint8(t.assembler.GetMissingCount(block))
		}
		feedback.Transfers[slot] = wire.TransferReport{Transfer: t.id, State: t.state, Missing: missing}
	}
	active.lastFeedback = now
	if options.isProbe {
		active.lastProbe = now
	}
	v.host.SendDatagram(active.edge.Address, active.sealer.Seal(memory.datagram[:0], active.id, feedback))
}

// closeActive ends the active session, if there is one.
func (v *Viewer) closeActive(now time.Duration) {
	if v.active == nil {
		return
	}
	for range closeCopyCount {
		v.sendFeedback(now, feedbackOptions{isClose: true})
	}
	v.releaseConnection(&v.active)
}
