package firstpart

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/owners"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// maxSourceCount is the largest first part, in symbols: a lowest rendition of about 1.2 Mbit/s at 2 s.
	maxSourceCount   = 64
	maxSegmentLength = wire.MaxPartCount * maxSourceCount * fec.MaxSymbolSize
	// maxGlobalCount global repair symbols may follow the part. They have the highest indexes, and an edge starts with the lowest.
	maxGlobalCount = fec.GlobalCount / 4
	// maxMessageCount is the most symbols in one message.
	maxMessageCount = 16
	// replyPeriod is the number of padded copies per reply. The others are answered with symbols alone.
	replyPeriod = 3
	// An exchange is remembered for one to two exchangeLifetime, and at most maxExchangeCount per lifetime.
	exchangeLifetime = 500 * time.Millisecond
	maxExchangeCount = 1 << 15
	// maxProofCount bounds the used address proofs per auth.AddressProofLifetime. Beyond it, proofs are ignored.
	maxProofCount = 1 << 19
	// maxClockSkew is how far ahead the clock of a proof's issuer may be.
	maxClockSkew = 5 * time.Second
	// No exchange begins once the egress budget is overdrawn by maxBudgetDebt. Those under way stop at twice that.
	maxBudgetDebt = 100 * time.Millisecond
)

// Segment is the lowest rendition of a recent entry that a viewer decodes, ready to send.
type Segment struct {
	*media.Entry
	RenditionIndex int
	// Encoded is nil until the segment is fetched.
	Encoded *fec.Encoded
	// DueTime is when the entry was due, on the caller's clock.
	DueTime time.Duration
}

// isReady reports whether s, which may be nil, is fetched and within maxSegmentLength.
// CanSend evaluates an entry before the fetch, and does not count its bundle header.
func (s *Segment) isReady() bool {
	return s != nil && s.Encoded != nil && s.Encoded.GetLayout().GetSegmentLength() <= maxSegmentLength
}

// Request identifies the copies of one join request from one address.
type Request struct {
	Tag  [wire.JoinTagSize]byte
	From netip.AddrPort
}

// Exchange is the progress of one request's first part.
type Exchange struct {
	budget  *pacing.Pacer
	session wire.SessionID
	segment Segment
	newest  Segment
	// credit is the bytes that may still be sent to the address.
	credit                            int
	copyCount, sentCount, symbolLimit int
	isProven                          bool
}

// Sender holds the exchanges of one steering node. It is not safe for concurrent use.
type Sender struct {
	budget    *pacing.Pacer
	exchanges expiringMap[Request, *Exchange]
	proofs    expiringMap[wire.SessionID, struct{}]
	// recentSources holds the senders that have just got a first part. They get no other once half of the budget or of proofs is used.
	recentSources expiringMap[netip.Prefix, struct{}]
	// startTime is when the node started, on the wall clock. Earlier proofs may have been used.
	startTime time.Time
}

// NewSender returns a Sender whose first parts stay within budget.
func NewSender(budget *pacing.Pacer, startTime time.Time) *Sender {
	return &Sender{
		budget: budget, startTime: startTime,
		exchanges:     expiringMap[Request, *Exchange]{lifetime: exchangeLifetime, maxCount: maxExchangeCount},
		recentSources: expiringMap[netip.Prefix, struct{}]{lifetime: exchangeLifetime, maxCount: maxExchangeCount},
		proofs:        expiringMap[wire.SessionID, struct{}]{lifetime: auth.AddressProofLifetime + maxClockSkew, maxCount: maxProofCount},
	}
}

// Find returns the exchange that an earlier copy of request began, or nil.
func (s *Sender) Find(now time.Duration, request Request) *Exchange {
	exchange, _ := s.exchanges.get(now, request)
	return exchange
}

// SetWallTime tells s what the wall clock, which can have been corrected since the start, reads at now.
func (s *Sender) SetWallTime(now time.Duration, wallTime time.Time) { s.startTime = wallTime.Add(-now) }

// ConsumeProof reports whether ticket proves address. Each ticket does so once.
func (s *Sender) ConsumeProof(now time.Duration, ticket *auth.Ticket, address netip.Addr) bool {
	age := s.startTime.Add(now).Sub(ticket.IssuedAt)
	if ticket.Address != address || age < -maxClockSkew || age >= auth.AddressProofLifetime || age > now {
		return false
	}
	_, isUsed := s.proofs.get(now, ticket.Session)
	isOverShare := len(s.proofs.current) >= maxProofCount/2 && s.isRecentSource(now, address)
	return !isUsed && !isOverShare && s.proofs.add(now, ticket.Session, struct{}{})
}

func (s *Sender) isRecentSource(now time.Duration, address netip.Addr) bool {
	_, isRecent := s.recentSources.get(now, owners.GetSourcePrefix(address))
	return isRecent
}

// CanSend reports whether the first part of a rendition of entry is short enough to send with a ticket.
func CanSend(entry *media.Entry, renditionIndex int) bool {
	length := bundle.MeasureDefault(entry, renditionIndex)
	return length > 0 && length <= maxSegmentLength
}

