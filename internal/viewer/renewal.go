package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// The delay between the copies of a renewal's messages doubles from minRenewalInterval to maxRenewalInterval.
const minRenewalInterval, maxRenewalInterval = 100 * time.Millisecond, 4 * time.Second

// renewal extends a session to the lifetime of a new token. The viewer asks steering for a ticket with the session's ID and no
// candidates, which needs no free slot. It then repeats that ticket to its edge, which does not acknowledge it.
// A renewal is independent of the phase, so it never delays a failover.
type renewal struct {
	// request is nil once steering has answered.
	request           *auth.Join
	copyCount         int
	dueTime, interval time.Duration
}

// startRenewal does nothing unless the viewer has a session whose ticket is from an older token.
func (v *Viewer) startRenewal(now time.Duration) {
	s := v.session
	if s == nil || !v.token.credential.GetExpiryTime().After(s.ticket.tokenExpiryTime) {
		return
	}
	// A token that fits no request fails the next join with the same error.
	if request, err := auth.NewJoin(v.token.credential, wire.JoinRequest{Session: s.id, Channel: v.config.Channel, Reason: wire.ReasonPrepare}); err == nil {
		s.renewal = &renewal{request: request, dueTime: now, interval: max(minRenewalInterval, v.getJoinHedgeDelay())}
	}
}

func (s *session) getRenewalTime() time.Duration {
	if s.renewal == nil {
		return NoDeadline
	}
	return s.renewal.dueTime
}

func (v *Viewer) runRenewalTimer(now time.Duration) {
	s, r := v.session, v.session.renewal
	if now < s.getRenewalTime() {
		return
	}
	if r.request == nil {
		v.sendFeedback(now, feedbackOptions{renewal: s.ticket.renewal})
	} else {
		memory, regionCount := acquireScratch(), len(v.config.Steering)
		defer memory.release()
		node := v.getSteeringNode((v.homeRegion+r.copyCount)%regionCount, int(uint16(s.id))+r.copyCount/regionCount)
		v.host.SendDatagram(node, r.request.AppendCopy(memory.datagram[:0], wire.NewTimestamp(now), 0))
	}
	r.copyCount, r.dueTime, r.interval = r.copyCount+1, now+r.interval, min(2*r.interval, maxRenewalInterval)
}

func (v *Viewer) handleRenewalReply(now time.Duration, datagram []byte) {
	s := v.session
	if s.renewal == nil || s.renewal.request == nil {
		return
	}
	switch result, err := s.renewal.request.OpenReply(datagram); {
	case err != nil:
	case result.Status == wire.JoinAccepted:
		v.token.setLifetime(now, result.TokenLifetime)
		s.ticket.renewal, s.renewal = result.Ticket, &renewal{dueTime: now, interval: minRenewalInterval}
	case !result.Status.IsRetryable() && result.Status != wire.JoinInvalidToken: // That denial is not authenticated.
		s.renewal = nil
	}
}
