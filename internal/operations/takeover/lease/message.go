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
	// KindReply answers each of the first three kinds.
	KindReply
)

// Header begins every Message.
type Header struct {
	Kind          Kind
	Owner, Sender ID
	// Incarnation and Round are the claimant's, in a reply too. Round is the time of sending on the claimant's clock.
	Incarnation uint64
	Round       time.Duration
}

// Claim is the state that an address's next holder inherits.
type Claim struct {
	Membership Membership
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
}

// Reply is a voter's answer.
type Reply struct {
	IsGranted bool
	// RequestsReturn is set by an owner that could take its address back.
	RequestsReturn bool
	Health         Health
}

// Message has a Reply if its kind is KindReply, and otherwise a Claim.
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
	if m.Kind == KindReply {
		return &m.Reply
	}
	return &m.Claim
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
		_, err = binary.Decode(data[length:], binary.BigEndian, m.getBody())
	}
	if err != nil {
		return nil, fmt.Errorf("lease message of %d bytes: %w", len(data), err)
	}
	if m.Kind < KindProbe || m.Kind > KindReply {
		return nil, fmt.Errorf("lease message has the unknown kind %d", m.Kind)
	}
	for _, group := range []Group{m.Claim.Membership.Current, m.Claim.Membership.Next} {
		if int(group.MemberCount) > len(group.Members) || group.SuccessorCount >= max(group.MemberCount, 1) {
			return nil, fmt.Errorf("lease group has %d members and %d successors", group.MemberCount, group.SuccessorCount)
		}
	}
	if index := slices.Max(m.Claim.Assignment.Buckets[:]); index > MaxSuccessorCount {
		return nil, fmt.Errorf("server index must be at most %d, got %d", MaxSuccessorCount, index)
	}
	return m, nil
}
