package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// downloadRetryInterval is the time for which a download waits after the edge has had no spare capacity.
const downloadRetryInterval = admission.ObservationInterval / 2

// getDownloadTime returns when the transfer of s.sendSequence may start ahead of its time, or NoDeadline. A viewer that does not read holds up the next ones.
func (s *session) getDownloadTime() time.Duration {
	// A gap completes no transfer, so a download that begins with gaps stays in phaseStarting.
	if !s.isDownload || s.phase == phaseAdmitted || s.phase == phaseStarting && s.hasOpenTransfer() || s.sendSequence >= s.nextSequence+wire.TransferSlotCount {
		return NoDeadline
	}
	return s.downloadTime
}

// admitTransfer reports whether the transfer of s.sendSequence, which is due by getStartTime, starts now. One that is ahead of its time
// takes a segment duration of the viewer's grant from the spare capacity, and so costs nothing of its allowances.
func (e *Engine) admitTransfer(now time.Duration, s *session) bool {
	if !s.isDownload || s.isFetching || s.getRegularStartTime(s.channel.ListRecent()) <= now {
		return true
	}
	if !e.shared.Ledger.ReserveTransfer(admission.TransferDownload, allowanceFactor*max(s.admission.GetGrant(), minControlRate)*s.segmentDuration.Seconds()) {
		s.downloadTime = now + downloadRetryInterval
		return false
	}
	s.allowanceTime, s.startAllowanceTime = s.allowanceTime-s.segmentDuration, s.startAllowanceTime-s.getStartCost()
	return true
}
