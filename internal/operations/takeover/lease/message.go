package lease

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// Kind is the type of a Message. The values are part of the wire format.
type Kind uint8

const (
	// KindProbe asks whether KindAcquire would be granted. It gets no promise, so a machine that only sends blocks nobody.
	KindProbe Kind = 1 + iota
	// KindAcquire asks for a promise before the sender holds the address, and KindRenew while it does.
	KindAcquire
	// KindRenew also publishes the holder's Claim.
	KindRenew
	// KindRelease ends the promises for the sender's earlier rounds.
	KindRelease
	// KindSurvey asks for the recipient's DurableState. A node without one need not answer.
	KindSurvey
	// KindReply answers each other kind but KindRelease.
	KindReply
)

// Header begins every Message.
type Header struct {
	Kind Kind
	// Address is the service address, IPv6 or IPv4-mapped. The caller sets it, and selects the Participant by it.
	Address [16]byte
	Sender  ID
	// Incarnation and Round are the claimant's, in a reply too. Round is the time of sending on the claimant's clock.
	Incarnation uint64
	Round       time.Duration
}

// Claim is the state that an address's next holder inherits.
type Claim struct {
	DurableState
	// IsOwner and RequestsReturn describe the sender. An owner requests a return once it could hold the address.
	IsOwner, RequestsReturn bool
	// Candidates is indexed like Membership.Current. It has the holder and each member that could take the address, and otherwise zero.
	Candidates [1 + MaxSuccessorCount]Server
	Assignment Assignment
}

// Health describes a participant's own node.
type Health struct {
	// IsRunning is the condition for keeping an address, and IsReady for taking one.
	IsRunning, IsReady bool
	// Headroom is the number of further viewers that the node can admit.
	Headroom uint32
	// HardwareAddress receives the packets that a holder forwards. It is zero if the machines share no link.
	HardwareAddress [6]byte
	// HasViewers is set while viewers use the address on this machine. A server keeps its buckets after a return for that long.
	HasViewers bool
	// IsDraining is set while the node competes for the headroom of its successors. It and the next field end a reply, and earlier versions omit them.
	IsDraining bool
	// LeavingCount is the part of that headroom which the node needs. It is math.MaxUint32 if the reply omits it.
	LeavingCount uint32
}

// omittedHealth replaces the end of a reply without IsDraining and LeavingCount.
var omittedHealth = [...]byte{0, 0xff, 0xff, 0xff, 0xff}

// Reply is a voter's answer.
type Reply struct {
	DurableState
	// IsSaved is set if DurableState is on the voter's disk.
	IsGranted, IsSaved bool
	// Holder is the latest that the voter has heard. A former owner need not be a member.
	Holder ID
	Health Health
}

// Message has a Reply if its kind is KindReply, no body if it is KindSurvey, and otherwise a Claim.
type Message struct {
	Header
	Claim Claim
	Reply Reply
}

// Envelope is a message to send. Messages may be lost, delayed, duplicated and reordered.
type Envelope struct {
	Recipients []ID
	Message    Message
}

func (m *Message) getBody() any {
	switch m.Kind {
	case KindReply:
		return &m.Reply
	case KindSurvey:
		return &struct{}{}
	default:
		return &m.Claim
	}
}

// AppendTo appends the wire format of m to data.
func (m *Message) AppendTo(data []byte) []byte {
	// The types have fixed sizes, so neither call can fail.
	data, _ = binary.Append(data, binary.BigEndian, &m.Header)
	data, _ = binary.Append(data, binary.BigEndian, m.getBody())
	return data
}

// ParseMessage ignores trailing bytes, in which a later version may add fields.
func ParseMessage(data []byte) (*Message, error) {
	m := &Message{}
	length, err := binary.Decode(data, binary.BigEndian, &m.Header)
	if err == nil {
		body := data[length:]
		if omittedLength := binary.Size(&m.Reply) - len(body); m.Kind == KindReply && (omittedLength == len(omittedHealth) || omittedLength == len(omittedHealth)-1) {
			body = append(slices.Clip(body), omittedHealth[len(omittedHealth)-omittedLength:]...)
		}
		_, err = binary.Decode(body, binary.BigEndian, m.getBody())
	}
	if err != nil {
		return nil, fmt.Errorf("lease message of %d bytes: %w", len(data), err)
	}
	if m.Kind < KindProbe || m.Kind > KindReply {
		return nil, fmt.Errorf("lease message has the unknown kind %d", m.Kind)
	}
	for _, group := range []Group{m.Claim.Membership.Current, m.Claim.Membership.Next, m.Reply.Membership.Current, m.Reply.Membership.Next} {
		if int(group.MemberCount) > len(group.Members) || group.SuccessorCount >= max(group.MemberCount, 1) {
			return nil, fmt.Errorf("lease group has %d members and %d successors", group.MemberCount, group.SuccessorCount)
		}
	}
	for _, membership := range []*Membership{&m.Claim.Membership, &m.Reply.Membership} {
		if membership.Current.isEmpty() && *membership != (Membership{}) {
			return nil, fmt.Errorf("lease membership of step %d has no current group", membership.Step)
		}
	}
	if index := slices.Max(m.Claim.Assignment.Buckets[:]); index > MaxSuccessorCount {
		return nil, fmt.Errorf("server index must be at most %d, got %d", MaxSuccessorCount, index)
	}
	return m, nil
}
