package viewer

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func mintSessionToken(subject string, expiryTime time.Duration) string {
	endTime := testEpoch.Add(expiryTime)
	return testutil.RequireValue(auth.MintToken(testKeys[0], auth.Claims{
		Audience: auth.AudienceUDP, Subject: subject, Channels: []string{"final"}, ExpiresAt: endTime, SessionExpiresAt: endTime,
	}))
}

// runWithRenewals plays for 60 s with tokens of 20 s. All but the first have renewedSubject.
func runWithRenewals(t *testing.T, firstSubject, renewedSubject string) *simulation {
	s := newSimulation(t, 1)
	s.setLink(createLinkClass(20e6, 40*millisecond, 0.05))
	s.config.Token, s.config.RefreshesToken = mintSessionToken(firstSubject, s.now+20*second), true
	s.start()
	for range 6 {
		s.runFor(10 * second)
		s.steering[0].isDead, s.steering[1].isDead = true, true
		testutil.RequireSuccess(t, s.viewer.SetToken(s.now, mintSessionToken(renewedSubject, s.now+20*second)))
	}
	s.runFor(2 * second)
	return s
}

func TestRenewedTokenKeepsTheSessionAndItsFailoverCandidates(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"viewer-1", ""} {
		s := runWithRenewals(t, subject, subject)
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		s.steering[2].isDead, s.steering[3].isDead, s.edges[0].isDead = true, true, true
		s.runFor(8 * second)
		s.expectCounts(map[EventKind]int{EventAttached: 2, EventSkip: 0})
		s.finish()
	}
}

func TestTokenOfAnotherSubjectNeedsANewSession(t *testing.T) {
	t.Parallel()
	runWithRenewals(t, "viewer-1", "viewer-2").expectCounts(map[EventKind]int{EventAttached: 2})
}

func TestExpiredTokenWithARetiredKeyIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.Token, s.config.RefreshesToken = mintToken(s.now+20*second), true
	s.start()
	s.runFor(second)
	for _, node := range s.steering {
		node.refusal = wire.JoinInvalidToken
	}
	s.suspendFor(time.Minute)
	s.runFor(second / 2)
	s.expectCounts(map[EventKind]int{EventFailed: 0, EventTokenNeeded: 1})
}

func TestViewerThatWaitsForATokenRequestsOneAfterEachDenial(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1)
	s.config.Token, s.config.RefreshesToken = mintToken(s.now+20*second), true
	s.start()
	s.runFor(second)
	s.suspendFor(time.Minute)
	for period := range 12 {
		requestCount := len(s.listEvents(EventTokenNeeded))
		if s.runFor(deniedRetryDelay + second); len(s.listEvents(EventTokenNeeded)) == requestCount {
			t.Fatalf("period %d of %s has no request for a token", period, deniedRetryDelay+second)
		}
	}
}

func TestTokenIsRequestedBeforeItsExpiryIfSteeringClockIsBehind(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * second
	for _, clockOffset := range []time.Duration{0, -4 * second, -15 * second, -time.Minute, -time.Hour} {
		s := newSimulation(t, 1)
		expiryTime, requestCount := s.now+lifetime, 0
		s.config.Token, s.config.RefreshesToken = mintToken(expiryTime), true
		for _, node := range s.steering {
			node.clockOffset = clockOffset
		}
		s.start()
		for range 3 * lifetime / second {
			if s.runFor(second); s.now >= expiryTime {
				t.Fatalf("clockOffset %s: token %d has expired without an EventTokenNeeded", clockOffset, requestCount)
			}
			if len(s.listEvents(EventTokenNeeded)) > requestCount {
				expiryTime, requestCount = s.now+lifetime, requestCount+1
				testutil.RequireSuccess(t, s.viewer.SetToken(s.now, mintToken(expiryTime)))
			}
		}
		if s.expectCounts(map[EventKind]int{EventAttached: 1}); requestCount > 6 {
			t.Errorf("clockOffset %s: %d requests in three lifetimes, expected at most 6", clockOffset, requestCount)
		}
	}
}
