package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/bits"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// minPooledBitrate is the lowest bitrate, in bit/s, whose segments do not share the connections of health checks and lookups.
	minPooledBitrate = 1_000_000
	rangePoolIndex   = httpcall.PoolCount - 1
)

// ErrCorrupt means that a node sent bytes that do not match the requested digest.
var ErrCorrupt = errors.New("segment does not match its digest")

// Progress says that a node has sent something.
type Progress struct {
	// IsWaiting is set if the node says that it waits for its own upstream.
	IsWaiting bool
	// Prefix is the unverified beginning of the segment, or nil. Its bytes never change.
	Prefix []byte
}

// FetchSegment returns the segment after checking its digest. A node that is still
// receiving the segment may end a response early; the next request continues from there.
func (c *Client) FetchSegment(ctx context.Context, request SegmentRequest, onProgress func(Progress)) ([]byte, error) {
	buffer := newSegmentBuffer(request.Length, onProgress)
	for {
		response, err := c.requestBytes(httpcall.WithPool(ctx, selectPool(request.Bitrate)), FormatSegmentTarget(request), onProgress)
		if err != nil {
			return nil, err
		}
		err = buffer.appendBody(response.Body)
		response.Body.Close()
		if err == nil {
			break
		}
		if !errors.Is(err, io.EOF) || len(buffer.data) == request.Start {
			return nil, fmt.Errorf("read segment %s: %w", request.Digest, err)
		}
		onProgress(Progress{IsWaiting: true})
		request.Start, request.Edge, request.AbandonedEdge = len(buffer.data), "", ""
	}
	if buffer.computeDigest() != request.Digest {
		return nil, fmt.Errorf("%w %s", ErrCorrupt, request.Digest)
	}
	return buffer.data, nil
}

// segmentBuffer hashes each piece of a segment as it arrives, which overlaps with the transfer of the next.
type segmentBuffer struct {
	// data has the segment's length as its capacity.
	data       []byte
	hash       hash.Hash
	onProgress func(Progress)
}

func newSegmentBuffer(length int, onProgress func(Progress)) *segmentBuffer {
	return &segmentBuffer{make([]byte, 0, length), sha256.New(), onProgress}
}

// appendBody returns nil once the segment is complete, and io.EOF if body ends before that.
func (b *segmentBuffer) appendBody(body io.Reader) error {
	for b.onProgress(Progress{}); ; {
		free := b.data[len(b.data):cap(b.data)]
		length, err := body.Read(free)
		b.hash.Write(free[:length])
		b.data = b.data[:len(b.data)+length]
		if length == len(free) {
			// Reading to the end of a chunked body returns the connection to the pool.
			_, _ = io.CopyN(io.Discard, body, 1)
			return nil
		}
		if b.onProgress(Progress{Prefix: b.data}); err != nil {
			return err
		}
	}
}

func (b *segmentBuffer) computeDigest() media.Digest { return media.Digest(b.hash.Sum(nil)) }

// selectPool gives each doubling of the bitrate its own connections. BBR paces a connection at no more than its recent
// responses per round trip, so a large segment is slow after small ones (journal/distant-origin.md).
func selectPool(bitrate int64) int {
	return min(bits.Len64(uint64(bitrate/minPooledBitrate)), rangePoolIndex-1)
}

// requestBytes reports each progress response to onProgress. The caller must close the body.
func (c *Client) requestBytes(ctx context.Context, target string, onProgress func(Progress)) (*http.Response, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { onProgress(Progress{IsWaiting: true}); return nil },
	})
	response, err := httpcall.GetResponse(ctx, c.httpClient, c.baseURL+target)
	return response, convertError(err)
}
