package auth_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	currentKey  = bytes.Repeat([]byte{1}, auth.MinKeyLength)
	previousKey = bytes.Repeat([]byte{2}, auth.MinKeyLength)
	unknownKey  = bytes.Repeat([]byte{3}, auth.MinKeyLength)
	testTime    = time.UnixMilli(1_800_000_000_000)

	verifier     = testutil.RequireValue(auth.NewTokenVerifier([][]byte{currentKey, previousKey}))
	ticketCipher = testutil.RequireValue(auth.NewTicketCipher([][]byte{currentKey, previousKey}))
)

func mintToken(key []byte, audience auth.Audience) string {
	return testutil.RequireValue(auth.MintToken(key, auth.Claims{
		Audience: audience, Subject: "viewer-1", Channels: []string{"final"}, ExpiresAt: testTime.Add(time.Hour),
	}))
}

func newJoin(token, channel string) *auth.Join {
	return testutil.RequireValue(auth.NewJoin(testutil.RequireValue(auth.ParseCredential(token)), wire.JoinRequest{Session: 42, Channel: channel}))
}

func newTicket() auth.Ticket {
	return auth.Ticket{
		Session: 42, Channel: "final", Address: netip.MustParseAddr("2001:db8::1"), IssuedAt: testTime,
		Network: 7, Candidates: []wire.EdgeID{1, 2, 3}, Demand: 8_000_000,
	}
}

// answerJoin is a minimal steering node whose edges have host names of hostLength bytes.
func answerJoin(responder *auth.JoinResponder, buffer, datagram []byte, hostLength int) []byte {
	if responder.Parse(datagram) != nil {
		return nil
	}
	if status := responder.Verify(verifier, testTime); status != wire.JoinAccepted {
		return responder.AppendRefusal(buffer, status, 0)
	}
	ticket := newTicket()
	ticket.Channel = responder.Request.Channel
	candidate := wire.Candidate{ID: 1, Address: netip.MustParseAddrPort("[2001:db8::2]:443"), HTTPSHost: strings.Repeat("h", hostLength)}
	return responder.AppendAcceptance(buffer, ticketCipher, &ticket, []wire.Candidate{candidate, candidate, candidate}, nil)
}

// TestTokenChecks uses tokens as a broadcaster's backend would write them, on both paths.
func TestTokenChecks(t *testing.T) {
	hour := time.Hour.Milliseconds() / 1000
	for name, test := range map[string]struct {
		claims   jwt.MapClaims
		header   map[string]any
		key      []byte
		expected error
	}{
		"valid":                 {},
		"previous key":          {key: previousKey},
		"all channels":          {claims: jwt.MapClaims{"channels": "*"}},
		"other claims":          {claims: jwt.MapClaims{"iss": "caf\u00e9 <\"shop\">", "plan": map[string]any{"exp": 1, "tiers": []int{1}}}},
		"fractional expiry":     {claims: jwt.MapClaims{"exp": float64(testTime.Unix()) + 0.5}},
		"within clock leeway":   {claims: jwt.MapClaims{"exp": testTime.Unix() - 10, "nbf": testTime.Unix() + 10}},
		"key ID in the header":  {header: map[string]any{"kid": "2027"}},
		"other algorithm":       {header: map[string]any{"alg": "none"}, expected: auth.ErrInvalidToken},
		"critical extension":    {header: map[string]any{"crit": []string{"device"}, "device": 7}, expected: auth.ErrInvalidToken},
		"unknown key":           {key: unknownKey, expected: auth.ErrInvalidToken},
		"no expiry":             {claims: jwt.MapClaims{"exp": nil}, expected: auth.ErrInvalidToken},
		"other audience":        {claims: jwt.MapClaims{"aud": "shop"}, expected: auth.ErrInvalidToken},
		"both audiences":        {claims: jwt.MapClaims{"aud": []auth.Audience{auth.AudienceUDP, auth.AudienceHLS}}, expected: auth.ErrInvalidToken},
		"expired":               {claims: jwt.MapClaims{"exp": testTime.Unix() - hour}, expected: auth.ErrExpiredToken},
		"expiry as text":        {claims: jwt.MapClaims{"exp": "1900000000"}, expected: auth.ErrInvalidToken},
		"start as text":         {claims: jwt.MapClaims{"nbf": "1900000000"}, expected: auth.ErrInvalidToken},
		"channels in an object": {claims: jwt.MapClaims{"channels": map[string]string{"denied": "final"}}, expected: auth.ErrChannelDenied},
		"not valid yet":         {claims: jwt.MapClaims{"nbf": testTime.Unix() + hour}, expected: auth.ErrExpiredToken},
		"other channel":         {claims: jwt.MapClaims{"channels": []string{"finale"}}, expected: auth.ErrChannelDenied},
		"no channel":            {claims: jwt.MapClaims{"channels": nil}, expected: auth.ErrChannelDenied},
	} {
		t.Run(name, func(t *testing.T) {
			signToken := func(audience auth.Audience) string {
				claims := jwt.MapClaims{"aud": audience, "exp": testTime.Unix() + hour, "channels": []string{"semi", "final"}}
				maps.Copy(claims, test.claims)
				if test.key == nil {
					test.key = currentKey
				}
				token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
				maps.Copy(token.Header, test.header)
				return testutil.RequireValue(token.SignedString(test.key))
			}
			if _, err := verifier.VerifyToken(signToken(auth.AudienceHLS), auth.AudienceHLS, "final", testTime); !errors.Is(err, test.expected) {
				t.Errorf("VerifyToken: got %v, expected %v", err, test.expected)
			}
			expectedStatus := map[error]wire.JoinStatus{
				nil: wire.JoinAccepted, auth.ErrInvalidToken: wire.JoinInvalidToken,
				auth.ErrExpiredToken: wire.JoinExpiredToken, auth.ErrChannelDenied: wire.JoinChannelDenied,
			}[test.expected]
			join := newJoin(signToken(auth.AudienceUDP), "final")
			if result, err := join.OpenReply(answerJoin(&auth.JoinResponder{}, nil, join.AppendCopy(nil, 0, 0), 20)); err != nil || result.Status != expectedStatus {
				t.Errorf("join: got %v and error %v, expected %v", result.Status, err, expectedStatus)
			}
		})
	}
}

