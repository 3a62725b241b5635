package audience

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxUserAgentLength keeps a record, with every byte escaped, below the length that a pipe writes at once.
const maxUserAgentLength = 256

// Client is how a viewer reaches the edge, and what it says there of itself. Over UDP it says nothing.
type Client struct {
	Transport, UserAgent, CMCDSessionID string
}

// NewClient describes the sender of request.
func NewClient(transport string, request *http.Request) Client {
	userAgent := request.UserAgent()
	return Client{transport, userAgent[:min(len(userAgent), maxUserAgentLength)], ParseCMCD(request).SessionID}
}

// Record describes one session from its start. It holds no credential.
type Record struct {
	// ID is random, and equal for the records of one admission, which Sequence numbers from 1.
	ID       [16]byte
	Sequence int
	Session  wire.SessionID
	Client
	Subject, Channel string
	Address          netip.Addr
	Player           wire.PlayerKind
	// Reason says why the viewer came. EndReason says why the session ended, and is empty while it continues.
	Reason    wire.JoinReason
	EndReason string
	// OpenTime is on the edge's clock.
	OpenTime, Duration time.Duration
	// SentBytes counts IP bytes, and NewBytes those of them that the previous record lacks.
	SentBytes, NewBytes int64
	// StartTime is 0 unless playback started in this session.
	StartTime time.Duration
	wire.PlaybackCounters
	PlayedKilobits int64
	// Lag and IsFrozen are from the last report.
	Lag      time.Duration
	IsFrozen bool
}

func newRecord(openTime time.Duration, ticket *auth.Ticket, player wire.PlayerKind) Record {
	record := Record{OpenTime: openTime, Session: ticket.Session, Subject: ticket.Subject, Channel: ticket.Channel, Address: ticket.Address, Player: player}
	_, _ = rand.Read(record.ID[:]) // crypto/rand.Read never fails.
	return record
}

// UnadmittedResponse has the records of a stock player whose response the edge finishes without admitting it.
// It counts in no figure, and is not safe for concurrent use.
type UnadmittedResponse struct{ session Session }

// OpenUnadmittedResponse writes no record.
func (c *Collector) OpenUnadmittedResponse(now time.Duration, ticket *auth.Ticket) *UnadmittedResponse {
	r := &UnadmittedResponse{Session{collector: c, openTime: now, record: newRecord(now, ticket, wire.PlayerHLS)}}
	r.session.record.Transport, r.session.record.Reason = "hls", wire.ReasonFailover
	return r
}

// RecordBytes reports whether it has written a record with newBytes more, as it does once in each Collector.RecordInterval, and
// with isLast. A response without any bytes gets no record.
func (r *UnadmittedResponse) RecordBytes(now time.Duration, newBytes int64, isLast bool) (isRecorded bool) {
	s := &r.session
	sequence := s.record.Sequence
	s.SentBytes.Store(s.record.SentBytes + newBytes)
	if !isLast {
		s.RecordProgress(now)
	} else if s.SentBytes.Load() > 0 {
		s.record.EndReason = "not_admitted"
		s.offerRecord(now)
	}
	return s.record.Sequence > sequence
}

// SetClient takes the latest transport, and the first user agent and CMCD session ID.
func (s *Session) SetClient(client Client) {
	known := &s.record.Client
	known.Transport = cmp.Or(client.Transport, known.Transport)
	if known.UserAgent == "" {
		known.UserAgent = strings.Clone(client.UserAgent)
	}
	if known.CMCDSessionID == "" {
		known.CMCDSessionID = strings.Clone(client.CMCDSessionID)
	}
}

// RecordProgress offers one record in each Collector.RecordInterval since the session's start. The next record has the bytes of a refused one.
func (s *Session) RecordProgress(now time.Duration) {
	if interval := time.Duration(s.collector.RecordInterval.Load()); interval > 0 && (now-s.openTime)/interval > s.record.Duration/interval {
		s.offerRecord(now)
	}
}

func (s *Session) offerRecord(now time.Duration) {
	if s.collector.HandleRecord == nil {
		return
	}
	s.record.Duration = now - s.openTime
	next := s.record
	next.Sequence, next.SentBytes = next.Sequence+1, s.SentBytes.Load()
	next.NewBytes = next.SentBytes - s.record.SentBytes
	if s.collector.HandleRecord(&next) {
		s.record = next
	}
}
