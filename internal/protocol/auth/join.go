package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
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

// joinTrailerSize is the length of a request's tag and Timestamp.
const joinTrailerSize = wire.JoinTagSize + 2

// MaxTokenLifetime bounds the lifetime that a reply states, because the wire format has no longer durations than decades.
const MaxTokenLifetime = 365 * 24 * time.Hour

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
	// message is the request and its tag.
	message    []byte
	credential *Credential
	tag        derivedValue
}

// NewJoin encodes and authenticates request. It fills in request.Token, keeps the last
// wire.MaxExcludedEdgeCount of request.Excluded, and asks for no first part if that does not fit the datagram.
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

	message := request.Append(make([]byte, 0, wire.MinJoinSize))
	if len(message)+joinTrailerSize > wire.MaxDatagramSize {
		request.AddressProof, request.Tracks, request.NeedsFirstPart = nil, "", false
		message = request.Append(message[:0])
	}
	tag := credential.deriveValue(labelRequest, nil, message)
	return &Join{message: append(message, tag[:]...), credential: credential, tag: tag}, nil
}

// AppendCopy appends one copy of the request, which it pads to at least size bytes. Any number
// of copies may be sent, to any steering node. The reply to this one echoes sendTime.
func (j *Join) AppendCopy(buffer []byte, sendTime wire.Timestamp, size int) []byte {
	end := len(buffer) + max(size, wire.MinJoinSize)
	buffer = binary.BigEndian.AppendUint16(append(buffer, j.message...), uint16(sendTime))
	return append(buffer, make([]byte, max(0, end-len(buffer)))...)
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
		result.Ticket, result.FirstPart = bytes.Clone(result.Ticket), bytes.Clone(result.FirstPart)
		result.Secret = j.credential.deriveValue(labelSecret, j.tag[:], result.Ticket[:ticketHeaderSize])
	}
	return result, nil
}

// JoinResponder is steering's end of the join exchange. For each datagram call
// Parse, then Verify, then one Append method. The zero value is ready for use.
type JoinResponder struct {
	// Request is the last request parsed. It aliases its datagram.
	Request wire.JoinRequest
	// Grant is set by a Verify that accepts.
	Grant Grant
	// IsEdgeDown is for wire.JoinReply. Parse clears it, and the caller may then set it.
	IsEdgeDown bool

	message           []byte // the bytes that tag covers
	tag               derivedValue
	echoTime          wire.Timestamp
	maxReplySize      int
	signature         [sha256.Size]byte
	keys              deriver
	ticket, firstPart []byte
}

// Parse decodes a request. A datagram that it rejects gets no reply.
func (r *JoinResponder) Parse(datagram []byte) error {
	trailer, err := r.Request.Parse(datagram)
	if err != nil {
		return err
	}
	if len(datagram) < wire.MinJoinSize || len(trailer) < joinTrailerSize {
		return wire.ErrMalformed
	}
	r.message, r.IsEdgeDown = datagram[:len(datagram)-len(trailer)], false
	r.tag, r.echoTime = derivedValue(trailer), wire.Timestamp(binary.BigEndian.Uint16(trailer[wire.JoinTagSize:]))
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
	var err error
	r.Grant, err = checkClaims(r.Request.Token, AudienceUDP, r.Request.Channel, now)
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
	reply := wire.JoinReply{Session: r.Request.Session, Status: status, EchoTime: r.echoTime, RetryAfter: retryAfter}
	buffer = reply.Append(buffer)
	if isSentUnverified(status) {
		return append(buffer, r.tag[:]...)
	}
	return r.appendReplyTag(buffer, start)
}

// AppendAcceptance sets ticket.Secret, seals ticket and appends the reply, with firstPart unless that is nil.
// It omits trailing candidates that would break wire.AmplificationLimit; the
// first always fits if its HTTPSHost is a valid DNS name and port.
func (r *JoinResponder) AppendAcceptance(buffer []byte, ticketCipher *TicketCipher, ticket *Ticket,
	candidates []wire.Candidate, firstPart *wire.Announcement,
) []byte {
	r.ticket = ticketCipher.appendHeader(r.ticket[:0])
	ticket.Secret, ticket.HasSharedSecret = r.keys.deriveValue(&r.signature, labelSecret, r.tag[:], r.ticket), true
	r.ticket = ticketCipher.appendSealedFields(r.ticket, ticket)

	start := len(buffer)
	reply := wire.JoinReply{
		Session: r.Request.Session, Status: wire.JoinAccepted, EchoTime: r.echoTime, IsEdgeDown: r.IsEdgeDown && r.Request.AcceptsEdgeState,
		Ticket: r.ticket, Candidates: candidates, TokenLifetime: ticket.getTokenLifetime(),
	}
	if firstPart != nil {
		sealer := wire.NewSealer(ticket.Secret, DrawNoncePrefix())
		r.firstPart = sealer.Seal(r.firstPart[:0], r.Request.Session, firstPart)
		reply.FirstPart = r.firstPart
	}
	buffer = reply.Append(buffer)
	for len(buffer)-start+wire.JoinTagSize > r.maxReplySize && len(reply.Candidates) > 1 {
		reply.Candidates = reply.Candidates[:len(reply.Candidates)-1]
		buffer = reply.Append(buffer[:start])
	}
	if len(buffer)-start+wire.JoinTagSize > r.maxReplySize {
		reply.FirstPart = nil
		buffer = reply.Append(buffer[:start])
	}
	return r.appendReplyTag(buffer, start)
}

// DrawNoncePrefix returns a random prefix for a new wire.Sealer.
func DrawNoncePrefix() uint64 {
	var prefix [8]byte
	rand.Read(prefix[:])
	return binary.BigEndian.Uint64(prefix[:])
}

func (r *JoinResponder) appendReplyTag(buffer []byte, start int) []byte {
	tag := r.keys.deriveValue(&r.signature, labelReply, r.tag[:], buffer[start:])
	return append(buffer, tag[:]...)
}
