package edge

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// maxForwardLead is how far forwarded bytes may run ahead of the pacer. It exceeds the lead of any viewer's burst, so other edges are served first.
const maxForwardLead = 25 * time.Millisecond

// paceResponses counts the response bodies of handler against the capacity of pacer, whose clock starts at epoch.
func paceResponses(handler http.Handler, pacer *pacing.Pacer, epoch time.Time) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A context without the connection keeps tlsbatch from joining the paced chunks into one burst.
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		defer context.AfterFunc(request.Context(), cancel)()
		handler.ServeHTTP(pacedWriter{writer, pacer, epoch}, request.WithContext(ctx))
	})
}

type pacedWriter struct {
	http.ResponseWriter
	pacer *pacing.Pacer
	epoch time.Time
}

func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w pacedWriter) Write(data []byte) (writtenLength int, err error) {
	for chunk := range slices.Chunk(data, max(1, w.pacer.GetMaxBurstSize())) {
		now := time.Since(w.epoch)
		time.Sleep(w.pacer.Charge(now, len(chunk)) - now - maxForwardLead)
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return writtenLength, err
		}
		writtenLength += len(chunk)
	}
	return writtenLength, nil
}
