package resumption

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// Path is where edges reach each other's Resumer. GET opens a link of frames, and POST looks up positions.
const Path = "/v1/responses"

const (
	// responseLifetime exceeds the time for which a viewer of 4 s segments may receive one.
	responseLifetime = 30 * time.Second
	// maxResponseCount bounds one generation of a table.
	maxResponseCount = 1 << 17
	// frameBufferLength holds a frame and a TLS record.
	frameBufferLength = 32 << 10
)

// table holds the latest response of each connection that this edge has a copy of.
type table struct {
	// mutex guards the elements of responses, whose memory a connection's next response reuses.
	mutex     *sync.Mutex
	responses *expiring.Map[connectionKey, *response]
	// readers has the keys of type *linkReader.
	readers *sync.Map
}

func newTable() table {
	return table{&sync.Mutex{}, expiring.NewMap[connectionKey, *response](responseLifetime, maxResponseCount), &sync.Map{}}
}

// findResponse returns a copy, or nil unless missing is within or at the end of a known response.
func (t table) findResponse(missing position) (found *response, offset uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found, isKnown := t.responses.GetValue(missing.Connection); isKnown {
		if offset, isWithin := found.findOffset(missing.Sequence); isWithin {
			return &response{found.responseHeader, bytes.Clone(found.checkpoint)}, offset
		}
	}
	return nil, 0
}

// setResponse does not retain received.
func (t table) setResponse(received *response) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored := t.responses.RenewValue(received.Start.Connection, func() *response { return &response{} })
	if len(received.checkpoint) > cap(stored.checkpoint) {
		stored.checkpoint = nil // append would double the capacity.
	}
	stored.responseHeader, stored.checkpoint = received.responseHeader, append(stored.checkpoint[:0], received.checkpoint...)
}

// addFrames returns nil at the end of reader.
func (t table) addFrames(reader io.Reader) error {
	for frames := bufio.NewReaderSize(reader, frameBufferLength); ; {
		received, err := readFrame(frames)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		t.setResponse(&received)
	}
}

// serveLookup answers positions with the frames of the responses that contain them.
func (t table) serveLookup(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(maxBatchCount*binary.Size(position{}))))
	positions := make([]position, len(body)/binary.Size(position{}))
	if length, decodeErr := binary.Decode(body, binary.BigEndian, positions); err != nil || decodeErr != nil || length != len(body) {
		http.Error(writer, "the body must be a bounded list of positions", http.StatusBadRequest)
		return
	}
	t.drainLinks(request.Context())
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
