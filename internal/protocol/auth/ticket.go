package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A sealed ticket is: version, nonce, AES-128-GCM ciphertext of the fields, tag.
const (
	ticketVersion    = 2
	ticketKeySize    = 16
	ticketNonceSize  = 12
	ticketHeaderSize = 1 + ticketNonceSize
)

// SecretSize is the length of a session secret in bytes.
const SecretSize = 16

// AddressProofLifetime is how long a ticket can prove its address to steering. It outlasts a halftime break.
const AddressProofLifetime = 20 * time.Minute

// A sealed PriorPlayTime is one byte, in units of priorPlayTimeUnit.
const (
	priorPlayTimeUnit = 200 * time.Millisecond
	maxPriorPlayTime  = math.MaxUint8 * priorPlayTimeUnit
)

// sharedSecretFlag marks HasSharedSecret in the byte of a sealed Reason.
const sharedSecretFlag = 0x80

// ErrInvalidTicket is returned for a ticket that no configured key opens.
var ErrInvalidTicket = errors.New("ticket is malformed or sealed with an unknown key")

// Ticket is what steering tells an edge about one join, by way of the viewer.
type Ticket struct {
	Session wire.SessionID
	// Secret is shared by the viewer and the edge, which derive their session keys from it.
	Secret [SecretSize]byte
	// HasSharedSecret says that the viewer knows Secret, which therefore cannot authenticate anything on behalf of steering.
	HasSharedSecret bool
	Channel         string
	// Address is the viewer's IP address as steering saw it, never IPv4-mapped.
	Address netip.Addr
	// IssuedAt is the steering node's wall clock, to the millisecond.
	IssuedAt time.Time
	// Network identifies the viewer's client network in load reports.
	Network uint32
	// Candidates is the edges that may accept the ticket, in order of preference.
	Candidates []wire.EdgeID
	// Demand is the rate in bit/s that steering charged to the first candidate.
	Demand int64
	// Subject and ExpiresAt come from the token.
	Subject   string
	ExpiresAt time.Time
	// SessionExpiresAt is that of the Grant. It takes no space if it is zero.
	SessionExpiresAt time.Time
	// HomeRegion is the region to which rebalancing returns the viewer; 0 if unknown.
	HomeRegion wire.RegionID
	// Reason is that of the join request.
	Reason wire.JoinReason
	// HandshakeDelay is what loss and queues added to the TCP and TLS handshakes of an HLS join, to the millisecond. It takes no space if it is 0.
	HandshakeDelay time.Duration
	// TokenKeyID is set only in a backend placement, whose viewer joins later without its token. See SetTokenKeyID.
	TokenKeyID TokenKeyID
	// Limits are those of the Grant. They take no space if they are zero.
	Limits
	// PriorPlayTime is how long before IssuedAt a moving viewer with MaxSessions had joined, up to maxPriorPlayTime. It takes no space if it is 0.
	PriorPlayTime time.Duration
	// Player is the hlsformat.Player of an HLS join. It is not sealed: hlsformat.SealTicket authenticates it.
	Player uint8
}

// GetJoinTime returns when the join would have reached steering without HandshakeDelay.
func (t *Ticket) GetJoinTime() time.Time { return t.IssuedAt.Add(-t.HandshakeDelay) }

// ContinueTicket sets PriorPlayTime from the previous ticket of a moving viewer, unless that is of another subject or channel.
func (t *Ticket) ContinueTicket(previous *Ticket) {
	if previous.Subject == t.Subject && previous.Channel == t.Channel {
		t.PriorPlayTime = min(max(t.IssuedAt.Sub(previous.IssuedAt), 0)+previous.PriorPlayTime, maxPriorPlayTime)
	}
}

// SetGrant copies what the viewer's token says.
func (t *Ticket) SetGrant(grant Grant) {
	t.Subject, t.ExpiresAt, t.SessionExpiresAt = grant.Subject, grant.AcceptedUntil, grant.SessionExpiresAt
	t.Limits = grant.Limits
}

// GetSessionEndTime returns when the ticket's session ends, unless the viewer renews it.
func (t *Ticket) GetSessionEndTime() time.Time {
	if t.SessionExpiresAt.IsZero() {
		return t.ExpiresAt.Add(defaultSessionGrace - clockLeeway)
	}
	return t.SessionExpiresAt
}

