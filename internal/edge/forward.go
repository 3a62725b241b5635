package edge

import (
	"context"
	"io"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// maxForwardLead is how far forwarded bytes may run ahead of the pacer. It exceeds the lead of any viewer's burst, so other edges are served first.
const maxForwardLead = 25 * time.Millisecond

// forwardingSource refuses a segment that does not fit beside the viewers' floors. The peer then asks a shield.
type forwardingSource struct {
	*relay.Relay
	ledger *admission.Ledger
}

// OpenSegment implements feed.Source.
func (s forwardingSource) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	if !s.ledger.ReserveTransfer(admission.TransferToPeer, 8*pacing.TLSOverheadFactor*float64(request.End-request.Start)) {
		return nil, feed.ErrOverloaded
	}
	return s.Relay.OpenSegment(ctx, request)
}

// paceResponses counts the response bodies of handler against the capacity of pacer, whose clock starts at epoch.
func paceResponses(handler http.Handler, pacer *pacing.Pacer, epoch time.Time) http.Handler {
	meter := viewerhttp.NewMeter(viewerhttp.MeterOptions{Pacer: pacer, Epoch: epoch, RecordRetransmission: func(int) {}})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A context without the connection keeps httpsconn from joining the paced chunks into one burst.
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		defer context.AfterFunc(request.Context(), cancel)()
		connection := httpsconn.GetConnection(request).(*connlimit.Conn)
		paced := pacedWriter{ResponseWriter: writer, pacer: pacer, epoch: epoch, socket: connection.GetSocket()}
		if paced.socket != nil {
			pacing.LimitUnsentLength(paced.socket, max(1, pacer.GetMaxBurstSize()))
			node.StopObservingWrites(connection.Conn)
			paced.recordWrite = meter.TrackPeer(connection)
		}
		handler.ServeHTTP(paced, request.WithContext(ctx))
	})
}

type pacedWriter struct {
	http.ResponseWriter
	pacer *pacing.Pacer
	epoch time.Time
	// socket and recordWrite are nil on an emulated network.
	socket      syscall.RawConn
	recordWrite func(chargedLength int)
}

func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w pacedWriter) Write(data []byte) (writtenLength int, err error) {
	for chunk := range slices.Chunk(data, max(1, w.pacer.GetMaxBurstSize())) {
		if w.socket != nil {
			if err := rawsocket.WaitUntilWritable(w.socket); err != nil {
				return writtenLength, err
			}
		}
		now, wireLength := time.Since(w.epoch), int(pacing.TLSOverheadFactor*float64(len(chunk)))
		time.Sleep(w.pacer.Charge(now, wireLength) - now - maxForwardLead)
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return writtenLength, err
		}
		if w.socket != nil {
			w.recordWrite(wireLength)
		}
		writtenLength += len(chunk)
	}
	return writtenLength, nil
}
