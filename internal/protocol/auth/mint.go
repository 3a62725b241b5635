// The WebAssembly viewer omits this file, whose library would make it a quarter larger.
//go:build !js

package auth

import (
	"fmt"

	"github.com/golang-jwt/jwt/v5"
)

// jwtClaims is the JSON form of Claims.
type jwtClaims struct {
	jwt.RegisteredClaims
	Channels       []string       `json:"channels"`
	SessionExpiry  int64          `json:"session_exp,omitempty"`
	MaxSessions    int            `json:"max_sessions,omitempty"`
	ClientPrefixes ClientPrefixes `json:"client_prefixes,omitempty"`
}

// MintToken returns a JWT (HS256) for claims, signed with key.
func MintToken(key []byte, claims Claims) (string, error) {
	if err := validateKeys("token", [][]byte{key}); err != nil {
		return "", err
	}
	if len(claims.Channels) == 0 {
		return "", fmt.Errorf("token must grant at least one channel, or %q", AllChannels)
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{
			Audience:  jwt.ClaimStrings{string(claims.Audience)},
			Subject:   claims.Subject,
			ExpiresAt: jwt.NewNumericDate(claims.ExpiresAt),
		},
		Channels: claims.Channels, SessionExpiry: max(claims.SessionExpiresAt.Unix(), 0),
		MaxSessions: claims.MaxSessions, ClientPrefixes: claims.ClientPrefixes,
	}).SignedString(key)
	if err != nil {
		return "", fmt.Errorf("sign token: %w", err)
	}
	return token, validateTokenLength(token)
}
