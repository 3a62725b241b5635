package resumption

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// Path is where edges reach each other's Resumer. GET opens a stream of frames, and POST looks up positions.
const Path = "/v1/responses"

const (
	// responseLifetime exceeds the time for which a viewer of 4 s segments may receive one.
	responseLifetime = 30 * time.Second
	// maxResponseCount bounds one generation of a table.
	maxResponseCount = 1 << 17
	// readInterval is below the time from a planned handover until the first lookup.
	readInterval, maxUnreadLength = 25 * time.Millisecond, 64 << 10
)

// table holds the latest response of each connection that this edge has a copy of.
type table struct {
	responses *expiring.Map[connectionKey, *response]
}

func newTable() table {
	return table{expiring.NewMap[connectionKey, *response](responseLifetime, maxResponseCount)}
}

// findResponse returns nil unless missing is within or at the end of a known response.
func (t table) findResponse(missing position) (found *response, offset uint32) {
	if found, isKnown := t.responses.GetValue(missing.Connection); isKnown {
		if offset, isWithin := found.findOffset(missing.Sequence); isWithin {
			return found, offset
		}
	}
	return nil, 0
}

// addFrames returns nil at the end of reader.
func (t table) addFrames(reader io.Reader) error {
	for {
		received, err := readFrame(reader)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		t.responses.SetValue(received.Start.Connection, received)
	}
}

func (t table) serveStream(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Connection", "Upgrade")
	if writer.Header().Set("Upgrade", streamProtocol); request.Header.Get("Upgrade") != streamProtocol {
		http.Error(writer, "the Upgrade header must be "+streamProtocol, http.StatusUpgradeRequired)
		return
	}
	writer.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(request.Context(), func() { connection.Close() })()
	reader := &batchReader{Conn: connection}
	if transport, isLimited := httpsconn.GetConnection(request).(*connlimit.Conn); isLimited {
		reader.socket = transport.GetSocket()
	}
	reader.setBatching(false)
	buffered, _ := buffers.Peek(buffers.Reader.Buffered())             // It cannot fail for that length.
	_ = t.addFrames(io.MultiReader(bytes.NewReader(buffered), reader)) // The sender connects again after any error.
}

// batchReader lets frames collect in the kernel for readInterval, where they are as safe, instead of waking the replica for each.
type batchReader struct {
	net.Conn
	// socket may be nil.
	socket syscall.RawConn
	// hasData is set if a read has succeeded since the last timeout.
	isBatching, hasData bool
}

func (r *batchReader) Read(buffer []byte) (int, error) {
	for {
		length, err := r.Conn.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			r.setBatching(r.hasData)
			continue
		}
		if !r.isBatching {
			r.setBatching(true)
		}
		r.hasData = true
		return length, err
	}
}

// setBatching starts an interval. Without batching there is no deadline, because TCP's keep-alive detects a dead sender.
func (r *batchReader) setBatching(isBatching bool) {
	lowWaterMark, deadline := 1, time.Time{}
	if isBatching {
		lowWaterMark, deadline = maxUnreadLength, time.Now().Add(readInterval)
	}
	// The next read reports a closed connection.
	if _ = r.SetReadDeadline(deadline); r.socket != nil && isBatching != r.isBatching {
		_ = r.socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, lowWaterMark)
		})
	}
	r.isBatching, r.hasData = isBatching, false
}

// serveLookup answers positions with the frames of the responses that contain them.
func (t table) serveLookup(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(maxBatchCount*binary.Size(position{}))))
	positions := make([]position, len(body)/binary.Size(position{}))
	if length, decodeErr := binary.Decode(body, binary.BigEndian, positions); err != nil || decodeErr != nil || length != len(body) {
		http.Error(writer, "the body must be a bounded list of positions", http.StatusBadRequest)
		return
	}
	var frames []byte
	for _, missing := range positions {
		if found, _ := t.findResponse(missing); found != nil {
			frames = appendFrame(frames, &found.responseHeader, func(data []byte) []byte { return append(data, found.checkpoint...) })
		}
	}
	_, _ = writer.Write(frames) // The caller sees the error too.
}

// fetchResponses adds those of the edge at address that contain positions.
func (t table) fetchResponses(ctx context.Context, client *http.Client, address string, positions []position) error {
	body, _ := binary.Append(nil, binary.BigEndian, positions) // The type has a fixed size.
	request, err := http.NewRequestWithContext(httpcall.WithPool(ctx, httpcall.ControlPoolIndex), http.MethodPost, "https://"+address+Path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	frames, err := httpcall.FetchBody(client, request, int64(len(positions)*(2+maxFrameLength)))
	if err != nil {
		return err
	}
	return t.addFrames(bytes.NewReader(frames))
}
