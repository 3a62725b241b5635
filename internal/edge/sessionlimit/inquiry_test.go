package sessionlimit

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestInquiryEndsWithTheFirstEdgeThatKnows(t *testing.T) {
	// An edge answers after as many milliseconds as its ID.
	const restartedID, informedID, slowID, silentID, ownID = 1, 2, 1000, 10_000, 20_000
	for name, test := range map[string]struct {
		session       wire.SessionID
		candidates    []wire.EdgeID
		expected      bool
		expectedDelay time.Duration
	}{
		"denied":          {1, []wire.EdgeID{silentID, restartedID, informedID}, true, 2 * time.Millisecond},
		"honest":          {2, []wire.EdgeID{silentID, restartedID, informedID}, false, 2 * time.Millisecond},
		"nobody knows":    {1, []wire.EdgeID{ownID, restartedID}, false, time.Millisecond},
		"nobody responds": {1, []wire.EdgeID{silentID}, false, maxInquiryWait},
		"late answer":     {1, []wire.EdgeID{slowID}, true, maxInquiryWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			inquirer := &Inquirer{Edge: ownID, Ledger: admission.NewLedger(1e9, 1), CallEdge: func(ctx context.Context, id wire.EdgeID, target string, reply any) error {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(time.Duration(id) * time.Millisecond):
				}
				peer, recorder := &Inquirer{StartTime: startTime, Ledger: admission.NewLedger(1e9, 1)}, httptest.NewRecorder()
				if id != restartedID {
					peer.StartTime = startTime.Add(-time.Hour)
					peer.Ledger.ApplyVerdicts([]sessioncount.Record{{Subject: "a&b", Session: 1}})
				}
				peer.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
				return json.Unmarshal(recorder.Body.Bytes(), reply)
			}}
			inquirer.InquireVerdict(&auth.Ticket{Subject: "a&b", Session: test.session, Candidates: test.candidates, IssuedAt: startTime.Add(-time.Minute)})
			delay := time.Since(startTime)
			time.Sleep(inquiryTimeout)
			if hasVerdict := inquirer.Ledger.HasVerdict("a&b", test.session); hasVerdict != test.expected || delay != test.expectedDelay {
				t.Errorf("%s: got %t and a delay of %v, expected %t and %v", name, hasVerdict, delay, test.expected, test.expectedDelay)
			}
		})
	}
}
