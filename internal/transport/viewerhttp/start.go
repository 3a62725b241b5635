package viewerhttp

import (
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/tlsbatch"
)

const (
	// The interval between two looks at the socket is a twentieth of the time so far, which bounds the error at 5%.
	startPollDivisor     = 20
	minStartPollInterval = 2 * time.Millisecond
	maxStartTime         = time.Minute
)

// MeasureStart estimates a player's start time, after its first segment has been written in response to request.
// Steering received the join at joinTime. A write returns before its bytes arrive, so report is
// called on another goroutine once they are acknowledged or the connection has closed.
func MeasureStart(request *http.Request, joinTime time.Time, report func(startTime time.Duration)) {
	connection, hasSocket := tlsbatch.GetConnection(request).(*viewerConnection)
	if !hasSocket {
		report(time.Since(joinTime))
		return
	}
	info := connection.getTCPInfo()
	writtenLength := info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes)
	// The join took 2.5 round trips to reach steering, and the last acknowledgement takes half of one to return.
	beginTime := joinTime.Add(-2 * time.Duration(info.Min_rtt) * time.Microsecond)
	go func() {
		for info.Snd_mss != 0 && info.Bytes_acked < writtenLength && time.Since(beginTime) < maxStartTime {
			time.Sleep(max(time.Since(beginTime)/startPollDivisor, minStartPollInterval))
			info = connection.getTCPInfo()
		}
		report(time.Since(beginTime))
	}()
}
