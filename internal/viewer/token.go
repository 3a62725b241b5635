package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// TokenTimeout bounds a host's wait for one token from its application.
const TokenTimeout = 30 * time.Second

const (
	// A new token is requested when half of the old one's lifetime remains, or maxTokenLead if that is less.
	maxTokenLead = 5 * time.Minute
	// Unanswered requests are repeated after minTokenRetryDelay, and then after twice as long each time, up to maxTokenRetryDelay.
	minTokenRetryDelay = time.Second
	maxTokenRetryDelay = 30 * time.Second
)

// tokenState schedules the requests for a new token. It follows the later of steering's and the edge's clock, because the device's may be wrong.
type tokenState struct {
	credential *auth.Credential
	// expiryTime is when the token expires, on the host's clock, or NoDeadline before steering has said.
	expiryTime time.Duration
	// requestTime is when EventTokenNeeded is due, or NoDeadline.
	requestTime, retryDelay time.Duration
}

// setLifetime never postpones the request, because a viewer that looks for an edge gets many tickets.
func (t *tokenState) setLifetime(now, lifetime time.Duration) {
	t.expiryTime = now + lifetime
	t.requestTime = min(t.requestTime, max(t.expiryTime-min(lifetime/2, maxTokenLead), now+t.retryDelay))
}

// applyWallTime shortens the lifetime if the token expires sooner by an edge's clock.
func (t *tokenState) applyWallTime(now time.Duration, wallTime time.Time) {
	if lifetime := t.credential.GetExpiryTime().Sub(wallTime); lifetime < t.expiryTime-now {
		t.setLifetime(now, lifetime)
	}
}

// SetToken replaces the token. A request that the old token has failed, or may fail, is repeated at once.
func (v *Viewer) SetToken(now time.Duration, token string) error {
	credential, err := auth.ParseCredential(token)
	if err != nil {
		return err
	}
	previous := v.token
	extension := credential.GetExpiryTime().Sub(previous.credential.GetExpiryTime())
	v.token.credential = credential
	if extension <= 0 {
		return nil // The requests continue to back off.
	}
	v.token = newTokenState(credential)
	if previous.expiryTime != NoDeadline {
		v.token.setLifetime(now, previous.expiryTime-now+min(extension, auth.MaxTokenLifetime))
	}
	v.startRenewal(now)
	if v.phase == phaseJoining {
		v.releaseAttempt()
		v.startJoin(now)
	} else if v.phase == phaseWaiting && now >= previous.expiryTime {
		v.setPhase(now, phaseJoining)
	}
	return nil
}

func newTokenState(credential *auth.Credential) tokenState {
	return tokenState{credential: credential, expiryTime: NoDeadline, requestTime: NoDeadline, retryDelay: minTokenRetryDelay}
}

// requestToken handles the denial of an expired token. It reports whether the application can supply another.
func (v *Viewer) requestToken(now time.Duration) bool {
	if now < v.token.expiryTime {
		v.token.expiryTime, v.token.requestTime = now, now
	} else if !v.isEdgeAnswering() { // Playback waits for the token, so the backoff must not outlast the next join.
		v.token.requestTime = min(v.token.requestTime, now+minTokenRetryDelay)
	}
	return v.config.RefreshesToken
}

func (v *Viewer) getTokenRequestTime() time.Duration {
	if !v.config.RefreshesToken {
		return NoDeadline
	}
	return v.token.requestTime
}

func (v *Viewer) runTokenTimer(now time.Duration) {
	if now < v.getTokenRequestTime() {
		return
	}
	v.token.requestTime, v.token.retryDelay = now+v.token.retryDelay, min(2*v.token.retryDelay, maxTokenRetryDelay)
	v.emitEvent(now, Event{Kind: EventTokenNeeded})
}
