package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"strings"
	"sync"
	"time"
)

// Audience is the value of a token's "aud" claim.
type Audience string

const (
	// AudienceUDP tokens open UDP sessions. Their signature is never sent.
	AudienceUDP Audience = "spillway-udp"
	// AudienceHLS tokens appear in URLs, so they open no UDP session.
	AudienceHLS Audience = "spillway-hls"
	// AudienceBackend tokens let a broadcaster's backend have HLS viewers placed. They play nothing.
	AudienceBackend Audience = "spillway-backend"
)

const (
	// AllChannels in the "channels" claim grants every channel.
	AllChannels = "*"
	// MinKeyLength is the shortest token or ticket key in bytes; RFC 7518 requires it for HS256.
	MinKeyLength = 32
	// MaxTokenLength lets a join request with the longest channel name, hints
	// and exclusion list fit one datagram.
	MaxTokenLength = 900
)

// Reasons for rejecting a token.
var (
	ErrInvalidToken  = errors.New("token is malformed, signed by an unknown key, or for another audience")
	ErrExpiredToken  = errors.New("token has expired or is not valid yet")
	ErrChannelDenied = errors.New(`token's "channels" claim does not cover the channel`)
)

// Claims is the content of a playback token.
type Claims struct {
	Audience Audience
	// Subject optionally identifies the viewer.
	Subject string
	// Channels lists the channel names that the token grants, or AllChannels.
	Channels  []string
	ExpiresAt time.Time
	// SessionExpiresAt, unless zero, ends the sessions that the token has opened. Otherwise they end 4 hours after ExpiresAt.
	SessionExpiresAt time.Time
	Limits
}

// Credential is a playback token, split into the part that a viewer sends and the part that it keeps.
type Credential struct {
	signingInput []byte
	signature    [sha256.Size]byte
}

// ParseCredential splits token. It ignores surrounding white space and does not verify the token.
func ParseCredential(token string) (*Credential, error) {
	token = strings.TrimSpace(token)
	if err := validateTokenLength(token); err != nil {
		return nil, err
	}
	if index := strings.IndexAny(token, " \t\r\n"); index >= 0 {
		return nil, fmt.Errorf("token must not contain white space, got %q at byte %d", token[index], index)
	}
	if partCount := strings.Count(token, ".") + 1; partCount != 3 {
		return nil, fmt.Errorf("token must be a JWT with 3 dot-separated parts, got %d", partCount)
	}
	separatorIndex := strings.LastIndexByte(token, '.')
	signature, err := base64.RawURLEncoding.DecodeString(token[separatorIndex+1:])
	if err != nil || len(signature) != sha256.Size {
		return nil, fmt.Errorf("token must end with an HS256 signature of %d bytes in base64url", sha256.Size)
	}
	return &Credential{signingInput: []byte(token[:separatorIndex]), signature: [sha256.Size]byte(signature)}, nil
}

// TokenVerifier checks tokens against a list of keys. It is safe for concurrent use.
type TokenVerifier struct {
	// signers holds *[]hash.Hash with one keyed HMAC per key.
	signers sync.Pool
	keys    [][]byte
}

// NewTokenVerifier accepts tokens signed with any of keys, which it tries in order.
func NewTokenVerifier(keys [][]byte) (*TokenVerifier, error) {
	if err := validateKeys("token", keys); err != nil {
		return nil, err
	}
	verifier := &TokenVerifier{keys: keys}
	verifier.signers.New = func() any {
		signers := make([]hash.Hash, len(keys))
		for i, key := range keys {
			signers[i] = hmac.New(sha256.New, key)
		}
		return &signers
	}
	return verifier, nil
}

// VerifyToken checks a complete token.
// The error matches ErrInvalidToken, ErrExpiredToken or ErrChannelDenied.
func (v *TokenVerifier) VerifyToken(token string, audience Audience, channel string, now time.Time) (Grant, error) {
	credential, err := ParseCredential(token)
	if err != nil {
		return Grant{}, ErrInvalidToken
	}
	var signature [sha256.Size]byte
	if !v.findSignature(credential.signingInput, &signature, func() bool {
		return hmac.Equal(signature[:], credential.signature[:])
	}) {
		return Grant{}, ErrInvalidToken
	}
	return checkClaims(credential.signingInput, audience, channel, now)
}

// findSignature writes the HS256 signature of signingInput under each key to
// signature, until isMatch returns true. The token's "alg" header selects nothing.
func (v *TokenVerifier) findSignature(signingInput []byte, signature *[sha256.Size]byte, isMatch func() bool) bool {
	signers, _ := v.signers.Get().(*[]hash.Hash)
	defer v.signers.Put(signers)
	for _, signer := range *signers {
		signer.Reset()
		signer.Write(signingInput)
		signer.Sum(signature[:0])
		if isMatch() {
			return true
		}
	}
	return false
}

func validateTokenLength(token string) error {
	if len(token) > MaxTokenLength {
		return fmt.Errorf("token must have at most %d bytes, got %d", MaxTokenLength, len(token))
	}
	return nil
}

func validateKeys(purpose string, keys [][]byte) error {
	if len(keys) == 0 {
		return fmt.Errorf("%s key list is empty", purpose)
	}
	for i, key := range keys {
		if len(key) < MinKeyLength {
			return fmt.Errorf("%s key %d must have at least %d bytes, got %d", purpose, i+1, MinKeyLength, len(key))
		}
	}
	return nil
}