func encodePart(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }

func signParts(encodedHeader, encodedPayload string) string {
	signingInput := encodedHeader + "." + encodedPayload
	return signingInput + "." + encodePart(string(testutil.RequireValue(jwt.SigningMethodHS256.Sign(signingInput, currentKey))))
}

// RFC 7519, section 7.2, is stricter here than encoding/base64, gjson and golang-jwt.
func TestTokenWithLineBreakOrInvalidUTF8IsRejected(t *testing.T) {
	const payloadFormat = `{"aud":"spillway-hls","channels":["final"],"exp":4000000000,"sub":"%s"}`
	header, payload := encodePart(`{"alg":"HS256"}`), encodePart(fmt.Sprintf(payloadFormat, "caf\u00e9"))
	valid := signParts(header, payload)
	if _, err := verifier.VerifyToken(valid, auth.AudienceHLS, "final", testTime); err != nil {
		t.Fatalf("valid token: %v", err)
	}
	for name, token := range map[string]string{
		"line break in the header":    signParts(header+"\n", payload),
		"line break in the payload":   signParts(header, payload[:76]+"\r\n"+payload[76:]),
		"line break in the signature": valid[:len(valid)-8] + "\n" + valid[len(valid)-8:],
		"Latin-1 header":              signParts(encodePart("{\"alg\":\"HS256\",\"kid\":\"caf\xe9\"}"), payload),
		"Latin-1 payload":             signParts(header, encodePart(fmt.Sprintf(payloadFormat, "caf\xe9"))),
	} {
		if _, err := verifier.VerifyToken(token, auth.AudienceHLS, "final", testTime); !errors.Is(err, auth.ErrInvalidToken) {
			t.Errorf("%s: got %v, expected %v", name, err, auth.ErrInvalidToken)
		}
	}
}

// An HLS ticket expires at the returned time, so an earlier one would make edges refuse a join that steering accepted.
func TestVerifyTokenReturnsTheLastTimeOfAcceptance(t *testing.T) {
	token := mintToken(currentKey, auth.AudienceHLS)
	endTime := testutil.RequireValue(verifier.VerifyToken(token, auth.AudienceHLS, "final", testTime)).AcceptedUntil
	for offset, expected := range map[time.Duration]error{0: nil, time.Millisecond: auth.ErrExpiredToken} {
		if _, err := verifier.VerifyToken(token, auth.AudienceHLS, "final", endTime.Add(offset)); !errors.Is(err, expected) {
			t.Errorf("%v after the returned time: got %v, expected %v", offset, err, expected)
		}
	}
}

