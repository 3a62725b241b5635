package feed

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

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

// FollowTimeline passes to apply what a Window with the status known lacks, and
// then every change and heartbeat, with times on the local clock. All updates of
// one feed have the same TimelineID. sendTime is when an update would
// have arrived without queueing. It calls onProgress whenever bytes of the first update arrive, which can be a whole Window. It returns the first error.
func (c *Client) FollowTimeline(ctx context.Context, known Status, onProgress func(), apply func(update Update, sendTime time.Time) error) error {
	body, err := c.openBody(ctx, fmt.Sprintf("%s?timeline_id=%d&position=%d", timelinePath, known.TimelineID, known.Position))
	if err != nil {
		return err
	}
	defer body.Close()
	var clock feedClock
	getSendTime := func(sendOffset time.Duration) time.Time { return clock.estimateSendTime(time.Now(), sendOffset) }
	for reader := io.Reader(progressReader{body, onProgress}); ; reader = body {
		payload, err := readFrame(reader)
		if err != nil {
			return fmt.Errorf("read timeline stream: %w", err)
		}
		update, err := parseUpdate(payload, getSendTime)
		if err != nil {
			return fmt.Errorf("parse timeline update: %w", err)
		}
		if err := apply(update, clock.lastSendTime); err != nil {
			return err
		}
	}
}

// progressReader calls onProgress after each read that returns bytes.
type progressReader struct {
	reader     io.Reader
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	// A chunked body returns only once it has filled the buffer or finished its chunk.
	const maxReadLength = 16 << 10
	length, err := r.reader.Read(buffer[:min(len(buffer), maxReadLength)])
	if length > 0 {
		r.onProgress()
	}
	return length, err
}

// ListEntries calls Source.ListEntries on the node.
func (c *Client) ListEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	return c.fetchEntries(ctx, formatEntriesTarget(channel, from, count))
}

// ListUnconfirmedEntries calls QuorumSource.ListUnconfirmedEntries on the node, or ListEntries if it is another Source.
func (c *Client) ListUnconfirmedEntries(ctx context.Context, channel string, from uint64, count int) ([]*media.Entry, error) {
	return c.fetchEntries(ctx, formatEntriesTarget(channel, from, count)+"&unconfirmed=true")
}

func formatEntriesTarget(channel string, from uint64, count int) string {
	return fmt.Sprintf("%s?channel=%s&from=%d&count=%d", entriesPath, url.QueryEscape(channel), from, count)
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

func (c *Client) openBody(ctx context.Context, target string) (io.ReadCloser, error) {
	body, err := httpcall.OpenURL(ctx, c.httpClient, c.baseURL+target+"&"+compressionParameter+"=true")
	return body, convertError(err)
}
