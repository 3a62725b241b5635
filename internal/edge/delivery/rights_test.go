package delivery

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func mintLimitedToken(s *simulation, lifetime time.Duration, prefix string) string {
	return testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
		Audience: auth.AudienceUDP, Subject: "account", Channels: []string{testChannelName}, ExpiresAt: s.shared.Epoch.Add(simulationStart + lifetime),
		Limits: auth.Limits{MaxSessions: 1, ClientPrefixes: auth.ClientPrefixes{netip.MustParsePrefix(prefix)}},
	}))
}

func startLimitedSession(t *testing.T) (*simulation, *testViewer) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 4e3)
	s.token = mintLimitedToken(s, time.Hour, "198.18.0.0/15")
	viewer := s.addViewer(0, newFixedLink(20e6, 0))
	s.runUntil(10 * time.Second)
	return s, viewer
}

func expectDenial(t *testing.T, viewer *testViewer, expected wire.Denial) {
	t.Helper()
	viewer.simulation.runUntil(20 * time.Second)
	if failures := viewer.listEvents(playout.EventFailed); len(failures) != 1 || !errors.Is(failures[0].Err, expected) {
		t.Errorf("got the failures %v, expected %s", failures, expected.GetCode())
	}
}

func TestSessionCannotMigrateOutOfItsClientPrefixes(t *testing.T) {
	_, viewer := startLimitedSession(t)
	viewer.rebindAddress(netip.MustParseAddrPort("192.0.2.200:1"))
	expectDenial(t, viewer, wire.DenialAddress)
}

func TestRenewalReplacesTheClientPrefixes(t *testing.T) {
	s, viewer := startLimitedSession(t)
	testutil.RequireSuccess(t, viewer.SetToken(s.now, mintLimitedToken(s, 2*time.Hour, "192.0.0.0/4")))
	s.runUntil(15 * time.Second)
	viewer.rebindAddress(netip.MustParseAddrPort("192.0.2.200:1"))
	requireAtLeast(t, "segments in 10 s", s.measurePlayback(25*time.Second, viewer).segmentCount, 4)
}

func TestViewerThatLosesItsDenialDoesNotJoinAgain(t *testing.T) {
	s, viewer := startLimitedSession(t)
	viewer.filterDownstream = func([]byte) bool { return false }
	s.shared.Ledger.ApplyVerdicts(s.shared.Ledger.AppendSessionRecords(nil, s.now, time.Time{}, false))
	s.engine.EndEvictedSessions(s.now)
	s.runUntil(10*time.Second + 100*time.Millisecond)
	viewer.filterDownstream = nil
	expectDenial(t, viewer, wire.DenialSessionLimit)
}

func TestRevokingARenewalWithoutSubjectEndsItsSession(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 10, 4e3)
	mintToken := func(lifetime time.Duration) string {
		return testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
			Audience: auth.AudienceUDP, Channels: []string{testChannelName}, ExpiresAt: s.shared.Epoch.Add(simulationStart + lifetime),
		}))
	}
	s.token = mintToken(time.Hour)
	viewer, renewal := s.addViewer(0, newFixedLink(20e6, 0)), mintToken(2*time.Hour)
	s.runUntil(5 * time.Second)
	testutil.RequireSuccess(t, viewer.SetToken(s.now, renewal))
	s.runUntil(10 * time.Second)
	revokedSubject := testutil.RequireValue(auth.ParseCredential(renewal)).GetSubject()
	s.shared.Ledger.IsRevoked = func(subject string, _ time.Time) bool { return subject == revokedSubject }
	s.shared.Ledger.EvictExpired(s.shared.Epoch.Add(s.now))
	s.engine.EndEvictedSessions(s.now)
	expectDenial(t, viewer, wire.DenialRevoked)
}
