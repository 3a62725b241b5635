package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

const (
	// A new token is requested when half of the old one's lifetime remains, or maxTokenLead if that is less.
	maxTokenLead = 5 * time.Minute
	// Unanswered requests are repeated after minTokenRetryDelay, and then after twice as long each time, up to maxTokenRetryDelay.
	minTokenRetryDelay = time.Second
	maxTokenRetryDelay = 30 * time.Second
)

// tokenState schedules the requests for a new token. It follows steering's clock, because the device's may be wrong.
type tokenState struct {
	credential *auth.Credential
	// expiryTime is when the token expires, on the host's clock, or NoDeadline before steering has said.
	expiryTime time.Duration
	// requestTime is when EventTokenNeeded is due, or NoDeadline.
	requestTime, retryDelay time.Duration
	// isDenied says that steering has found the token expired.
	isDenied bool
}

func (t *tokenState) setLifetime(now, lifetime time.Duration) {
	t.expiryTime, t.retryDelay = now+lifetime, minTokenRetryDelay
	t.requestTime = max(t.expiryTime-min(lifetime/2, maxTokenLead), now+minTokenRetryDelay)
}

// SetToken replaces the token for later joins. A viewer whose token was denied tries again at once.
func (v *Viewer) SetToken(now time.Duration, token string) error {
	credential, err := auth.ParseCredential(token)
	if err != nil {
		return err
	}
	extension := credential.GetExpiryTime().Sub(v.token.credential.GetExpiryTime())
	v.token.credential = credential
	if extension <= 0 {
		return nil // The requests continue to back off.
	}
	if v.token.expiryTime != NoDeadline {
		v.token.setLifetime(now, v.token.expiryTime-now+min(extension, auth.MaxTokenLifetime))
	}
	if v.phase == phaseWaiting && v.token.isDenied {
		v.applyTrigger(now, triggerRetry)
	}
	v.token.isDenied = false
	return nil
}

// requestToken handles the denial of an expired token. It reports whether the application can supply another.
func (v *Viewer) requestToken(now time.Duration) bool {
	if !v.token.isDenied {
		v.token.isDenied, v.token.requestTime = true, now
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
