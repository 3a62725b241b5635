package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// headerTimer records when a response's header is first flushed.
type headerTimer struct {
	*httptest.ResponseRecorder
	flushTime time.Time
}

func (w *headerTimer) Flush() {
	if w.flushTime.IsZero() {
		w.flushTime = time.Now()
	}
}

func TestDelayedSegmentHasItsHeaderWithinTheTimeoutOfTheGuide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delayedCount = 5
		edge := startTestEdge(t, newTestSource(burstSegmentCount*minVariantCount+delayedCount, media.ContainerMPEGTS), ampleCapacity)
		ticket, startTime := edge.issueTicket(), time.Now()
		for sequence := range burstSegmentCount*minVariantCount + delayedCount {
			writer, requestTime := &headerTimer{ResponseRecorder: httptest.NewRecorder()}, time.Now()
			edge.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, fmt.Sprintf("%s%s/0/%d.ts", hlsformat.PathPrefix, ticket, sequence+1), nil))
			if delay := writer.flushTime.Sub(requestTime); writer.Code != http.StatusOK || delay < 0 || delay >= 1500*time.Millisecond {
				t.Errorf("segment %d has status %d after %v, expected 200 within 1.5 s", sequence+1, writer.Code, delay)
			}
		}
		if actual, expected := time.Since(startTime).Round(time.Second), 8*time.Second; actual != expected {
			t.Errorf("%d segments after the burst took %v, expected %v", delayedCount, actual, expected)
		}
	})
}
