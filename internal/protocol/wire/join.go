package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxCandidateCount is the number of edges that a join reply and its ticket can name.
	MaxCandidateCount = 3
	// MaxExcludedEdgeCount is the number of edges that a join request can exclude.
	MaxExcludedEdgeCount = 8
	// MaxHintLength bounds the network and region hints, in bytes.
	MaxHintLength = 64
	// JoinTagSize is the length of the authentication tag that follows a join request or reply.
	JoinTagSize = 16
	// MinJoinSize is the size to which a join datagram is padded, so that a
	// reply with three candidates stays within AmplificationLimit.
	MinJoinSize = 200
)

// GetFirstPartSymbolLimit returns the most symbols that steering sends of a first part with sourceCount source symbols.
// The repair covers typical loss. More would delay the edge's symbols on a slow link.
func GetFirstPartSymbolLimit(sourceCount int) int { return sourceCount + sourceCount/8 + 1 }

// MinFirstPartRemainder is the number of symbols that a viewer asks its edge to add to an incomplete first part in any case.
const MinFirstPartRemainder = 2

// EdgeID identifies an edge in every region and across restarts.
type EdgeID uint64

// ComputeEdgeID derives the ID of the edge called name.
func ComputeEdgeID(name string) EdgeID { return EdgeID(xxhash.Sum64String(name)) }

// JoinReason says why a viewer asks for a ticket.
type JoinReason uint8

// The values are part of the wire format.
const (
	ReasonJoin      JoinReason = iota // the viewer starts a channel, or another position in it
	ReasonFailover                    // its edge is silent, or has ended the session
	ReasonLeave                       // its edge drains, is cut off or is overloaded, and still serves it
	ReasonRebalance                   // its edge works, but another may serve it better
	ReasonPrepare                     // it needs only an address proof, and is not placed
)

// String returns the reason as a metric label.
func (r JoinReason) String() string {
	return [...]string{"join", "failover", "leave", "rebalance", "prepare", "unknown"}[min(r, ReasonPrepare+1)]
}

// JoinRequest asks a steering node for a ticket. On the wire it is followed by
// a tag, the copy's Timestamp and padding, which package auth adds and checks.
type JoinRequest struct {
	Session SessionID
	// Token is the playback token without its signature.
	Token   []byte
	Channel string
	// NetworkHint names the viewer's client network; empty selects its address prefix.
	NetworkHint string
	// RegionHint names the viewer's home region; empty selects it by address prefix.
	RegionHint string
	// Bitrate is the highest rendition that the viewer will play, in bit/s; 0 means no limit.
	Bitrate int64
	// Excluded lists edges that failed this viewer, most recent last. An edge
	// that only refused the viewer does not belong here.
	Excluded []EdgeID
	Reason   JoinReason
	// CurrentEdge and CurrentBitrate describe the session that a moving viewer has, or had.
	CurrentEdge    EdgeID
	CurrentBitrate int64
	// WaitTime is how long the viewer has been looking for this edge.
	WaitTime time.Duration
	// NeedsFirstPart asks steering to send the first part of a live viewer's first segment.
	NeedsFirstPart bool
	// AcceptsEdgeState says that the viewer can parse JoinReply.IsEdgeDown.
	AcceptsEdgeState bool
	// AddressProof is a ticket that the viewer received earlier, or empty. It lifts AmplificationLimit once.
	// In a move with a session limit, it proves when the viewer has joined.
	AddressProof []byte
	// Tracks is Attach.Tracks, for the first part. A flag says whether it is on the wire.
	Tracks string
}

// Append appends the header and the fields of r to buffer.
func (r *JoinRequest) Append(buffer []byte) []byte {
	buffer = Header{Type: TypeJoin, Session: r.Session}.Append(buffer)
	buffer = AppendPrefixed(buffer, r.Token)
	buffer = AppendPrefixed(buffer, r.Channel)
	buffer = AppendPrefixed(buffer, r.NetworkHint)
	buffer = AppendPrefixed(buffer, r.RegionHint)
	buffer = binary.AppendUvarint(buffer, uint64(r.Bitrate))
	buffer = append(AppendEdgeIDs(buffer, r.Excluded), byte(r.Reason), packFlags(r.NeedsFirstPart, r.Tracks != "", r.AcceptsEdgeState))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.CurrentEdge))
	buffer = binary.AppendUvarint(buffer, uint64(r.CurrentBitrate))
	buffer = AppendPrefixed(AppendDuration(buffer, r.WaitTime), r.AddressProof)
	if r.Tracks != "" {
		buffer = AppendPrefixed(buffer, r.Tracks)
	}
	return buffer
}

