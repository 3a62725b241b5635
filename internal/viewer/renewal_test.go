package viewer

import (
	"errors"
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
	countRequests := func(clockOffset time.Duration) int {
		s := newSimulation(t, 1)
		s.config.Token, s.config.RefreshesToken = mintToken(s.now+20*second), true
		for _, node := range s.steering {
			node.clockOffset = clockOffset
		}
		s.start()
		s.runFor(20 * second)
		s.expectCounts(map[EventKind]int{EventAttached: 1})
		return len(s.listEvents(EventTokenNeeded))
	}
	if countRequests(0) == 0 {
		t.Fatal("no EventTokenNeeded with a clockOffset of 0")
	}
	testutil.ExpectFailure(t, "steering-clock-delays-token-renewal", `no EventTokenNeeded`, func() error {
		if countRequests(-time.Minute) == 0 {
			return errors.New("no EventTokenNeeded within the token's lifetime of 20 s, with a clockOffset of -1m")
		}
		return nil
	})
}
