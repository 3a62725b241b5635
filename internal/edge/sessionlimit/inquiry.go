package sessionlimit

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// VerdictPath is where an edge tells another whether a session has exceeded its limit.
	VerdictPath = "/v1/session-verdict"
	// maxInquiryWait bounds the delay of an honest viewer whose listed edges are all silent. A later answer counts until inquiryTimeout.
	maxInquiryWait, inquiryTimeout = 500 * time.Millisecond, 4 * time.Second
	// maxInquiryCount bounds the concurrent inquiries, and so the handshakes of a mass failover.
	maxInquiryCount = 8
)

// Inquirer asks the edges that a ticket lists for its verdict, and serves VerdictPath. It is safe for concurrent use.
// Without an answer the viewer plays, and is counted again.
type Inquirer struct {
	Edge wire.EdgeID
	// StartTime is when this process began to receive verdicts.
	StartTime time.Time
	Ledger    *admission.Ledger
	// CallEdge decodes the JSON at target, a path and a query, of the edge with id.
	CallEdge func(ctx context.Context, id wire.EdgeID, target string, reply any) error

	inquiryCount atomic.Int32
}

// InquireVerdict applies the verdict on ticket, if there is one. It returns after maxInquiryWait at the latest.
func (q *Inquirer) InquireVerdict(ticket *auth.Ticket) {
	if q.inquiryCount.Add(1) > maxInquiryCount {
		q.inquiryCount.Add(-1)
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer q.inquiryCount.Add(-1)
		if q.fetchVerdict(ticket) {
			q.Ledger.ApplyVerdicts([]sessioncount.Record{{Subject: ticket.Subject, Session: ticket.Session}})
		}
	}()
	select {
	case <-done:
	case <-time.After(maxInquiryWait):
	}
}

// fetchVerdict returns the first answer of an edge that knows.
func (q *Inquirer) fetchVerdict(ticket *auth.Ticket) bool {
	target := VerdictPath + "?" + url.Values{
		"subject": {ticket.Subject}, "session": {strconv.FormatUint(uint64(ticket.Session), 10)}, "issued": {strconv.FormatInt(ticket.IssuedAt.UnixMilli(), 10)},
	}.Encode()
	// The slower calls continue, because cancelling one would close its connection.
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(inquiryTimeout, cancel)
	answers := make(chan *bool, len(ticket.Candidates))
	for _, id := range ticket.Candidates {
		go func() {
			var hasVerdict *bool
			if id == q.Edge || q.CallEdge(ctx, id, target, &hasVerdict) != nil {
				hasVerdict = nil
			}
			answers <- hasVerdict
		}()
	}
	for range ticket.Candidates {
		if hasVerdict := <-answers; hasVerdict != nil {
			return *hasVerdict
		}
	}
	return false
}

// ServeHTTP answers null if a verdict can have gone to an earlier process.
func (q *Inquirer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// A malformed number is 0, which names no session.
	query := request.URL.Query()
	id, _ := strconv.ParseUint(query.Get("session"), 10, 64)
	issuedAtUnixMilli, _ := strconv.ParseInt(query.Get("issued"), 10, 64)
	hasVerdict := new(q.Ledger.HasVerdict(query.Get("subject"), wire.SessionID(id)))
	if !*hasVerdict && issuedAtUnixMilli < q.StartTime.UnixMilli() {
		hasVerdict = nil
	}
	httpcall.WriteJSON(writer, hasVerdict)
}
