package node

import (
	"os"
	"sync/atomic"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/supervision"
)

// maxUnansweredCount heartbeats span three traffic notices. The leases of a paused supervisor have expired long before.
// They are counted instead of the time, so that a pause of the node itself shows no silence.
const maxUnansweredCount = int64(3 * supervision.TrafficInterval / supervision.HeartbeatInterval)

// silentAddressStatus replaces the last status of a supervisor that has stopped answering.
var silentAddressStatus = &loadreport.AddressStatus{Fault: "its `spillway cluster` process does not respond"}

// silenceDetector counts the heartbeats during which the node has waited for a notice.
type silenceDetector struct {
	// expectsNotices is set by the first traffic notice, because a supervisor of the previous release sends only changes.
	expectsNotices  atomic.Bool
	isHandling      atomic.Bool
	unansweredCount atomic.Int64
}

// getAddressStatus returns nil for a node without a service address.
func (l *supervisorLink) getAddressStatus() *loadreport.AddressStatus {
	status := l.addressStatus.Load()
	if status != nil && l.silence.unansweredCount.Load() >= maxUnansweredCount {
		return silentAddressStatus
	}
	return status
}

// countHeartbeat counts nothing while the node handles a notice, which can wait for a busy listener.
func (l *supervisorLink) countHeartbeat() {
	if l.silence.expectsNotices.Load() && !l.silence.isHandling.Load() && l.silence.unansweredCount.Add(1) == maxUnansweredCount {
		l.reportAddressChange()
	}
}

// receiveNotice applies the address status of the next notice, which ends a silence.
func (l *supervisorLink) receiveNotice(notice *supervision.Notice) (socket *os.File, err error) {
	l.silence.isHandling.Store(false)
	if socket, err = l.channel.ReceiveMessage(notice); err != nil {
		return nil, err
	}
	l.silence.isHandling.Store(true)
	if notice.SentLength > 0 {
		l.silence.expectsNotices.Store(true)
	}
	if notice.Addresses != nil {
		l.addressStatus.Store(notice.Addresses)
	}
	if l.silence.unansweredCount.Swap(0) >= maxUnansweredCount || notice.Addresses != nil {
		l.reportAddressChange()
	}
	return socket, nil
}

func (l *supervisorLink) reportAddressChange() {
	if callback := l.addressCallback.Load(); callback != nil {
		(*callback)()
	}
}
