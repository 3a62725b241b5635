package feed

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// UpcomingTimeout is how long a node waits for the entry of a FetchUpcoming. It is below node.StallTimeout.
const UpcomingTimeout = 10 * time.Second

// SegmentID names a segment whose digest need not be known yet. Index is that of Entry.GetSegment.
type SegmentID struct {
	Channel  string
	Sequence uint64
	Index    int
}

// FetchUpcoming returns the segment as soon as the node has its entry, and the digest of the received
// bytes, which the caller must compare with the entry's. bitrate is as in SegmentRequest.
func (c *Client) FetchUpcoming(ctx context.Context, id SegmentID, bitrate int64, onProgress func(Progress)) ([]byte, media.Digest, error) {
	target := fmt.Sprintf("%s?channel=%s&sequence=%d&index=%d", upcomingPath, url.QueryEscape(id.Channel), id.Sequence, id.Index)
	response, err := c.requestBytes(httpcall.WithPool(ctx, selectPool(bitrate)), target, onProgress)
	if err != nil {
		return nil, media.Digest{}, err
	}
	defer response.Body.Close()
	if response.ContentLength < 1 || response.ContentLength > media.MaxSegmentLength {
		return nil, media.Digest{}, fmt.Errorf("content length must be from 1 to %d, got %d", media.MaxSegmentLength, response.ContentLength)
	}
	return receiveSegment(int(response.ContentLength), onProgress, func(buffer []byte, onProgress func(Progress)) error {
		_, err := fillBuffer(buffer, 0, response.Body, onProgress)
		return err
	})
}

func (h *handler) serveUpcoming(writer http.ResponseWriter, request *http.Request) {
	query := queryParser{values: request.URL.Query()}
	id := SegmentID{query.parseChannel(), query.parseInteger("sequence", MaxSequence), int(query.parseInteger("index", math.MaxUint8))}
	if query.err != nil {
		http.Error(writer, query.err.Error(), http.StatusBadRequest)
		return
	}
	entry := h.waitForEntry(request.Context(), id)
	if entry == nil || id.Index >= entry.CountSegments() || entry.GetSegment(id.Index).IsGap() {
		writeError(writer, ErrUnavailable)
		return
	}
	h.sendSegment(writer, request, NewSegmentRequest(entry, id.Index, Live))
}

// waitForEntry returns nil if the window does not have the entry within UpcomingTimeout.
func (h *handler) waitForEntry(ctx context.Context, id SegmentID) *media.Entry {
	ctx, cancel := context.WithTimeout(ctx, UpcomingTimeout)
	defer cancel()
	for window := h.source.GetWindow(); ; {
		changed := window.WatchChannel(id.Channel)
		if record, ok := window.FindRecord(id.Channel, id.Sequence); ok {
			return record.Entry
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