// HasSessionEnded reports whether the ticket's "session_exp" has passed. A session's default end lies after ExpiresAt.
func (t *Ticket) HasSessionEnded(now time.Time) bool {
	return !t.SessionExpiresAt.IsZero() && !now.Before(t.SessionExpiresAt)
}

// getTokenLifetime returns the time from IssuedAt until the viewer needs a new token.
func (t *Ticket) getTokenLifetime() time.Duration {
	return max(0, min(t.ExpiresAt.Sub(t.IssuedAt), t.GetSessionEndTime().Add(clockLeeway).Sub(t.IssuedAt), MaxTokenLifetime)) - clockLeeway
}

// TicketCipher seals and opens tickets. It is safe for concurrent use.
type TicketCipher struct {
	aeads  []cipher.AEAD
	keyIDs []uint32
	// segmentSecret is the secret from which segment keys derive.
	segmentSecret []byte
	// Nonces count up from a random 96-bit value. Independent random nonces
	// would limit a key to 2^32 tickets, which is 72 minutes at 1 million joins/s.
	noncePrefix  [ticketNonceSize - 8]byte
	nonceCounter atomic.Uint64
}

// NewTicketCipher seals with the first of keys and opens with any of them.
func NewTicketCipher(keys [][]byte) (*TicketCipher, error) {
	if err := validateKeys("ticket", keys); err != nil {
		return nil, err
	}
	ticketCipher := &TicketCipher{}
	for i, key := range keys {
		aead, err := newTicketAEAD(key)
		if err != nil {
			return nil, fmt.Errorf("ticket key %d: %w", i+1, err)
		}
		ticketCipher.aeads = append(ticketCipher.aeads, aead)
		ticketCipher.keyIDs = append(ticketCipher.keyIDs, uint32(computeKeyID(key)))
	}
	var err error
	if ticketCipher.segmentSecret, err = hkdf.Key(sha256.New, keys[0], nil, "spillway segment", sha256.Size); err != nil {
		return nil, err
	}
	var firstNonce [ticketNonceSize]byte
	_, _ = rand.Read(firstNonce[:]) // crypto/rand.Read never fails.
	prefixSize := copy(ticketCipher.noncePrefix[:], firstNonce[:])
	ticketCipher.nonceCounter.Store(binary.BigEndian.Uint64(firstNonce[prefixSize:]))
	return ticketCipher, nil
}

func newTicketAEAD(key []byte) (cipher.AEAD, error) {
	derivedKey, err := hkdf.Key(sha256.New, key, nil, "spillway ticket", ticketKeySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derivedKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// DeriveSegmentKey returns the key of the segment with digest. All servers with the same first
// ticket key derive the same, so a viewer can combine their symbols.
func (c *TicketCipher) DeriveSegmentKey(digest media.Digest) [16]byte {
	mac := hmac.New(sha256.New, c.segmentSecret)
	mac.Write(digest[:])
	return [16]byte(mac.Sum(nil))
}

// Seal appends the sealed form of ticket to buffer.
func (c *TicketCipher) Seal(buffer []byte, ticket *Ticket) []byte {
	return c.appendSealedFields(c.appendHeader(buffer), ticket)
}

// appendHeader appends the version and a nonce that is never used again.
func (c *TicketCipher) appendHeader(buffer []byte) []byte {
	buffer = append(append(buffer, ticketVersion), c.noncePrefix[:]...)
	return binary.BigEndian.AppendUint64(buffer, c.nonceCounter.Add(1))
}

// appendSealedFields completes the ticket whose header ends buffer.
func (c *TicketCipher) appendSealedFields(buffer []byte, ticket *Ticket) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(ticket.Session))
	buffer = append(buffer, ticket.Secret[:]...)
	buffer = wire.AppendPrefixed(buffer, ticket.Channel)
	buffer = wire.AppendAddress(buffer, ticket.Address.Unmap())
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(ticket.IssuedAt.UnixMilli()))
	buffer = binary.BigEndian.AppendUint32(buffer, ticket.Network)
	buffer = wire.AppendEdgeIDs(buffer, ticket.Candidates)
	buffer = binary.AppendUvarint(buffer, uint64(ticket.Demand))
	buffer = binary.AppendUvarint(wire.AppendPrefixed(buffer, ticket.Subject), uint64(max(ticket.ExpiresAt.Unix(), 0)))
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(ticket.HomeRegion)), byte(ticket.Reason))
	if ticket.HasSharedSecret {
		buffer[len(buffer)-1] |= sharedSecretFlag
	}
	// Each optional field needs those before it.
	sessionEndTime, hasLimits := ticket.SessionExpiresAt, ticket.hasLimits()
	if hasLimits {
		sessionEndTime = ticket.GetSessionEndTime()
	}
	if milliseconds := ticket.HandshakeDelay.Milliseconds(); milliseconds > 0 || !sessionEndTime.IsZero() {
		buffer = binary.AppendUvarint(buffer, uint64(min(max(milliseconds, 0), math.MaxUint16)))
	}
	if !sessionEndTime.IsZero() {
		buffer = binary.AppendUvarint(buffer, uint64(min(max(sessionEndTime.Unix(), 0), maxNumericDate)))
		if ticket.TokenKeyID != 0 || hasLimits {
			buffer = binary.BigEndian.AppendUint32(buffer, uint32(ticket.TokenKeyID))
		}
	}
	if hasLimits {
		if buffer = ticket.appendLimits(buffer); ticket.PriorPlayTime > 0 {
			buffer = append(buffer, byte(ticket.PriorPlayTime.Round(priorPlayTimeUnit)/priorPlayTimeUnit))
		}
	}
	header := buffer[start-ticketHeaderSize : start]
	return c.aeads[0].Seal(buffer[:start], header[1:], buffer[start:], header[:1])
}