// The scanner must agree with golang-jwt on JSON that no JWT library writes.
func TestUnusualJSONAgreesWithReferenceParser(t *testing.T) {
	const header, payload = `{"alg":"HS256"}`, `{"aud":"spillway-hls","channels":["final"],"exp":4000000000}`
	parser := jwt.NewParser(jwt.WithValidMethods([]string{"HS256"}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return testTime }))
	for _, parts := range [][2]string{
		{header, payload},
		{` { "\u0061lg" : "HS256" }`, strings.Replace(payload, "4000000000", "4e9", 1)},
		{`{"alg":"HS256","alg":"none"}`, payload},
		{`{"alg":"none","alg":"HS256"}`, payload},
		{`{"alg":"HS256"`, payload},
		{header, strings.TrimSuffix(payload, "}")},
		{header, payload + `{"exp":1}`},
		{header, strings.Replace(payload, "}", `,"exp":1}`, 1)},
	} {
		token := signParts(encodePart(parts[0]), encodePart(parts[1]))
		_, expected := parser.Parse(token, func(*jwt.Token) (any, error) { return currentKey, nil })
		if _, err := verifier.VerifyToken(token, auth.AudienceHLS, "final", testTime); (err == nil) != (expected == nil) {
			t.Errorf("%s: got error %v, and golang-jwt %v", parts, err, expected)
		}
	}
}

func TestAudiencesAreSeparate(t *testing.T) {
	if _, err := verifier.VerifyToken(mintToken(currentKey, auth.AudienceUDP), auth.AudienceHLS, "final", testTime); !errors.Is(err, auth.ErrInvalidToken) {
		t.Errorf("UDP token for HLS: got %v", err)
	}
	join := newJoin(mintToken(currentKey, auth.AudienceHLS), "final")
	if result := testutil.RequireValue(join.OpenReply(answerJoin(&auth.JoinResponder{}, nil, join.AppendCopy(nil, 0, 0), 20))); result.Status != wire.JoinInvalidToken {
		t.Errorf("HLS token for UDP: got %v", result.Status)
	}
}

