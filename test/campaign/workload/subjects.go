package workload

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// subjectTokenLifetime outlasts any run and any step of a clock.
const subjectTokenLifetime = 24 * time.Hour

// NewForSubject returns a copy of w whose tokens have the claim sub and, if maxSessions is positive, max_sessions. It records a failure to mint them.
func (w *Workload) NewForSubject(subject string, maxSessions int) *Workload {
	mintToken := func(audience auth.Audience) string {
		token, err := auth.MintToken(w.tokenKey, auth.Claims{
			Subject: subject, Audience: audience, Channels: []string{auth.AllChannels},
			ExpiresAt: time.Now().Add(subjectTokenLifetime), Limits: auth.Limits{MaxSessions: maxSessions},
		})
		if err != nil {
			w.recorder.AddFailure("mint a token for %s: %v", subject, err)
		}
		return token
	}
	copied := *w
	copied.subject, copied.maxSessions, copied.udpToken, copied.hlsToken = subject, maxSessions, mintToken(auth.AudienceUDP), mintToken(auth.AudienceHLS)
	return &copied
}

// Revoke repeats `spillway revoke` for the subject of w until it succeeds or ctx ends, and records the revocation.
func (w *Workload) Revoke(ctx context.Context) {
	revocation := record.Revocation{Interval: record.Interval{Start: w.recorder.GetTime()}, Subject: w.subject}
	err := Retry(ctx, func() error {
		_, err := w.runSpillway("revoke", w.subject)
		return err
	})
	revocation.End, revocation.IsConfirmed = w.recorder.GetTime(), err == nil
	w.recorder.Update(func(run *record.Record) { run.Revocations = append(run.Revocations, revocation) })
}

// RecordRevocationList records the output of `spillway revoke --list`, unless that fails, as it does without a quorum.
func (w *Workload) RecordRevocationList() {
	list := record.RevocationList{Time: w.recorder.GetTime()}
	output, err := w.runSpillway("revoke", "--list")
	if err != nil {
		return
	}
	for line := range strings.Lines(output) {
		subject, _, _ := strings.Cut(line, "\t")
		list.Subjects = append(list.Subjects, subject)
	}
	w.recorder.Update(func(run *record.Record) { run.RevocationLists = append(run.RevocationLists, list) })
}

// findDenial returns the reason of the denial in err, or "".
func findDenial(err error) string {
	switch response, isResponse := errors.AsType[*statusError](err); {
	case isResponse:
		return response.header.Get("Spillway-Denial")
	case errors.Is(err, client.ErrRevoked):
		return record.DenialRevoked
	case errors.Is(err, client.ErrSessionLimit):
		return record.DenialSessionLimit
	default:
		return ""
	}
}
