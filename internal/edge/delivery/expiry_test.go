package delivery

import (
	"errors"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// startSession returns a simulation with one playing viewer, whose token has the given lifetimes. A sessionLifetime of 0 omits that claim.
func startSession(t *testing.T, lifetime, sessionLifetime time.Duration) (s *simulation, viewer *testViewer, startTime time.Time) {
	t.Helper()
	s = newSimulation(t, 1e9, 10, 4e3)
	startTime = s.shared.Epoch.Add(simulationStart)
	claims := auth.Claims{Audience: auth.AudienceUDP, Channels: []string{testChannelName}, ExpiresAt: startTime.Add(lifetime)}
	if sessionLifetime > 0 {
		claims.SessionExpiresAt = startTime.Add(sessionLifetime)
	}
	s.token = testutil.RequireValue(auth.MintToken(testKeys[0], claims))
	viewer = s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(5 * time.Second)
	return s, viewer, startTime
}

func TestSessionEndsWithItsToken(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ lifetime, sessionLifetime, expectedEnd time.Duration }{
		"default":                {20 * time.Second, 0, 4*time.Hour + 20*time.Second},
		"session_exp after exp":  {20 * time.Second, time.Minute, time.Minute},
		"session_exp before exp": {time.Hour, 20 * time.Second, 20 * time.Second},
	} {
		s, viewer, startTime := startSession(t, test.lifetime, test.sessionLifetime)
		s.runUntil(min(test.expectedEnd, 2*time.Minute))
		if s.shared.Ledger.EvictExpired(startTime.Add(test.expectedEnd-time.Second)) || !s.shared.Ledger.EvictExpired(startTime.Add(test.expectedEnd)) {
			t.Errorf("%s: the session did not end after exactly %v", name, test.expectedEnd)
		}
		s.runUntil(s.now - simulationStart + 3*time.Second)
		if failures := viewer.listEvents(playout.EventFailed); len(failures) != 1 || !errors.Is(failures[0].Err, auth.ErrExpiredToken) {
			t.Errorf("%s: got failures %v, expected ErrExpiredToken", name, failures)
		}
	}
}

func TestViewerWithARenewedTokenPlaysOn(t *testing.T) {
	t.Parallel()
	s, viewer, startTime := startSession(t, 10*time.Second, 10*time.Second)
	claims := auth.Claims{Audience: auth.AudienceUDP, Channels: []string{testChannelName}, ExpiresAt: startTime.Add(time.Hour)}
	testutil.RequireSuccess(t, viewer.SetToken(s.now, testutil.RequireValue(auth.MintToken(testKeys[0], claims))))
	s.runUntil(10 * time.Second)
	if s.shared.Ledger.EvictExpired(startTime.Add(4*time.Hour + time.Hour - time.Second)) {
		t.Fatal("the session ended before the second token's end")
	}
	// The viewer's token is still valid at this eviction, as on an edge that has missed the renewal.
	if !s.shared.Ledger.EvictExpired(startTime.Add(4*time.Hour + time.Hour)) {
		t.Fatal("the session did not end with the second token")
	}
	result := s.measurePlayback(20*time.Second, viewer)
	requireAtMost(t, "stall ratio", result.stallRatio, 0)
	requireAtLeast(t, "segments in 10 s", result.segmentCount, 5)
}

func TestEvictionDuringAStepLeavesTheEngineIntact(t *testing.T) {
	t.Parallel()
	s, _, _ := startSession(t, time.Hour, 0)
	for _, session := range s.engine.sessions {
		// Another goroutine evicts after serveSession has checked for that.
		s.shared.Ledger.Evict(1, wire.RefusalUnavailable)
		s.engine.chooseRendition(s.now, session, getNewest(session.channel.ListRecent()))
		s.engine.serveSession(s.now, session)
	}
	if load := s.shared.Ledger.GetLoad(); len(s.engine.sessions) != 0 || load.DepartureCount != 1 || load.Granted != 0 {
		t.Errorf("%d sessions and load %+v remain, expected none after one departure", len(s.engine.sessions), load)
	}
}
