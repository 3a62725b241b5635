package delivery

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxDenialCount bounds the denials that an Engine can repeat. A viewer asks within a segment duration.
const maxDenialCount = 4096

// sentDenial is the sealed Refusal that has ended a session with a wire.Denial.
type sentDenial struct {
	address  netip.AddrPort
	datagram []byte
}

func (e *Engine) storeDenial(s *session, datagram []byte) {
	if e.denials == nil || len(e.denials) == maxDenialCount {
		e.denials = map[wire.SessionID]sentDenial{}
	}
	e.denials[s.id] = sentDenial{s.address, bytes.Clone(datagram)}
}

// repeatDenial answers the feedback of a viewer that has lost its denial. It would take silence for a failure of the edge, and begin a new session.
func (e *Engine) repeatDenial(now time.Duration, id wire.SessionID, from netip.AddrPort, feedbackLength int) {
	if denial, isDenied := e.denials[id]; isDenied && from == denial.address && feedbackLength >= len(denial.datagram) {
		e.sendUnsolicited(now, from, denial.datagram)
	}
}
