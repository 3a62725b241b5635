package origin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// statusCounter counts the responses with each status.
type statusCounter struct {
	http.ResponseWriter
	counts map[int]int
}

func (c statusCounter) WriteHeader(statusCode int) { c.counts[statusCode]++ }

func TestUploadTimeoutCountsFromTheLastByte(t *testing.T) {
	for header, expectedCount := range map[string]int{"": 0, "1": 30} {
		synctest.Test(t, func(t *testing.T) {
			reader, sender := io.Pipe()
			go func() {
				defer sender.Close()
				for range 30 {
					time.Sleep(10 * time.Second)
					_, _ = sender.Write([]byte{0})
				}
			}()
			ctx, cancel := context.WithCancel(t.Context())
			request, writer, startTime := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", reader), statusCounter{counts: map[int]int{}}, time.Now()
			request.Header.Set(upload.ProgressHeader, header)
			testutil.RequireValue(io.ReadAll(newUploadBody(writer, request, cancel)))
			<-ctx.Done()
			if elapsed, expected := time.Since(startTime), 5*time.Minute+uploadTimeout; elapsed != expected || writer.counts[http.StatusContinue] != expectedCount {
				t.Errorf("got a timeout after %v and the responses %v, expected %v and %d with status 100", elapsed, writer.counts, expected, expectedCount)
			}
		})
	}
}
