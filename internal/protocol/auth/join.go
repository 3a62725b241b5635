package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// The viewer and steering both know a token's signature, which never crosses
// the network. It is the shared secret of a one-step key derivation with HMAC-SHA-256
// (NIST SP 800-56C, section 4.1, option 2), which gives three values:
//
//	request tag    = Derive(labelRequest | request)
//	session secret = Derive(labelSecret  | request tag | ticket header)
//	reply tag      = Derive(labelReply   | request tag | reply)
//
// The request has the viewer's random session ID and the ticket header has
// steering's nonce, so a replayed request yields a different secret.
const (
	labelRequest = iota + 1
	labelSecret
	labelReply
)

// derivedValue is a tag or a session secret.
type derivedValue = [wire.JoinTagSize]byte

// derivationSalt keys the HMAC of the key derivation. It is public and constant,
// so one HMAC state serves every token; keying one per token cost steering a sixth of its rate.
const derivationSalt = "spillway join"

// deriver computes the values above. The zero value is ready for use.
type deriver struct {
	mac   hash.Hash
	input []byte
}

// viewerDerivers holds *deriver, so that a Join keeps no hash state.
var viewerDerivers = sync.Pool{New: func() any { return &deriver{} }}

func (d *deriver) deriveValue(signature *[sha256.Size]byte, label byte, prefix, message []byte) derivedValue {
	const firstBlockCounter = 1
	if d.mac == nil {
		d.mac = hmac.New(sha256.New, []byte(derivationSalt))
	}
	d.input = binary.BigEndian.AppendUint32(d.input[:0], firstBlockCounter)
	d.input = append(append(d.input, signature[:]...), label)
	d.input = append(append(d.input, prefix...), message...)
	d.mac.Reset()
	d.mac.Write(d.input)
	return derivedValue(d.mac.Sum(d.input[:0]))
}

func (c *Credential) deriveValue(label byte, prefix, message []byte) derivedValue {
	keys, _ := viewerDerivers.Get().(*deriver)
	defer viewerDerivers.Put(keys)
	return keys.deriveValue(&c.signature, label, prefix, message)
}

// isSentUnverified reports whether steering can send status without knowing
// the token's signature. Such a reply echoes the request tag as its own.
func isSentUnverified(status wire.JoinStatus) bool {
	return status == wire.JoinInvalidToken || status == wire.JoinOverloaded
}

// Join is the viewer's end of one join exchange.
type Join struct {
	// Datagram is the request. It may be sent any number of times, to any steering node.
	Datagram []byte

	credential *Credential
	tag        derivedValue
}

// NewJoin encodes and authenticates request. It fills in request.Token, and
// keeps the last wire.MaxExcludedEdgeCount of request.Excluded.
func NewJoin(credential *Credential, request wire.JoinRequest) (*Join, error) {
	if err := media.ValidateChannelName(request.Channel); err != nil {
		return nil, err
	}
	for _, hint := range []string{request.NetworkHint, request.RegionHint} {
		if len(hint) > wire.MaxHintLength {
			return nil, fmt.Errorf("hint %q must have at most %d bytes, got %d", hint, wire.MaxHintLength, len(hint))
		}
	}
	if request.Bitrate < 0 {
		return nil, fmt.Errorf("bitrate must not be negative, got %d", request.Bitrate)
	}
	request.Token = credential.signingInput
	request.Excluded = request.Excluded[max(0, len(request.Excluded)-wire.MaxExcludedEdgeCount):]

	datagram := request.Append(make([]byte, 0, wire.MinJoinSize))
	tag := credential.deriveValue(labelRequest, nil, datagram)
	datagram = append(datagram, tag[:]...)
	datagram = append(datagram, make([]byte, max(0, wire.MinJoinSize-len(datagram)))...)
	return &Join{Datagram: datagram, credential: credential, tag: tag}, nil
}

// JoinResult is an authenticated reply.
type JoinResult struct {
	wire.JoinReply
	// Secret is the session secret that the ticket carries, if Status is wire.JoinAccepted.
	// Each reply has its own, so a ticket and a secret must come from the same reply.
	Secret [SecretSize]byte
}

// OpenReply authenticates and decodes a reply to j. The result does not alias
// datagram. On an error the viewer ignores the datagram and keeps waiting.
func (j *Join) OpenReply(datagram []byte) (JoinResult, error) {
	var result JoinResult
	tag, err := result.Parse(datagram)
	if err != nil {
		return JoinResult{}, err
	}
	if isSentUnverified(result.Status) && hmac.Equal(tag, j.tag[:]) {
		return result, nil
	}
	expectedTag := j.credential.deriveValue(labelReply, j.tag[:], datagram[:len(datagram)-len(tag)])
	if !hmac.Equal(tag, expectedTag[:]) {
		return JoinResult{}, wire.ErrAuthentication
	}
	if result.Status == wire.JoinAccepted {
		if len(result.Ticket) < ticketHeaderSize {
			return JoinResult{}, wire.ErrMalformed
		}
		result.Ticket = bytes.Clone(result.Ticket)
		result.Secret = j.credential.deriveValue(labelSecret, j.tag[:], result.Ticket[:ticketHeaderSize])
	}
	return result, nil
}

