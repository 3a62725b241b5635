package client

import "time"

const (
	// steeringSilenceTimeout ends as the viewer reports that no server answers.
	steeringSilenceTimeout = time.Second
	// While steering answers, silent edges are probably paused or overloaded, and HTTPS would add a handshake to their load.
	// They get edgeSilenceTimeout, or provenEdgeSilenceTimeout once any edge has answered on this network.
	edgeSilenceTimeout, provenEdgeSilenceTimeout = 2 * time.Second, 10 * time.Second
	// On the tunnel, the interval between UDP probes doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval, maxProbeInterval = time.Second, 8 * time.Second
	// If UDP fails within stableDuration of a return to it, the first probe waits minHoldDown, and 4 times longer after each repetition.
	stableDuration, minHoldDown, maxHoldDown = time.Minute, 15 * time.Second, time.Hour
)

// udpEvidence decides whether the network blocks UDP. The zero value has no reason to think so. See journal/http-fallback.md.
type udpEvidence struct {
	// steeringRequestTime and edgeRequestTime are the first unanswered datagram to such a server, or zero.
	steeringRequestTime, edgeRequestTime time.Time
	edgeSendTime                         time.Time
	hasEdgeAnswered                      bool
	// isTunnelPreferred is set once the tunnel has carried media, until UDP does or a probe is answered.
	isTunnelPreferred bool
	// dropsSymbols is set once UDP has carried control messages but no media, until it carries media. A probe cannot disprove that.
	dropsSymbols bool
}

func (e *udpEvidence) recordSend(now time.Time, isEdge bool) {
	if isEdge {
		// The time in which the viewer has asked nothing is no silence.
		if e.edgeRequestTime.IsZero() || now.Sub(e.edgeSendTime) > edgeSilenceTimeout {
			e.edgeRequestTime = now
		}
		e.edgeSendTime = now
	} else if e.steeringRequestTime.IsZero() {
		e.steeringRequestTime = now
	}
}

// recordTimeout follows that report. The viewer's timer starts a little before its request is sent.
func (e *udpEvidence) recordTimeout(now time.Time) {
	if !e.steeringRequestTime.IsZero() && now.Sub(e.steeringRequestTime) >= steeringSilenceTimeout*3/4 {
		e.steeringRequestTime = now.Add(-steeringSilenceTimeout)
	}
}

func (e *udpEvidence) recordAnswer(isEdge bool) {
	e.steeringRequestTime = (time.Time{})
	if isEdge {
		e.edgeRequestTime, e.hasEdgeAnswered = time.Time{}, true
	}
}

// isBlocked reports whether UDP seems not to reach edges, or steering nodes. The latter implies the former.
func (e *udpEvidence) isBlocked(now time.Time, isEdge bool) bool {
	timeout := edgeSilenceTimeout
	if e.hasEdgeAnswered {
		timeout = provenEdgeSilenceTimeout
	}
	return !e.steeringRequestTime.IsZero() && now.Sub(e.steeringRequestTime) >= steeringSilenceTimeout ||
		isEdge && (e.isTunnelPreferred || e.dropsSymbols || !e.edgeRequestTime.IsZero() && e.edgeSendTime.Sub(e.edgeRequestTime) >= timeout)
}

// probeSchedule decides when a stream on the tunnel tests UDP again.
type probeSchedule struct {
	// dueTime is that of the next probe, and returnTime that of the last return to UDP.
	dueTime, returnTime time.Time
	// interval is 0 until the first probe.
	interval, holdDown time.Duration
}

// recordFallback starts the schedule when the stream changes to the tunnel.
func (s *probeSchedule) recordFallback(now time.Time) {
	if !s.returnTime.IsZero() && now.Sub(s.returnTime) < stableDuration {
		s.holdDown = min(max(4*s.holdDown, minHoldDown), maxHoldDown)
	} else {
		s.holdDown = 0
	}
	s.dueTime, s.interval = now.Add(max(s.holdDown, minProbeInterval)), 0
}

// takeProbe reports whether a probe is due, and then schedules the next.
func (s *probeSchedule) takeProbe(now time.Time) bool {
	if now.Before(s.dueTime) {
		return false
	}
	s.interval = min(max(2*s.interval, minProbeInterval), maxProbeInterval)
	s.dueTime = now.Add(s.interval)
	return true
}

func (s *probeSchedule) hasProbed() bool { return s.interval > 0 }