// Begin starts the exchange of a verified request. recent holds its channel's newest segments in ascending order, or
// nothing if the viewer may be refused. The exchange has no media then, nor if the stream is late or the budget is used up.
func (s *Sender) Begin(now time.Duration, request Request, session wire.SessionID, recent []Segment, isProven bool) *Exchange {
	exchange := &Exchange{budget: s.budget, session: session, isProven: isProven}
	segment := findStart(now, recent, media.PartStartAge)
	maxDebt := maxBudgetDebt
	if s.isRecentSource(now, request.From.Addr()) {
		maxDebt /= 2
	}
	if !s.exchanges.add(now, request, exchange) || !segment.isReady() || s.budget.GetSendTime() > now+maxDebt {
		return exchange
	}
	s.recentSources.add(now, owners.GetSourcePrefix(request.From.Addr()), struct{}{})
	layout := segment.Encoded.GetLayout()
	exchange.segment, exchange.newest = *segment, recent[len(recent)-1]
	exchange.symbolLimit = wire.GetFirstPartSymbolLimit(layout.GetSourceCount(0))
	return exchange
}

// findStart returns the newest segment that was due at least startAge target durations ago, or nil if the stream is younger or not on time.
func findStart(now time.Duration, recent []Segment, startAge float64) *Segment {
	if len(recent) == 0 {
		return nil
	}
	newest := &recent[len(recent)-1]
	minAge := time.Duration(startAge * float64(newest.TargetDuration))
	for index, segment := range slices.Backward(recent) {
		if segment.IsEnd && index < len(recent)-1 {
			return nil
		}
		if age := now - newest.DueTime + newest.GetEnd() - segment.GetEnd(); age >= minAge {
			if age > minAge+newest.TargetDuration+newest.TargetDuration/20 || now-newest.DueTime > newest.TargetDuration*5/4 {
				return nil
			}
			return &recent[index]
		}
	}
	return nil
}

// Output sends datagrams to the source of a request.
type Output interface {
	// SendReply sends the reply to the request, with announcement unless that is nil, and returns its length.
	SendReply(announcement *wire.Announcement) int
	// BeginSymbols returns space for count datagrams of length bytes each, which are sent in one message.
	BeginSymbols(count, length int) []byte
}

// HasMedia reports whether the exchange sends a first part.
func (e *Exchange) HasMedia() bool { return e.symbolLimit > 0 }

// NeedsReply reports whether the next copy of the request, which has length bytes, is answered with a reply.
func (e *Exchange) NeedsReply(length int) bool {
	return length < wire.MaxDatagramSize || e.copyCount%replyPeriod == 0
}

// AnswerCopy answers a copy of the request, which has length bytes. Without an address
// proof, all answers together have at most wire.AmplificationLimit times the bytes of all copies.
func (e *Exchange) AnswerCopy(now time.Duration, length int, output Output) {
	needsReply := e.NeedsReply(length)
	e.credit += wire.AmplificationLimit * length
	e.copyCount++
	if e.isProven && e.HasMedia() {
		// With the symbols ahead of the ticket, the viewer can tell its edge exactly what it lacks.
		e.sendSymbols(now, e.symbolLimit-e.sentCount, output)
	}
	if needsReply {
		e.credit -= output.SendReply(e.announceSegment(now))
	}
	if e.HasMedia() {
		e.sendSymbols(now, e.credit/e.getDatagramLength(), output)
	}
}

// announceSegment describes the exchange's segment and the live point at now. It returns nil without media.
func (e *Exchange) announceSegment(now time.Duration) *wire.Announcement {
	if !e.HasMedia() {
		return nil
	}
	announcement := &wire.Announcement{
		Sequence: e.segment.Sequence, Start: e.segment.Start, Duration: e.segment.Duration,
		Status: wire.Status{
			NewestSequence: e.newest.Sequence, NewestEnd: e.newest.GetEnd(),
			NewestAge: max(0, now-e.newest.DueTime), TargetDuration: e.newest.TargetDuration,
		},
	}
	e.segment.Encoded.DescribeSegment(announcement, e.segment.Entry, e.segment.RenditionIndex)
	return announcement
}

func (e *Exchange) getDatagramLength() int {
	return wire.HeaderSize + e.segment.Encoded.GetLayout().GetDatagramSize()
}

// getGlobalLimit returns how many global repair symbols may follow the part. They use the viewer's link until its
// edge answers, and each replaces one symbol from that edge. First parts take precedence in the budget.
func (e *Exchange) getGlobalLimit(now time.Duration) int {
	if e.budget.GetSendTime() > now {
		return 0
	}
	return min(e.segment.Encoded.GetLayout().GetGlobalCount(), maxGlobalCount)
}

// sendSymbols sends up to count further symbols. Only sent symbols are charged to the budget,
// so that requests without an address proof must have a third of its rate to exhaust it.
func (e *Exchange) sendSymbols(now time.Duration, count int, output Output) {
	for end := min(e.sentCount+count, e.symbolLimit+e.getGlobalLimit(now)); e.sentCount < end && e.budget.GetSendTime() <= now+2*maxBudgetDebt; {
		encoded, length := e.segment.Encoded, e.getDatagramLength()
		for datagram := range slices.Chunk(output.BeginSymbols(min(end-e.sentCount, maxMessageCount), length), length) {
			wire.Header{Type: wire.TypeAddressedSymbol, Session: e.session}.Append(datagram[:0])
			block, index := 0, e.sentCount
			if index >= e.symbolLimit {
				block, index = encoded.GetLayout().GetBlockCount(), fec.GlobalCount-1-(index-e.symbolLimit)
			}
			copy(datagram[wire.HeaderSize:], encoded.GetDatagrams(block, index, 1))
			e.budget.Charge(now, wire.IPOverhead+length)
			e.credit, e.sentCount = e.credit-length, e.sentCount+1
		}
	}
}
