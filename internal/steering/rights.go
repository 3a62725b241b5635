package steering

import (
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
)

// registerRights sets s.revocations and s.subjects, which the caller must run.
func (s *server) registerRights() {
	s.revocations = revocation.NewFollower(s.env, s.relay.ListFollowedURLs)
	s.subjects = subjects.NewCounter(s.env.Name, s.env.HTTPClient)
	s.subjects.Client.FollowNode(s.env)
	s.env.Handle("POST "+sessioncount.Path, s.subjects, pki.RoleEdge, pki.RoleSteering)
}

// checkRights returns why the holder of a valid token or ticket must not play from address, or 0.
func (s *server) checkRights(now time.Time, subject string, limits *auth.Limits, address netip.Addr) wire.Denial {
	switch {
	case s.revocations.IsRevoked(subject, now):
		return wire.DenialRevoked
	case !limits.ClientPrefixes.AllowsAddress(address):
		return wire.DenialAddress
	}
	return 0
}
