package viewer

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

var (
	testTicketCipher, _ = auth.NewTicketCipher(testKeys)
	testVerifier, _     = auth.NewTokenVerifier(testKeys)
)

// fakeSteering names the edges that are not excluded, in order.
type fakeSteering struct {
	*simulation
	address    PeerID
	extraDelay time.Duration
	isDead     bool
	refusal    wire.JoinStatus
	retryAfter time.Duration
	joinCount  int
}

func (n *fakeSteering) handleJoin(datagram []byte) {
	var responder auth.JoinResponder
	if n.isDead || responder.Parse(datagram) != nil {
		return
	}
	n.joinCount++
	status := responder.Verify(testVerifier, time.Now())
	var candidates []wire.Candidate
	for _, edge := range n.edges {
		if !slices.Contains(responder.Request.Excluded, edge.ID) {
			candidates = append(candidates, edge.Candidate)
		}
	}
	switch {
	case n.refusal != 0:
		status = n.refusal
	case len(candidates) == 0:
		status = wire.JoinNoCapacity
	}
	if status != wire.JoinAccepted {
		n.sendDownstream(n.address, responder.AppendRefusal(nil, status, n.retryAfter))
		return
	}
	ticket := auth.Ticket{Session: responder.Request.Session, Channel: "final", IssuedAt: time.Now()}
	n.sendDownstream(n.address, responder.AppendAcceptance(nil, testTicketCipher, &ticket, candidates, nil))
}

// fakeEdge follows docs/reference/protocol.md with one transfer at a time, paced at the link's bandwidth.
type fakeEdge struct {
	*simulation
	wire.Candidate
	peer                            PeerID
	isDead, isDraining, needsCookie bool
	refusal                         wire.RefusalReason
	sessions                        []*fakeSession
	// From cutStart to cutEnd, the edge learns of no new segment.
	cutStart, cutEnd time.Duration
	// Without pushesEarlySaves, a viewer learns of an early save only by its own polls.
	pushesEarlySaves bool
}

// getTimelineTime returns the time up to which the edge knows the saves.
func (e *fakeEdge) getTimelineTime() time.Duration {
	if e.now < e.cutEnd {
		return min(e.now, e.cutStart)
	}
	return e.now
}

type fakeSession struct {
	*fakeEdge
	id       wire.SessionID
	sealer   wire.Sealer
	attach   wire.Attach
	isClosed bool

	sequence     uint64
	deadline     time.Duration
	announcement wire.Announcement
	encoded      *fec.Encoded
	transferID   wire.TransferID
	nextIndexes  [wire.MaxPartCount]int
	// queuedBlocks has the block of each symbol to send, and repairTime is when more may be requested.
	queuedBlocks []int
	repairTime   time.Duration
	// knownSequence is the newest segment at the last run of the sender.
	knownSequence uint64
}

func (e *fakeEdge) handleDatagram(header wire.Header, datagram []byte) {
	index := slices.IndexFunc(e.sessions, func(s *fakeSession) bool { return s.id == header.Session })
	switch {
	case e.isDead:
	case index < 0 && header.Type == wire.TypeAttach:
		e.handleAttach(header.Session, datagram)
	case index < 0 || e.sessions[index].isClosed:
	case header.Type == wire.TypeAttach:
		e.sessions[index].sendStatus()
	default:
		e.sessions[index].handleFeedback(datagram)
	}
}

func (e *fakeEdge) handleAttach(id wire.SessionID, datagram []byte) {
	sealed, _ := wire.ParseAttachTicket(datagram)
	ticket, err := testTicketCipher.Open(sealed)
	if err != nil {
		e.t.Fatal(err)
	}
	s := &fakeSession{fakeEdge: e, id: id, sealer: wire.NewSealer(ticket.Secret, e.random.Uint64())}
	if _, err := s.sealer.Open(datagram, &s.attach); err != nil {
		e.t.Fatal(err)
	}
	switch {
	case e.refusal != 0:
		s.sendMessage(&wire.Refusal{Reason: e.refusal, RetryAfter: second})
		return
	case e.needsCookie && string(s.attach.Cookie) != "cookie":
		s.sendMessage(&wire.Challenge{Cookie: []byte("cookie")})
		return
	case s.attach.NextSequence != 0:
		s.sequence = s.attach.NextSequence
	case s.attach.Replay:
		s.sequence = e.getNewestSequence(e.now - s.attach.Offset)
	default:
		s.sequence = e.getNewestSequence(e.getTimelineTime() - segmentDuration*17/10)
	}
	e.sessions = append(e.sessions, s)
	s.runSender()
}

func (s *fakeSession) sendMessage(message wire.Message) {
	s.sendDownstream(s.peer, s.sealer.Seal(nil, s.id, message))
}

