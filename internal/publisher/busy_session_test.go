package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// fullStandbyOrigin has no room for the segments whose label begins with b until it has saved a2.
type fullStandbyOrigin struct{ labels []string }

func (o *fullStandbyOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	result := upload.Result{Outcome: upload.Saved}
	if request.URL.Path == upload.CandidatesPath {
		entries := testutil.RequireValue(upload.ReadManifest(request.Body))
		result = newAppendedResult(entries)
		for index, entry := range entries {
			if len(entry.Renditions) == 0 {
				continue
			}
			label := testutil.RequireValue(io.ReadAll(io.LimitReader(request.Body, int64(entry.Renditions[0].Length))))
			if bytes.HasPrefix(label, []byte("b")) && !slices.Contains(o.labels, "a2") {
				result = newAppendedResult(entries[:index])
				result.Outcome = upload.ChannelBusy
				break
			}
			o.labels = append(o.labels, string(label))
		}
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(result)
	return recorder.Result(), err
}

func TestSessionOnAirPassesAStandbyForWhichTheOriginHasNoRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		origin := &fullStandbyOrigin{}
		p := testutil.RequireValue(Open(Options{
			SpoolDirectory: t.TempDir(), OriginAddresses: []string{"origin"}, HTTPClient: &http.Client{Transport: origin}, Logger: slog.New(slog.DiscardHandler),
		}))
		defer p.Close()
		// The session c continues b.
		for label := range strings.FieldsSeq("a0 b0 b1 c0 a1 c1 a2") {
			submission := newSubmission(label)
			if submission.Session = uint64(label[0]); label == "c0" {
				submission.ContinuedSession = 'b'
			}
			testutil.RequireValue(p.Submit(t.Context(), submission))
		}
		err := p.RunSource(t.Context(), func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return p.Flush(ctx)
		})
		if actual, expected := strings.Join(origin.labels, " "), "a0 a1 a2 b0 b1 c0 c1"; err != nil || actual != expected {
			t.Errorf("got the uploads %q and %v, expected %q", actual, err, expected)
		}
	})
}

func TestPassedRecordDoesNotAskForACorrectionOfItsAge(t *testing.T) {
	onAir, standby := &encoderSession{sessionState: sessionState{ID: 1, RemovedOrdinal: 1}}, &encoderSession{sessionState: sessionState{ID: 2, RemovedOrdinal: 1}}
	q := &channelQueue{Publisher: &Publisher{}, busySessions: []uint64{standby.ID}}
	for _, source := range []*encoderSession{standby, onAir, standby} {
		q.records = append(q.records, &record{Version: spoolVersion, Session: source.ID, session: source, isRestored: true})
	}
	if !q.overtakeBusySessions() || !q.records[0].isRestored || q.records[1].isRestored || !q.records[2].isRestored {
		t.Errorf("got the marks %t, %t and %t, expected none only for the passed record", q.records[0].isRestored, q.records[1].isRestored, q.records[2].isRestored)
	}
}
