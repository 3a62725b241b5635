package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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

// FetchSegment returns the segment after checking its digest.
func (c *Client) FetchSegment(ctx context.Context, request SegmentRequest, onProgress func(Progress)) ([]byte, error) {
	segment, digest, err := receiveSegment(request.Length, onProgress, func(buffer []byte, onProgress func(Progress)) error {
		return c.DownloadBytes(httpcall.WithPool(ctx, selectPool(request.Bitrate)), request, 0, buffer, onProgress)
	})
	if err == nil && digest != request.Digest {
		return nil, fmt.Errorf("%w %s", ErrCorrupt, request.Digest)
	}
	return segment, err
}

// DownloadBytes fills buffer with the unverified bytes of the segment from start, and reports the prefixes of buffer.
// A node that is still receiving the segment may end a response early; the next request continues from there.
func (c *Client) DownloadBytes(ctx context.Context, request SegmentRequest, start int, buffer []byte, onProgress func(Progress)) error {
	for request.Start, request.End = start, start+len(buffer); ; {
		response, err := c.requestBytes(ctx, FormatSegmentTarget(request), onProgress)
		if err != nil {
			return err
		}
		filledLength, err := fillBuffer(buffer, request.Start-start, response.Body, onProgress)
		response.Body.Close()
		if err == nil {
			return nil
		}
		if !errors.Is(err, io.EOF) || start+filledLength == request.Start {
			return fmt.Errorf("read segment %s from offset %d: %w", request.Digest, request.Start, err)
		}
		onProgress(Progress{IsWaiting: true})
		request.Start, request.Edge, request.AbandonedEdge = start+filledLength, "", ""
	}
}

// receiveSegment hashes each prefix that download reports, which overlaps with the transfer of the next bytes.
func receiveSegment(length int, onProgress func(Progress), download func(buffer []byte, onProgress func(Progress)) error) ([]byte, media.Digest, error) {
	segment, hash, hashedLength := make([]byte, length), sha256.New(), 0
	err := download(segment, func(progress Progress) {
		if progress.Prefix != nil {
			hash.Write(progress.Prefix[hashedLength:])
			hashedLength = len(progress.Prefix)
		}
		onProgress(progress)
	})
	if err != nil {
		return nil, media.Digest{}, err
	}
	hash.Write(segment[hashedLength:])
	return segment, media.Digest(hash.Sum(nil)), nil
}

// fillBuffer reads body into buffer from filledLength, and reports each incomplete prefix. The error is io.EOF if body ends early.
func fillBuffer(buffer []byte, filledLength int, body io.Reader, onProgress func(Progress)) (int, error) {
	for onProgress(Progress{}); ; {
		length, err := body.Read(buffer[filledLength:])
		if filledLength += length; filledLength == len(buffer) {
			// Reading to the end of a chunked body returns the connection to the pool.
			_, _ = io.CopyN(io.Discard, body, 1)
			return filledLength, nil
		}
		if onProgress(Progress{Prefix: buffer[:filledLength]}); err != nil {
			return filledLength, err
		}
	}
}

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