// JoinResponder is steering's end of the join exchange. For each datagram call
// Parse, then Verify, then one Append method. The zero value is ready for use.
type JoinResponder struct {
	// Request is the last request parsed. It aliases its datagram.
	Request wire.JoinRequest

	message      []byte // the bytes that tag covers
	tag          derivedValue
	maxReplySize int
	signature    [sha256.Size]byte
	keys         deriver
	ticket       []byte
}

// Parse decodes a request. A datagram that it rejects gets no reply.
func (r *JoinResponder) Parse(datagram []byte) error {
	trailer, err := r.Request.Parse(datagram)
	if err != nil {
		return err
	}
	if len(datagram) < wire.MinJoinSize || len(trailer) < wire.JoinTagSize {
		return wire.ErrMalformed
	}
	r.message = datagram[:len(datagram)-len(trailer)]
	r.tag = derivedValue(trailer)
	r.maxReplySize = min(wire.AmplificationLimit*len(datagram), wire.MaxDatagramSize)
	return nil
}

// GetTag returns the request's tag, which is equal for repeats of a request and otherwise random.
func (r *JoinResponder) GetTag() [wire.JoinTagSize]byte { return r.tag }

// Verify checks the request's tag and token. It returns wire.JoinAccepted or the reason for a denial.
func (r *JoinResponder) Verify(verifier *TokenVerifier, now time.Time) wire.JoinStatus {
	if !verifier.findSignature(r.Request.Token, &r.signature, r.hasValidTag) {
		return wire.JoinInvalidToken
	}
	_, err := checkClaims(r.Request.Token, AudienceUDP, r.Request.Channel, now)
	switch {
	case errors.Is(err, ErrExpiredToken):
		return wire.JoinExpiredToken
	case errors.Is(err, ErrChannelDenied), err == nil && media.ValidateChannelName(r.Request.Channel) != nil:
		return wire.JoinChannelDenied
	case err != nil:
		return wire.JoinInvalidToken
	}
	return wire.JoinAccepted
}

func (r *JoinResponder) hasValidTag() bool {
	expectedTag := r.keys.deriveValue(&r.signature, labelRequest, nil, r.message)
	return hmac.Equal(r.tag[:], expectedTag[:])
}

// AppendRefusal appends a reply without a ticket. Only wire.JoinOverloaded may be sent before Verify.
func (r *JoinResponder) AppendRefusal(buffer []byte, status wire.JoinStatus, retryAfter time.Duration) []byte {
	start := len(buffer)
	reply := wire.JoinReply{Session: r.Request.Session, Status: status, RetryAfter: retryAfter}
	buffer = reply.Append(buffer)
	if isSentUnverified(status) {
		return append(buffer, r.tag[:]...)
	}
	return r.appendReplyTag(buffer, start)
}

// AppendAcceptance sets ticket.Secret, seals ticket and appends the reply. It
// omits trailing candidates that would break wire.AmplificationLimit; the
// first always fits if its HTTPSHost is a valid DNS name and port.
func (r *JoinResponder) AppendAcceptance(buffer []byte, ticketCipher *TicketCipher, ticket *Ticket, candidates []wire.Candidate) []byte {
	r.ticket = ticketCipher.appendHeader(r.ticket[:0])
	ticket.Secret = r.keys.deriveValue(&r.signature, labelSecret, r.tag[:], r.ticket)
	r.ticket = ticketCipher.appendSealedFields(r.ticket, ticket)

	start := len(buffer)
	reply := wire.JoinReply{Session: r.Request.Session, Status: wire.JoinAccepted, Ticket: r.ticket, Candidates: candidates}
	buffer = reply.Append(buffer)
	for len(buffer)-start+wire.JoinTagSize > r.maxReplySize && len(reply.Candidates) > 1 {
		reply.Candidates = reply.Candidates[:len(reply.Candidates)-1]
		buffer = reply.Append(buffer[:start])
	}
	return r.appendReplyTag(buffer, start)
}

func (r *JoinResponder) appendReplyTag(buffer []byte, start int) []byte {
	tag := r.keys.deriveValue(&r.signature, labelReply, r.tag[:], buffer[start:])
	return append(buffer, tag[:]...)
}