// Parse decodes a request into r and returns the bytes after it. r.Token and
// r.AddressProof alias datagram, and the storage of r is reused.
func (r *JoinRequest) Parse(datagram []byte) (trailer []byte, err error) {
	reader, session, err := openJoinMessage(datagram, TypeJoin)
	if err != nil {
		return nil, err
	}
	r.Session = session
	r.Token = reader.ReadPrefixed()
	readString(&reader, &r.Channel)
	readString(&reader, &r.NetworkHint)
	readString(&reader, &r.RegionHint)
	if max(len(r.NetworkHint), len(r.RegionHint)) > MaxHintLength {
		reader.Fail()
	}
	r.Bitrate = int64(reader.ReadUvarint(math.MaxInt64))
	r.Excluded = reader.ReadEdgeIDs(r.Excluded[:0], MaxExcludedEdgeCount)
	r.Reason = JoinReason(reader.ReadUvarint(uint64(ReasonPrepare)))
	var hasTracks bool
	reader.readFlags(&r.NeedsFirstPart, &hasTracks, &r.AcceptsEdgeState)
	r.CurrentEdge, r.CurrentBitrate = EdgeID(reader.ReadUint64()), int64(reader.ReadUvarint(math.MaxInt64))
	r.WaitTime, r.AddressProof = reader.ReadDuration(), reader.ReadPrefixed()
	if hasTracks {
		readString(&reader, &r.Tracks)
	} else {
		r.Tracks = ""
	}
	trailer = reader.ReadRemaining()
	return trailer, reader.Err()
}

// JoinStatus is the outcome of a join request. Each Denial has one too.
type JoinStatus uint8

// The values are part of the wire format.
const (
	JoinAccepted      JoinStatus = iota + 1 // the reply has a ticket and candidates
	JoinNoCapacity                          // every edge is at its cap; retry after RetryAfter
	JoinOverloaded                          // this steering node sheds load; retry after RetryAfter
	JoinInvalidToken                        // malformed, signed by an unknown key or for another audience
	JoinExpiredToken                        // outside the token's validity period
	JoinChannelDenied                       // the token does not cover the channel
)

// IsRetryable reports whether the same token may succeed after JoinReply.RetryAfter.
func (s JoinStatus) IsRetryable() bool { return s == JoinNoCapacity || s == JoinOverloaded }

// String returns the status as a metric label.
func (s JoinStatus) String() string {
	names := [...]string{"unknown", "accepted", "no_capacity", "overloaded", "invalid_token", "expired_token", "channel_denied"}
	if denial := s.GetDenial(); denial != 0 {
		return denial.GetCode()
	}
	if int(s) >= len(names) {
		return names[0]
	}
	return names[s]
}

// Candidate is an edge that a viewer may attach to.
type Candidate struct {
	ID      EdgeID
	Address netip.AddrPort
	// HTTPSHost is the host and port of the edge's HTTPS listener.
	HTTPSHost string
}

// edgeDownFlag is JoinReply.IsEdgeDown in the byte of the status.
const edgeDownFlag = 0x80

// JoinReply answers a JoinRequest. On the wire it is followed by a tag.
type JoinReply struct {
	Session SessionID
	Status  JoinStatus
	// IsEdgeDown says that the request's CurrentEdge has failed steering's probe too.
	IsEdgeDown bool
	// EchoTime is the Timestamp of the copy of the request that this answers.
	EchoTime Timestamp
	// RetryAfter is set for a retryable Status. It already includes jitter.
	RetryAfter time.Duration
	// Ticket is opaque to the viewer.
	Ticket []byte
	// Candidates is in order of preference. It is empty after ReasonPrepare, and after
	// ReasonRebalance if the viewer should stay.
	Candidates []Candidate
	// TokenLifetime is the time for which the token remains valid, by steering's clock.
	TokenLifetime time.Duration
	// FirstPart is an Announcement that is sealed with the session secret, if steering sends symbols of its first part.
	FirstPart []byte
}

