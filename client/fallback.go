package client

import "time"

const (
	// steeringSilenceTimeout ends as the viewer reports that no server answers.
	steeringSilenceTimeout = time.Second
	// While steering answers, silent edges are probably paused or overloaded, and HTTPS would add a handshake to their load.
	// They get edgeSilenceTimeout, or provenEdgeSilenceTimeout once any edge has answered on this network.
	edgeSilenceTimeout, provenEdgeSilenceTimeout = 2 * time.Second, 10 * time.Second
)

// udpEvidence decides whether the network blocks UDP. The zero value has no reason to think so. See journal/http-fallback.md.
type udpEvidence struct {
	// steeringRequestTime and edgeRequestTime are the first unanswered datagram to such a server, or zero.
	steeringRequestTime, edgeRequestTime time.Time
	edgeSendTime                         time.Time
	// dropsSymbols is set once UDP has failed to carry media, until it does.
	hasEdgeAnswered, dropsSymbols bool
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
		isEdge && (e.dropsSymbols || !e.edgeRequestTime.IsZero() && e.edgeSendTime.Sub(e.edgeRequestTime) >= timeout)
}