// Open authenticates and decodes sealed, which it does not modify or retain.
// The caller checks the ticket's age, address and candidates.
func (c *TicketCipher) Open(sealed []byte) (Ticket, error) {
	if len(sealed) < ticketHeaderSize || sealed[0] != ticketVersion {
		return Ticket{}, ErrInvalidTicket
	}
	for _, aead := range c.aeads {
		if fields, err := aead.Open(nil, sealed[1:ticketHeaderSize], sealed[ticketHeaderSize:], sealed[:1]); err == nil {
			return parseTicketFields(fields)
		}
	}
	return Ticket{}, ErrInvalidTicket
}

func parseTicketFields(fields []byte) (Ticket, error) {
	reader := wire.NewReader(fields)
	ticket := Ticket{Session: wire.SessionID(reader.ReadUint64())}
	reader.ReadInto(ticket.Secret[:])
	ticket.Channel = string(reader.ReadPrefixed())
	ticket.Address = reader.ReadAddress()
	ticket.IssuedAt = time.UnixMilli(int64(reader.ReadUint64()))
	ticket.Network = reader.ReadUint32()
	ticket.Candidates = reader.ReadEdgeIDs(make([]wire.EdgeID, 0, wire.MaxCandidateCount), wire.MaxCandidateCount)
	ticket.Demand = int64(reader.ReadUvarint(math.MaxInt64))
	ticket.Subject = string(reader.ReadPrefixed())
	if expiry := reader.ReadUvarint(math.MaxInt64); expiry > 0 {
		ticket.ExpiresAt = time.Unix(int64(expiry), 0)
	}
	ticket.HomeRegion, ticket.Reason = wire.RegionID(reader.ReadUint32()), wire.JoinReason(reader.ReadUint8())
	ticket.HasSharedSecret, ticket.Reason = ticket.Reason&sharedSecretFlag != 0, ticket.Reason&^sharedSecretFlag
	if reader.GetRemainingLength() > 0 {
		ticket.HandshakeDelay = time.Duration(reader.ReadUvarint(math.MaxUint16)) * time.Millisecond
	}
	if reader.GetRemainingLength() > 0 {
		ticket.SessionExpiresAt = time.Unix(int64(reader.ReadUvarint(maxNumericDate)), 0)
	}
	if reader.GetRemainingLength() > 0 {
		ticket.TokenKeyID = TokenKeyID(reader.ReadUint32())
	}
	if reader.GetRemainingLength() > 0 {
		ticket.Limits = readLimits(&reader)
	}
	if reader.GetRemainingLength() > 0 {
		ticket.PriorPlayTime = time.Duration(reader.ReadUint8()) * priorPlayTimeUnit
	}
	if reader.Err() != nil {
		return Ticket{}, ErrInvalidTicket
	}
	return ticket, nil
}