func (s *fakeSession) getStatus() wire.Status {
	newest := s.getNewestSequence(s.getTimelineTime())
	age := s.now - s.getSaveTime(newest)
	return wire.Status{
		NewestSequence: newest, NewestEnd: time.Duration(newest) * segmentDuration, NewestAge: age, TargetDuration: segmentDuration,
		SendTime: wire.NewTimestamp(s.now), NextSend: max(0, segmentDuration-age), Late: age > segmentDuration*5/4, Move: s.isDraining,
	}
}

// sendStatus sends the announcement of the current transfer, if there is one.
func (s *fakeSession) sendStatus() {
	s.announcement.Status = s.getStatus()
	if s.announcement.Sequence == s.sequence {
		s.sendMessage(&s.announcement)
	} else {
		s.sendMessage(&s.announcement.Status)
	}
}

func (s *fakeSession) runSender() {
	if s.isClosed {
		return
	}
	newest := s.getNewestSequence(s.getTimelineTime())
	if s.pushesEarlySaves && newest != s.knownSequence && s.getSaveTime(newest)-s.getSaveTime(newest-1) < segmentDuration*7/8 {
		s.pushStatus()
	}
	s.knownSequence = newest
	isDue := s.sequence <= newest && (!s.attach.Replay || s.deadline-s.now < 2*segmentDuration)
	if !s.isDead && s.announcement.Sequence != s.sequence && isDue {
		s.startTransfer()
	}
	interval := 10 * millisecond
	if !s.isDead && len(s.queuedBlocks) > 0 {
		interval = s.sendSymbol()
	}
	s.scheduleEvent(s.now+interval, s.runSender)
}

func (s *fakeSession) pushStatus() {
	for _, delay := range []time.Duration{0, 150 * millisecond, 300 * millisecond} {
		s.scheduleEvent(s.now+delay, func() {
			if !s.isDead {
				s.sendStatus()
			}
		})
	}
}

func (s *fakeSession) startTransfer() {
	s.transferID += wire.TransferSlotCount
	s.announcement = wire.Announcement{
		Transfer: s.transferID + wire.TransferID(s.sequence%wire.TransferSlotCount), Sequence: s.sequence,
		Start: time.Duration(s.sequence-1) * segmentDuration, Duration: segmentDuration,
	}
	if !s.isGap(s.sequence) {
		segment := s.createSegment(s.sequence)
		digest := media.ComputeDigest(segment)
		s.encoded = fec.Encode(segment, testTicketCipher.DeriveSegmentKey(digest))
		s.encoded.DescribeSegment(&s.announcement, &media.Entry{Renditions: []media.Rendition{{Bitrate: int64(s.segmentLength) * 4, Digest: digest}}}, 0)
		s.nextIndexes, s.queuedBlocks = [wire.MaxPartCount]int{}, nil
		for block := range s.encoded.GetLayout().GetBlockCount() {
			s.queueSymbols(block, s.encoded.GetLayout().GetSourceCount(block))
		}
	}
	s.sendStatus()
}

func (s *fakeSession) queueSymbols(block, count int) {
	s.queuedBlocks = append(s.queuedBlocks, slices.Repeat([]int{block}, count)...)
}

// sendSymbol returns the symbol's transmission time.
func (s *fakeSession) sendSymbol() time.Duration {
	block := s.queuedBlocks[0]
	s.queuedBlocks = s.queuedBlocks[1:]
	datagram := s.encoded.GetDatagrams(block, s.nextIndexes[block], 1)
	s.sendDownstream(s.peer, append(wire.Header{Type: wire.TypeAddressedSymbol, Session: s.id}.Append(nil), datagram...))
	s.nextIndexes[block] = (s.nextIndexes[block] + 1) % s.encoded.GetLayout().GetTotalCount(block)
	s.repairTime = s.now + s.link.GetRTT()
	return time.Duration(float64((wire.IPOverhead+wire.HeaderSize+len(datagram))*8) / s.link.GetBandwidth() * float64(second))
}

func (s *fakeSession) handleFeedback(datagram []byte) {
	var feedback wire.Feedback
	if _, err := s.sealer.Open(datagram, &feedback); err != nil || feedback.EdgeNoncePrefix != s.sealer.GetNoncePrefix() {
		s.t.Fatalf("invalid feedback %+v, error %v", feedback, err)
	}
	s.isClosed, s.deadline = feedback.Close, s.now+feedback.Deadline
	if s.isClosed {
		return
	}
	if feedback.NextSequence > s.sequence {
		s.sequence, s.queuedBlocks = feedback.NextSequence, nil
	}
	report := feedback.Transfers[s.announcement.Transfer.GetSlot()]
	isCurrent := s.announcement.Sequence == s.sequence && report.Transfer == s.announcement.Transfer && report.State != wire.TransferNone
	if feedback.Probe || !isCurrent && s.announcement.Sequence == s.sequence && s.now >= s.repairTime {
		s.sendStatus()
	}
	if isCurrent && len(s.queuedBlocks) == 0 && s.now >= s.repairTime {
		for block, count := range report.Missing {
			s.queueSymbols(block, int(count))
		}
	}
}
