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
	"net/url"
	"time"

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

// Client reads from one node. It neither retries nor times out by itself.
type Client struct {
	httpClient *http.Client
	baseURL    string
}

// NewClient returns a Client for the node at baseURL, such as "https://10.0.0.1:7000".
func NewClient(httpClient *http.Client, baseURL string) *Client {
	return &Client{httpClient, baseURL}
}

// CheckHealth succeeds if the node responds and a quorum has recently confirmed its timeline.
// prefersRanges is set if the node uses RecommendRanges.
func (c *Client) CheckHealth(ctx context.Context) (prefersRanges bool, err error) {
	response, err := httpcall.GetResponse(ctx, c.httpClient, c.baseURL+healthPath)
	if err != nil {
		return false, convertError(err)
	}
	return response.Header.Get(rangesHeader) != "", response.Body.Close()
}

// StreamTimeline passes to apply what a Window with the status known lacks, and
// then every change and heartbeat, with times on the local clock. All updates of
// one stream have the same TimelineID. It returns the first error.
func (c *Client) StreamTimeline(ctx context.Context, known Status, apply func(Update) error) error {
	body, err := c.openBody(ctx, fmt.Sprintf("%s?timeline_id=%d&position=%d", timelinePath, known.TimelineID, known.Position))
	if err != nil {
		return err
	}
	defer body.Close()
	var clock streamClock
	getSendTime := func(sendOffset time.Duration) time.Time { return clock.estimateSendTime(time.Now(), sendOffset) }
	for {
		payload, err := readFrame(body)
		if err != nil {
			return fmt.Errorf("read timeline stream: %w", err)
		}
		update, err := parseUpdate(payload, getSendTime)
		if err != nil {
			return fmt.Errorf("parse timeline update: %w", err)
		}
		if err := apply(update); err != nil {
			return err
		}
	}
}

// ListEntries calls Source.ListEntries on the node.
func (c *Client) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	return c.fetchEntries(ctx, fmt.Sprintf("%s?channel=%s&from=%d&count=%d", entriesPath, url.QueryEscape(channel), from, count))
}

// FindEntry calls Source.FindEntry on the node.
func (c *Client) FindEntry(ctx context.Context, channel string, offset time.Duration) (*media.Entry, error) {
	entries, err := c.fetchEntries(ctx, fmt.Sprintf("%s?channel=%s&offset_ns=%d", findPath, url.QueryEscape(channel), offset))
	if err != nil {
		return nil, err
	}
	if len(entries) != 1 {
		return nil, fmt.Errorf("expected 1 entry for offset %v, got %d", offset, len(entries))
	}
	return entries[0], nil
}

func (c *Client) fetchEntries(ctx context.Context, target string) ([]*media.Entry, error) {
	body, err := c.openBody(ctx, target)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	payload, err := readFrame(body)
	if err != nil {
		return nil, fmt.Errorf("read entries: %w", err)
	}
	// Reading to the end returns the connection to the pool; the answer is already complete.
	_, _ = io.CopyN(io.Discard, body, 1)
	return parseEntries(payload)
}

// FetchSegment returns the segment after checking its digest. It calls onProgress whenever
// the node sends anything, with isWaiting set if the node says that it waits for its own upstream.
func (c *Client) FetchSegment(ctx context.Context, request SegmentRequest, onProgress func(isWaiting bool)) ([]byte, error) {
	response, err := c.requestBytes(httpcall.WithPool(ctx, selectPool(request.Bitrate)), FormatSegmentTarget(request), onProgress)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	segment, digest, err := readSegment(progressReader{response.Body, onProgress}, request.Length)
	if err != nil {
		return nil, fmt.Errorf("read segment %s: %w", request.Digest, err)
	}
	if digest != request.Digest {
		return nil, fmt.Errorf("%w %s", ErrCorrupt, request.Digest)
	}
	return segment, nil
}

// readSegment hashes each piece as it arrives, which overlaps with the transfer of the next.
func readSegment(body io.Reader, length int) ([]byte, media.Digest, error) {
	segment, hash := make([]byte, length), sha256.New()
	if _, err := io.ReadFull(io.TeeReader(body, hash), segment); err != nil {
		return nil, media.Digest{}, err
	}
	return segment, media.Digest(hash.Sum(nil)), nil
}

// selectPool gives each doubling of the bitrate its own connections. BBR paces a connection at no more than its recent
// responses per round trip, so a large segment is slow after small ones (journal/distant-origin.md).
func selectPool(bitrate int64) int {
	return min(bits.Len64(uint64(bitrate/minPooledBitrate)), rangePoolIndex-1)
}

// requestBytes reports each progress response to onProgress. The caller must close the body.
func (c *Client) requestBytes(ctx context.Context, target string, onProgress func(isWaiting bool)) (*http.Response, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { onProgress(true); return nil },
	})
	response, err := httpcall.GetResponse(ctx, c.httpClient, c.baseURL+target)
	return response, convertError(err)
}

func (c *Client) openBody(ctx context.Context, target string) (io.ReadCloser, error) {
	body, err := httpcall.OpenURL(ctx, c.httpClient, c.baseURL+target)
	return body, convertError(err)
}

type progressReader struct {
	reader     io.Reader
	onProgress func(isWaiting bool)
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.onProgress(false)
	return r.reader.Read(buffer)
}
