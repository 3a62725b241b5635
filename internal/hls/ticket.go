package hls

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"

	"github.com/bolero-sports/spillway/internal/auth"
)

// A ticket in a URL is followed by a tag under its session secret. UDP viewers'
// tickets travel in the clear, and without the tag an observer could use one here.
const ticketTagSize = 16

// SealTicket gives ticket a new secret and returns its form in a URL path.
func SealTicket(cipher *auth.TicketCipher, ticket *auth.Ticket) string {
	rand.Read(ticket.Secret[:])
	return base64.RawURLEncoding.EncodeToString(append(cipher.Seal(nil, ticket), computeTicketTag(ticket)...))
}

// OpenTicket is the inverse of SealTicket. The error is auth.ErrInvalidTicket.
func OpenTicket(cipher *auth.TicketCipher, text string) (auth.Ticket, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	// The text identifies a session, so each ticket must have only one.
	if err != nil || len(data) < ticketTagSize || base64.RawURLEncoding.EncodeToString(data) != text {
		return auth.Ticket{}, auth.ErrInvalidTicket
	}
	tagOffset := len(data) - ticketTagSize
	ticket, err := cipher.Open(data[:tagOffset])
	if err != nil || !hmac.Equal(data[tagOffset:], computeTicketTag(&ticket)) {
		return auth.Ticket{}, auth.ErrInvalidTicket
	}
	return ticket, nil
}

func computeTicketTag(ticket *auth.Ticket) []byte {
	mac := hmac.New(sha256.New, ticket.Secret[:])
	mac.Write([]byte("spillway hls ticket"))
	return mac.Sum(nil)[:ticketTagSize]
}