// Append appends the header and the fields of r to buffer.
func (r *JoinReply) Append(buffer []byte) []byte {
	buffer = Header{Type: TypeJoinReply, Session: r.Session}.Append(buffer)
	status, retryAfter := byte(r.Status), r.RetryAfter
	if denial := r.Status.GetDenial(); denial != 0 {
		// A viewer before version 0.6.0 would discard a new status and keep asking. It ignores the retry time of a final one.
		status, retryAfter = byte(JoinChannelDenied), time.Duration(denial)*time.Microsecond
	}
	if r.IsEdgeDown {
		status |= edgeDownFlag
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, status), uint16(r.EchoTime))
	if r.Status != JoinAccepted {
		return AppendDuration(buffer, retryAfter)
	}
	buffer = AppendPrefixed(AppendDuration(buffer, r.TokenLifetime), r.FirstPart)
	buffer = append(AppendPrefixed(buffer, r.Ticket), byte(len(r.Candidates)))
	for i := range r.Candidates {
		candidate := &r.Candidates[i]
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(candidate.ID))
		buffer = AppendAddress(buffer, candidate.Address.Addr())
		buffer = binary.BigEndian.AppendUint16(buffer, candidate.Address.Port())
		buffer = AppendPrefixed(buffer, candidate.HTTPSHost)
	}
	return buffer
}

// Parse decodes a reply into r and returns the bytes after it. r.Ticket and r.FirstPart alias datagram.
func (r *JoinReply) Parse(datagram []byte) (trailer []byte, err error) {
	reader, session, err := openJoinMessage(datagram, TypeJoinReply)
	if err != nil {
		return nil, err
	}
	status := reader.ReadUint8()
	*r = JoinReply{Session: session, Status: JoinStatus(status &^ edgeDownFlag), IsEdgeDown: status&edgeDownFlag != 0, EchoTime: Timestamp(reader.ReadUint16())}
	if r.Status == JoinAccepted {
		r.TokenLifetime, r.FirstPart = reader.ReadDuration(), reader.ReadPrefixed()
		r.Ticket = reader.ReadPrefixed()
		r.Candidates = readCandidates(&reader)
	} else {
		r.RetryAfter = reader.ReadDuration()
	}
	if r.Status < JoinAccepted || r.Status > JoinChannelDenied || r.RetryAfter < 0 {
		reader.Fail()
	}
	if denial := convertDenial(r.RetryAfter.Microseconds()); r.Status == JoinChannelDenied && denial != 0 {
		r.Status, r.RetryAfter = denial.GetJoinStatus(), 0
	}
	trailer = reader.ReadRemaining()
	return trailer, reader.Err()
}

func readCandidates(reader *Reader) []Candidate {
	candidates := make([]Candidate, reader.ReadUvarint(MaxCandidateCount))
	for i := range candidates {
		candidates[i].ID = EdgeID(reader.ReadUint64())
		candidates[i].Address = netip.AddrPortFrom(reader.ReadAddress(), reader.ReadUint16())
		candidates[i].HTTPSHost = string(reader.ReadPrefixed())
	}
	return candidates
}

func openJoinMessage(datagram []byte, expected Type) (Reader, SessionID, error) {
	header, err := ParseHeader(datagram)
	if err != nil {
		return Reader{}, 0, err
	}
	if header.Type != expected {
		return Reader{}, 0, ErrMalformed
	}
	return NewReader(datagram[HeaderSize:]), header.Session, nil
}

// readString allocates only if the field differs from *destination.
func readString(reader *Reader, destination *string) {
	if field := reader.ReadPrefixed(); string(field) != *destination {
		*destination = string(field)
	}
}

// AppendEdgeIDs appends the number of ids, then each of them.
func AppendEdgeIDs(buffer []byte, ids []EdgeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(id))
	}
	return buffer
}

// ReadEdgeIDs appends a list written by AppendEdgeIDs to ids, and fails if it has over maxCount.
func (r *Reader) ReadEdgeIDs(ids []EdgeID, maxCount uint64) []EdgeID {
	for range r.ReadUvarint(maxCount) {
		ids = append(ids, EdgeID(r.ReadUint64()))
	}
	return ids
}

// AppendAddress appends the length of address in bytes, then address without its zone.
func AppendAddress(buffer []byte, address netip.Addr) []byte {
	length := address.BitLen() / 8
	octets := address.As16()
	return append(append(buffer, byte(length)), octets[len(octets)-length:]...)
}

// ReadAddress reads a field written by AppendAddress.
func (r *Reader) ReadAddress() netip.Addr {
	field := r.ReadPrefixed()
	address, isValid := netip.AddrFromSlice(field)
	if !isValid && len(field) > 0 {
		r.Fail()
	}
	return address
}
