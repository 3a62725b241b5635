package resumption

import (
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
)

// table holds the latest response of each connection that this edge has a copy of.
type table struct {
	responses *expiring.Map[connectionKey, *response]
	// readers has the keys of type *linkReader.
	readers *sync.Map
}

func newTable() table {
	return table{expiring.NewMap[connectionKey, *response](responseLifetime, maxResponseCount), &sync.Map{}}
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