func TestParseCredentialNamesTheProblem(t *testing.T) {
	token := mintToken(currentKey, auth.AudienceUDP)
	if _, err := auth.ParseCredential(" " + token + "\r\n"); err != nil {
		t.Errorf("token with white space: %v", err)
	}
	for input, expected := range map[string]string{
		"": "3 dot-separated parts", token[:len(token)-4]: "HS256 signature", strings.Repeat(token, 9): "at most",
		token[:76] + "\n" + token[76:]: "white space, got '\\n' at byte 76", "Bearer " + token: "white space, got ' ' at byte 6",
	} {
		if _, err := auth.ParseCredential(input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func TestViewerAndEdgeShareAFreshSecret(t *testing.T) {
	token := mintToken(currentKey, auth.AudienceUDP)
	join := newJoin(token, "final")
	if signature := token[strings.LastIndexByte(token, '.')+1:]; bytes.Contains(join.AppendCopy(nil, 0, 0), []byte(signature)) {
		t.Error("request contains the token's signature")
	}
	var responder auth.JoinResponder
	result := testutil.RequireValue(join.OpenReply(answerJoin(&responder, nil, join.AppendCopy(nil, 0, 0), 20)))
	expected := newTicket()
	expected.HasSharedSecret = true
	expected.Secret = result.Secret
	if ticket := testutil.RequireValue(ticketCipher.Open(result.Ticket)); !reflect.DeepEqual(ticket, expected) {
		t.Errorf("got ticket %+v, expected %+v", ticket, expected)
	}
	if repeat := testutil.RequireValue(join.OpenReply(answerJoin(&responder, nil, join.AppendCopy(nil, 0, 0), 20))); repeat.Secret == result.Secret {
		t.Error("a replayed request got the same secret")
	}
}

func TestEveryChangedByteIsRejected(t *testing.T) {
	join := newJoin(mintToken(currentKey, auth.AudienceUDP), "final")
	var responder auth.JoinResponder
	reply := answerJoin(&responder, nil, join.AppendCopy(nil, 0, 0), 20)
	sealedTicket := testutil.RequireValue(join.OpenReply(reply)).Ticket
	padding := testutil.RequireValue((&wire.JoinRequest{}).Parse(join.AppendCopy(nil, 0, 0)))[wire.JoinTagSize:]
	for name, test := range map[string]struct {
		message    []byte
		length     int
		isAccepted func([]byte) bool
	}{
		"request": {join.AppendCopy(nil, 0, 0), len(join.AppendCopy(nil, 0, 0)) - len(padding), func(changed []byte) bool {
			return responder.Parse(changed) == nil && responder.Verify(verifier, testTime) == wire.JoinAccepted
		}},
		"reply":  {reply, len(reply), func(changed []byte) bool { _, err := join.OpenReply(changed); return err == nil }},
		"ticket": {sealedTicket, len(sealedTicket), func(changed []byte) bool { _, err := ticketCipher.Open(changed); return err == nil }},
	} {
		for index := range test.length {
			changed := bytes.Clone(test.message)
			if changed[index] ^= 1; test.isAccepted(changed) {
				t.Errorf("%s with byte %d changed is accepted", name, index)
			}
		}
	}
}

func TestTicketKeyRotation(t *testing.T) {
	ticket := newTicket()
	for key, expected := range map[string]error{string(previousKey): nil, string(unknownKey): auth.ErrInvalidTicket} {
		sealed := testutil.RequireValue(auth.NewTicketCipher([][]byte{[]byte(key)})).Seal(nil, &ticket)
		if _, err := ticketCipher.Open(sealed); !errors.Is(err, expected) {
			t.Errorf("got %v, expected %v", err, expected)
		}
	}
}

func TestSizesStayWithinLimits(t *testing.T) {
	longName := strings.Repeat("c", wire.MaxHintLength)
	token := testutil.RequireValue(auth.MintToken(currentKey, auth.Claims{Audience: auth.AudienceUDP, Channels: []string{auth.AllChannels}, ExpiresAt: testTime}))
	for _, channel := range []string{"c", longName} {
		join := newJoin(token, channel)
		reply := answerJoin(&auth.JoinResponder{}, nil, join.AppendCopy(nil, 0, 0), 259)
		if result := testutil.RequireValue(join.OpenReply(reply)); len(reply) > wire.AmplificationLimit*len(join.AppendCopy(nil, 0, 0)) || len(result.Candidates) == 0 {
			t.Errorf("a request of %d bytes got %d bytes and %d candidates", len(join.AppendCopy(nil, 0, 0)), len(reply), len(result.Candidates))
		}
	}
	longToken := strings.Repeat("t", auth.MaxTokenLength-len(token)) + token
	join := testutil.RequireValue(auth.NewJoin(testutil.RequireValue(auth.ParseCredential(longToken)), wire.JoinRequest{
		Channel: longName + ".missed", NetworkHint: longName, RegionHint: longName, Bitrate: 1 << 62, Excluded: make([]wire.EdgeID, 20),
	}))
	if len(join.AppendCopy(nil, 0, 0)) > wire.MaxDatagramSize {
		t.Errorf("largest request has %d bytes, expected at most %d", len(join.AppendCopy(nil, 0, 0)), wire.MaxDatagramSize)
	}
}

func FuzzJoinExchange(f *testing.F) {
	join := newJoin(mintToken(currentKey, auth.AudienceUDP), "final")
	reply := answerJoin(&auth.JoinResponder{}, nil, join.AppendCopy(nil, 0, 0), 20)
	f.Add(join.AppendCopy(nil, 0, 0))
	f.Add(reply)
	f.Add(testutil.RequireValue(join.OpenReply(reply)).Ticket)
	f.Add([]byte(mintToken(currentKey, auth.AudienceHLS)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if reply := answerJoin(&auth.JoinResponder{}, nil, data, 259); len(reply) > wire.AmplificationLimit*len(data) {
			t.Errorf("a request of %d bytes got %d bytes", len(data), len(reply))
		}
		if result, err := join.OpenReply(data); err == nil && result.Session != 42 && result.Status == wire.JoinAccepted {
			t.Errorf("accepted a reply for session %d", result.Session)
		}
		if ticket, err := ticketCipher.Open(data); err == nil && ticket.Session != 42 {
			t.Errorf("opened a ticket for session %d", ticket.Session)
		}
		if _, err := verifier.VerifyToken(string(data), auth.AudienceHLS, "other", testTime); err == nil {
			t.Error("accepted a token for a channel that none grants")
		}
	})
}

func BenchmarkAnswerJoin(b *testing.B) {
	join := newJoin(mintToken(currentKey, auth.AudienceUDP), "final")
	var responder auth.JoinResponder
	var reply []byte
	b.ReportAllocs()
	for b.Loop() {
		reply = answerJoin(&responder, reply[:0], join.AppendCopy(nil, 0, 0), 1)
	}
}

func BenchmarkOpenTicket(b *testing.B) {
	ticket := newTicket()
	sealed := ticketCipher.Seal(nil, &ticket)
	b.ReportAllocs()
	for b.Loop() {
		testutil.RequireValue(ticketCipher.Open(sealed))
	}
}

func TestTicketCarriesTheHandshakeDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{0: 0, 1300 * time.Millisecond: 1300 * time.Millisecond, time.Hour: 65535 * time.Millisecond} {
		ticket := newTicket()
		ticket.HandshakeDelay = delay
		opened := testutil.RequireValue(ticketCipher.Open(ticketCipher.Seal(nil, &ticket)))
		if actual := opened.IssuedAt.Sub(opened.GetJoinTime()); actual != expected {
			t.Errorf("HandshakeDelay %v became %v, expected %v", delay, actual, expected)
		}
	}
}
