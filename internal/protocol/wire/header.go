package wire

import (
	"encoding/binary"
	"errors"
)

// Version is the protocol version, carried in the high four bits of every datagram.
const Version = 2

const (
	// MaxDatagramSize is the largest UDP payload. It fits a 1,280-byte IPv6 path.
	MaxDatagramSize = 1200
	// HeaderSize is the length of the prefix that names a session.
	HeaderSize = 9
	// AmplificationLimit bounds the bytes sent to an unproven address per byte received from it.
	AmplificationLimit = 3
)

// Parse errors. They are constants because the receive path must not allocate for bad input.
var (
	ErrMalformed      = errors.New("datagram is truncated or has an invalid field")
	ErrVersion        = errors.New("datagram has an unsupported protocol version")
	ErrAuthentication = errors.New("datagram failed authentication")
)

// Type identifies the message in a datagram.
type Type uint8

// The values are part of the wire format.
const (
	TypeJoin         Type = iota + 1 // viewer to steering
	TypeJoinReply                    // steering to viewer
	TypeAttach                       // viewer to edge
	TypeChallenge                    // edge to viewer
	TypeRefusal                      // edge to viewer
	TypeAnnouncement                 // edge to viewer
	TypeSymbol                       // edge to viewer
	TypeStatus                       // edge to viewer
	TypeFeedback                     // viewer to edge
	// TypeAddressedSymbol is a Header before a whole datagram of TypeSymbol. Steering sends
	// it, and so does an edge to a viewer that shares its address and port with others.
	TypeAddressedSymbol
	TypeTicketUpdate // edge to viewer
	TypeTagPage      // edge to viewer
)

const typeMask = 0x0f

// IsSymbol reports whether Symbol.Parse decodes datagrams of type t.
func (t Type) IsSymbol() bool { return t == TypeSymbol || t == TypeAddressedSymbol }

// SessionID is the random number by which a viewer names one join and the
// edge session that follows it. It is independent of the viewer's address.
type SessionID uint64

// Header is the prefix of every datagram. That of TypeSymbol has only the first byte, and is parsed with Session 0.
type Header struct {
	Type    Type
	Session SessionID
}

// Append appends the encoded header to buffer.
func (h Header) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, Version<<4|byte(h.Type)), uint64(h.Session))
}

// AttachFirstByte starts every Attach, and no other datagram.
const AttachFirstByte = Version<<4 | byte(TypeAttach)

// ParseHeader decodes the first HeaderSize bytes of datagram.
func ParseHeader(datagram []byte) (Header, error) {
	if len(datagram) < HeaderSize {
		return Header{}, ErrMalformed
	}
	if datagram[0]>>4 != Version {
		return Header{}, ErrVersion
	}
	if Type(datagram[0]&typeMask) == TypeSymbol {
		return Header{Type: TypeSymbol}, nil
	}
	return Header{Type: Type(datagram[0] & typeMask), Session: SessionID(binary.BigEndian.Uint64(datagram[1:]))}, nil
}
