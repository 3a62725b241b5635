package admission

import "time"

// The cost of serving viewers is modelled as one rate in bit/s, the work: the bit rate that is sent, plus fixed amounts for what
// does not depend on it. Its price in CPU time is measured. See journal/cpu-headroom.md and journal/bug-edge-collapses-at-cpu-limit.md.
const (
	// viewerWork, in bit/s, costs as much CPU as a native viewer's feedback, announcements and partial bursts. Too low
	// a value admits viewers that lower renditions do not make room for; too high a one only admits them later.
	viewerWork = 600e3
	// requestWork and connectionWork, in bits, cost as much CPU as an HTTP request and a TLS connection.
	requestWork, connectionWork = 180e3, 2000e3
	// averagingTime is long beside the bursts of requests and connections that a move or a stall causes.
	averagingTime = 10 * time.Second
)

// HTTPCounts is the HTTP traffic of the viewer port.
type HTTPCounts struct {
	// SessionRequestCount of the RequestCount requests belonged to admitted sessions.
	RequestCount, SessionRequestCount, ConnectionCount int64
	// KeepAliveCount parts of held reloads were sent while a stream was late. Each costs half a request, and none is lasting work.
	KeepAliveCount int64
}

func (c HTTPCounts) addCounts(other HTTPCounts) HTTPCounts {
	return HTTPCounts{c.RequestCount + other.RequestCount, c.SessionRequestCount + other.SessionRequestCount, c.ConnectionCount + other.ConnectionCount, c.KeepAliveCount + other.KeepAliveCount}
}

func (c HTTPCounts) getKeepAliveWork() float64 { return requestWork / 2 * float64(c.KeepAliveCount) }

func (c HTTPCounts) getWork() float64 {
	return requestWork*float64(c.RequestCount) + connectionWork*float64(c.ConnectionCount) + c.getKeepAliveWork()
}

// requestModel holds the moving averages from which the lasting work of HTTP follows.
type requestModel struct {
	hlsViewerCount float64
	// sessionWork is that of the admitted sessions' requests, and otherWork that of manifests, refusals, pulls and connections. Both are in bit/s.
	sessionWork, otherWork float64
}

// addSample ignores a saturated sample, whose requests are those that the CPU allows and not those that the viewers need.
func (m *requestModel) addSample(sample *ProcessorSample) {
	if sample.SaturatedTime > 0 && m.sessionWork > 0 || sample.Interval <= 0 {
		return
	}
	seconds, sessionWork := sample.Interval.Seconds(), requestWork*float64(sample.HTTP.SessionRequestCount)
	gain := min(seconds/averagingTime.Seconds(), 1)
	m.hlsViewerCount += gain * (float64(sample.HLSViewerCount) - m.hlsViewerCount)
	m.sessionWork += gain * (sessionWork/seconds - m.sessionWork)
	m.otherWork += gain * (max(sample.HTTP.getWork()-sample.HTTP.getKeepAliveWork()-sessionWork, 0)/seconds - m.otherWork)
}

// getFixedWork returns the mean work of a viewer that no rendition changes, if hlsFraction of the viewers use HLS.
func (m *requestModel) getFixedWork(hlsFraction float64) float64 {
	hlsWork := viewerWork
	if m.sessionWork > 0 && m.hlsViewerCount > 0 {
		hlsWork = m.sessionWork / m.hlsViewerCount
	}
	return (1-hlsFraction)*viewerWork + hlsFraction*hlsWork
}
