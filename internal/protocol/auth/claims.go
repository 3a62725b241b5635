package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// clockLeeway is the tolerated clock difference between a token's issuer and its verifier.
	clockLeeway = 30 * time.Second
	// defaultSessionGrace is how long a session outlives a token without "session_exp". It outlasts a match,
	// because stock players cannot renew a token, and the token service may be down.
	defaultSessionGrace = 4 * time.Hour
	// MaxSubjectLength bounds the subject in a ticket, in bytes.
	MaxSubjectLength = 96
	// anonymousPrefix begins the subject of a token without a "sub" claim.
	anonymousPrefix = "token:"
	// maxNumericDate is the start of the year 10000, in seconds since 1970.
	maxNumericDate = 253402300800
)

// usualHeader is what most JWT libraries write, and needs no parsing.
var usualHeader = base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"HS256","typ":"JWT"}`))

// Grant is what a valid token says of its holder.
type Grant struct {
	// Subject is the "sub" claim, or its SHA-256 hash in hexadecimal if it has over MaxSubjectLength bytes.
	// A token without the claim is its own subject: anonymousPrefix and a hash of the token.
	Subject string
	// AcceptedUntil is the token's expiry time plus clockLeeway.
	AcceptedUntil time.Time
	// SessionExpiresAt is the "session_exp" claim, or zero.
	SessionExpiresAt time.Time
	Limits
}

// checkClaims validates the header and the payload of an authenticated token.
// It scans with gjson because encoding/json took a third of a
// steering node's CPU time (journal/steering-throughput.md).
func checkClaims(signingInput []byte, audience Audience, channel string, now time.Time) (Grant, error) {
	var buffer [MaxTokenLength]byte
	encodedHeader, encodedPayload, _ := bytes.Cut(signingInput, []byte("."))
	payload, isValid := decodeJSONPart(buffer[:0], encodedPayload)
	if !isValid || !isSupportedHeader(encodedHeader) {
		return Grant{}, ErrInvalidToken
	}
	var audiences, channels, expiry, sessionExpiry, start, subject, maxSessions, clientPrefixes gjson.Result
	gjson.ParseBytes(payload).ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "aud":
			audiences = value
		case "channels":
			channels = value
		case "exp":
			expiry = value
		case "session_exp":
			sessionExpiry = value
		case "sub":
			subject = value
		case "nbf":
			start = value
		case "max_sessions":
			maxSessions = value
		case "client_prefixes":
			clientPrefixes = value
		}
		return true
	})
	// A token for both audiences is invalid: its use in a URL would disclose
	// the signature from which its UDP session keys derive.
	hasOnlyAudience := containsString(audiences, string(AudienceUDP)) == (audience == AudienceUDP) &&
		containsString(audiences, string(AudienceHLS)) == (audience == AudienceHLS) && containsString(audiences, string(audience))
	grant := Grant{Subject: ShortenSubject(subject.String()), AcceptedUntil: convertNumericDate(expiry).Add(clockLeeway)}
	if sessionExpiry.Type == gjson.Number {
		grant.SessionExpiresAt = convertNumericDate(sessionExpiry)
	}
	switch {
	case !hasOnlyAudience, expiry.Type != gjson.Number, !isOptionalNumber(start), !isOptionalNumber(sessionExpiry):
		return Grant{}, ErrInvalidToken
	case now.After(grant.AcceptedUntil), sessionExpiry.Type == gjson.Number && !now.Before(grant.SessionExpiresAt), convertNumericDate(start).Sub(now) > clockLeeway:
		return Grant{}, ErrExpiredToken
	case !containsString(channels, channel) && !containsString(channels, media.TrimMissedSuffix(channel)) && !containsString(channels, AllChannels):
		return Grant{}, ErrChannelDenied
	}
	if grant.Subject == "" {
		grant.Subject = computeAnonymousSubject(signingInput)
	}
	var err error
	if grant.Limits, err = parseLimits(maxSessions, clientPrefixes); err != nil {
		return Grant{}, err
	}
	return grant, nil
}

func computeAnonymousSubject(signingInput []byte) string {
	return anonymousPrefix + strconv.FormatUint(xxhash.Sum64(signingInput), 36)
}

func isOptionalNumber(claim gjson.Result) bool {
	return claim.Type == gjson.Number || claim.Type == gjson.Null
}

// IsAnonymousSubject reports whether subject stands for a token without a "sub" claim.
func IsAnonymousSubject(subject string) bool {
	return subject == "" || strings.HasPrefix(subject, anonymousPrefix)
}

// CanDisplacePlayingSession reports whether a viewer of subject may take the slot of a playing session of holder.
// Two tokens without a "sub" claim may each stand for any number of viewers, so neither has the better claim.
func CanDisplacePlayingSession(subject, holder string) bool {
	return !IsAnonymousSubject(subject) || !IsAnonymousSubject(holder)
}

// ShortenSubject returns the form of a "sub" claim that tickets, session records and revocations have.
func ShortenSubject(subject string) string {
	if len(subject) <= MaxSubjectLength {
		return subject
	}
	digest := sha256.Sum256([]byte(subject))
	return hex.EncodeToString(digest[:])
}

// GetExpiryTime returns the earlier of the claims "exp" and "session_exp", which it does not verify.
func (c *Credential) GetExpiryTime() time.Time {
	payload := c.decodePayload()
	expiry := gjson.GetBytes(payload, "exp")
	if sessionExpiry := gjson.GetBytes(payload, "session_exp"); sessionExpiry.Type == gjson.Number && sessionExpiry.Num < expiry.Num {
		expiry = sessionExpiry
	}
	return convertNumericDate(expiry)
}

// GetLimits returns the token's Limits, which it does not verify.
func (c *Credential) GetLimits() (Limits, error) {
	payload := c.decodePayload()
	return parseLimits(gjson.GetBytes(payload, "max_sessions"), gjson.GetBytes(payload, "client_prefixes"))
}

// GetSubject returns Grant.Subject without verifying the token, or "" if its payload is not JSON.
func (c *Credential) GetSubject() string {
	payload := c.decodePayload()
	if payload == nil {
		return ""
	}
	return cmp.Or(ShortenSubject(gjson.GetBytes(payload, "sub").String()), computeAnonymousSubject(c.signingInput))
}

// decodePayload returns nil for a malformed payload.
func (c *Credential) decodePayload() []byte {
	_, encodedPayload, _ := bytes.Cut(c.signingInput, []byte("."))
	if payload, isValid := decodeJSONPart(nil, encodedPayload); isValid {
		return payload
	}
	return nil
}

// decodeJSONPart decodes a header or a payload into buffer. RFC 7519, section 7.2, forbids
// line breaks, which the decoder skips, and invalid UTF-8, which gjson accepts.
func decodeJSONPart(buffer, encoded []byte) (decoded []byte, isValid bool) {
	decoded, err := base64.RawURLEncoding.AppendDecode(buffer, encoded)
	hasSkippedBytes := base64.RawURLEncoding.EncodedLen(len(decoded)) != len(encoded)
	return decoded, err == nil && !hasSkippedBytes && utf8.Valid(decoded) && gjson.ValidBytes(decoded)
}

// isSupportedHeader requires the algorithm with which the token was verified (RFC 8725,
// section 3.1), and no extension that a verifier must understand (RFC 7515, section 4.1.11).
func isSupportedHeader(encoded []byte) bool {
	if string(encoded) == usualHeader {
		return true
	}
	header, isValid := decodeJSONPart(nil, encoded)
	if !isValid {
		return false
	}
	// Of duplicate names the last counts (RFC 7515, section 4), whereas gjson.Get returns the first.
	var algorithm string
	gjson.ParseBytes(header).ForEach(func(name, value gjson.Result) bool {
		if name.Str == "alg" {
			algorithm = value.Str
		}
		return true
	})
	return algorithm == "HS256" && !gjson.GetBytes(header, "crit").Exists()
}

func convertNumericDate(claim gjson.Result) time.Time {
	return time.Unix(int64(min(max(claim.Num, 0), maxNumericDate)), 0)
}

// containsString reports whether claim is the string expected, or an array that contains it.
func containsString(claim gjson.Result, expected string) bool {
	isFound := false
	if !claim.IsObject() {
		claim.ForEach(func(_, element gjson.Result) bool {
			isFound = element.Type == gjson.String && element.Str == expected
			return !isFound
		})
	}
	return isFound
}
