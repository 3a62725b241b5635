package hlsformat

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// A ticket in a URL is followed by its Player in one byte, its expiry in seven, in Unix seconds, and a tag under its session secret.
// No viewer knows that secret. A UDP viewer knows the secret of its ticket, which is therefore refused here whatever its tag.
const (
	ticketExpirySize = 8
	ticketTagSize    = 16
	// TicketTrailerSize is the length of both, in bytes.
	TicketTrailerSize = ticketExpirySize + ticketTagSize
)

// SealTicket gives ticket a new secret and returns its form in a URL path. A player never
// asks for new variant URLs, so expiresAt must be the end of its session for it to fail over until then.
func SealTicket(cipher *auth.TicketCipher, ticket *auth.Ticket, expiresAt time.Time) string {
	rand.Read(ticket.Secret[:])
	expiry := binary.BigEndian.AppendUint64(nil, uint64(max(expiresAt.Unix(), 0)))
	expiry[0] = ticket.Player
	return base64.RawURLEncoding.EncodeToString(slices.Concat(cipher.Seal(nil, ticket), expiry, computeTicketTag(ticket, expiry)))
}

// OpenTicket is the inverse of SealTicket. The error is auth.ErrInvalidTicket or auth.ErrExpiredToken.
func OpenTicket(cipher *auth.TicketCipher, text string, now time.Time) (auth.Ticket, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	// The text identifies a session, so each ticket must have only one.
	if err != nil || len(data) < TicketTrailerSize || base64.RawURLEncoding.EncodeToString(data) != text {
		return auth.Ticket{}, auth.ErrInvalidTicket
	}
	sealed, trailer := data[:len(data)-TicketTrailerSize], data[len(data)-TicketTrailerSize:]
	expiry, tag := trailer[:ticketExpirySize], trailer[ticketExpirySize:]
	ticket, err := cipher.Open(sealed)
	if err != nil || ticket.HasSharedSecret || !hmac.Equal(tag, computeTicketTag(&ticket, expiry)) {
		return auth.Ticket{}, auth.ErrInvalidTicket
	}
	ticket.Player, expiry[0] = expiry[0], 0
	expiryTime := int64(binary.BigEndian.Uint64(expiry))
	if !ticket.ExpiresAt.IsZero() {
		expiryTime = min(expiryTime, ticket.GetSessionEndTime().Unix())
	}
	if now.Unix() > expiryTime || ticket.HasSessionEnded(now) {
		return auth.Ticket{}, auth.ErrExpiredToken
	}
	return ticket, nil
}

func computeTicketTag(ticket *auth.Ticket, expiry []byte) []byte {
	mac := hmac.New(sha256.New, ticket.Secret[:])
	mac.Write([]byte("spillway hls ticket"))
	mac.Write(expiry)
	return mac.Sum(nil)[:ticketTagSize]
}
