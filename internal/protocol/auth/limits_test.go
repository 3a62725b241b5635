package auth

import (
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestClientPrefixesCoverOnlyTheirAddresses(t *testing.T) {
	for claim, addresses := range map[string]map[string]bool{
		`null`:                                {"192.0.2.1": true, "2001:db8::1": true},
		`"192.0.2.77/24"`:                     {"192.0.2.1": true, "::ffff:192.0.2.1%7": true, "192.0.3.1": false, "2001:db8::1": false},
		`["::ffff:192.0.2.1"]`:                {"192.0.2.1": true, "192.0.2.2": false},
		`["192.0.2.0/24", " 2001:DB8::/56 "]`: {"192.0.2.1": true, "2001:db8:0:ff::1%7": true, "2001:db8:0:100::1": false},
	} {
		limits, err := parseLimits(gjson.Result{}, gjson.Parse(claim))
		for address, expected := range addresses {
			if err != nil || limits.ClientPrefixes.AllowsAddress(netip.MustParseAddr(address)) != expected {
				t.Errorf("%s: expected AllowsAddress(%s) = %t; the error is %v", claim, address, expected, err)
			}
		}
	}
}

func TestMalformedLimitsNameTheirClaim(t *testing.T) {
	for _, claim := range []string{`0`, `-1`, `1.5`, `"2"`, `true`, `false`, `[2]`, `10001`} {
		if _, err := parseLimits(gjson.Parse(claim), gjson.Result{}); !errors.Is(err, ErrInvalidToken) || !strings.Contains(err.Error(), "max_sessions") {
			t.Errorf("max_sessions %s: got the error %v", claim, err)
		}
	}
	for _, claim := range []string{`[]`, `""`, `24`, `false`, `[null]`, `"192.0.2.0/33"`, `"::ffff:0:0/95x"`, `{"a":"::1"}`, `["::1","::2","::3","::4","::5"]`} {
		if _, err := parseLimits(gjson.Result{}, gjson.Parse(claim)); !errors.Is(err, ErrInvalidToken) || !strings.Contains(err.Error(), "client_prefixes") {
			t.Errorf("client_prefixes %s: got the error %v", claim, err)
		}
	}
}

func TestLimitsPassFromTokenToTicket(t *testing.T) {
	keys, now := [][]byte{make([]byte, MinKeyLength)}, time.Now()
	limits := Limits{MaxSessionLimit, slices.Repeat(ClientPrefixes{netip.MustParsePrefix("2001:db8::/56")}, MaxClientPrefixCount)}
	token, mintErr := MintToken(keys[0], Claims{Audience: AudienceUDP, Subject: strings.Repeat("s", MaxSubjectLength), Channels: []string{AllChannels}, ExpiresAt: now, Limits: limits})
	verifier, verifierErr := NewTokenVerifier(keys)
	cipher, cipherErr := NewTicketCipher(keys)
	grant, grantErr := verifier.VerifyToken(token, AudienceUDP, "final", now)
	ticket := Ticket{Channel: strings.Repeat("c", 64), Address: netip.IPv6Loopback(), Candidates: make([]wire.EdgeID, wire.MaxCandidateCount), PriorPlayTime: maxPriorPlayTime}
	ticket.SetGrant(grant)
	sealed := cipher.Seal(nil, &ticket)
	opened, err := cipher.Open(sealed)
	if err := errors.Join(mintErr, verifierErr, cipherErr, grantErr, err); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(opened.Limits, limits) || opened.PriorPlayTime != ticket.PriorPlayTime || !opened.GetSessionEndTime().Equal(ticket.GetSessionEndTime()) {
		t.Errorf("expected the limits and the session's end of %+v, got %+v", ticket, opened)
	}
	if len(sealed) > wire.MaxDatagramSize/3 {
		t.Errorf("an Attach has no room for two tickets of %d bytes", len(sealed))
	}
}
