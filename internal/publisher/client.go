package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// maxReplyLength exceeds any reply of the upload protocol.
const maxReplyLength = 16 << 10

// originClient speaks the upload protocol to whichever replica answers.
type originClient struct {
	addresses  []string
	httpClient *http.Client
	logger     *slog.Logger
	// getProbePath returns the path and query of a health probe.
	getProbePath func() string
	// preferredIndex selects the replica at which calls begin.
	preferredIndex atomic.Int64
	healthStates   []atomic.Uint32
	healthChanged  wait.Signal
	hedges         hedgeLimiter
	failureLog     rate.Sometimes
	// reconnectTime is nil, or when a replica last became healthy after all had failed.
	reconnectTime atomic.Pointer[time.Time]
}

func newOriginClient(options Options) *originClient {
	return &originClient{
		addresses: options.OriginAddresses, httpClient: options.HTTPClient, logger: options.Logger,
		getProbePath: func() string { return upload.HealthPath },
		healthStates: make([]atomic.Uint32, len(options.OriginAddresses)),
		failureLog:   rate.Sometimes{Interval: failureLogInterval},
	}
}

// channelReply is a replica's reply, with the start of the attempt that got it.
type channelReply struct {
	upload.ChannelReply
	requestTime time.Time
}

func (c *originClient) getChannelStatus(ctx context.Context, channel string) (upload.ChannelStatus, error) {
	reply, err := c.getChannelReply(ctx, channel, nil)
	return reply.ChannelStatus, err
}

// getChannelReply calls newOffer for each attempt, unless it is nil.
func (c *originClient) getChannelReply(ctx context.Context, channel string, newOffer func() upload.Offer) (channelReply, error) {
	return callReplicas(ctx, c, func(ctx context.Context, address string) (reply channelReply, err error) {
		reply.requestTime = time.Now()
		path := upload.ChannelsPath + channel
		if newOffer != nil {
			document, err := json.Marshal(newOffer())
			if err != nil {
				return reply, err
			}
			path += "?" + url.Values{upload.OfferParameter: {string(document)}}.Encode()
		}
		err = c.sendRequest(ctx, http.MethodGet, address, path, nil, &reply)
		return reply, err
	})
}

// encodeManifest returns the manifest of entries for an attempt that begins elapsed after their Source.Age was measured.
func encodeManifest(entries []upload.Entry, elapsed time.Duration) ([]byte, error) {
	entries = slices.Clone(entries)
	for index := range entries {
		entries[index].Source.Age += elapsed
	}
	return upload.EncodeManifest(entries)
}

func (c *originClient) uploadEntries(ctx context.Context, entries []upload.Entry, segments [][]byte) (upload.Result, error) {
	startTime := time.Now()
	var mediaDuration time.Duration
	for index := range entries {
		mediaDuration += entries[index].Duration
	}
	return callWithHedge(ctx, c, max(mediaDuration/2, minHedgeDelay), func(ctx context.Context, address string) (upload.Result, error) {
		manifest, err := encodeManifest(entries, time.Since(startTime))
		if err != nil {
			return upload.Result{}, err
		}
		body := append([][]byte{manifest}, segments...)
		var result upload.Result
		if err := c.sendRequest(ctx, http.MethodPost, address, upload.EntriesPath, body, &result); err != nil {
			return result, err
		}
		isComplete := result.SavedCount == len(entries)
		if result.SavedCount < 0 || result.SavedCount > len(entries) || isComplete != (result.Outcome == upload.Saved) {
			return result, fmt.Errorf("result %+v is inconsistent with an upload of %d entries", result, len(entries))
		}
		return result, nil
	})
}

// sendRequest sends the concatenation of body, and decodes the reply into result unless that is nil.
func (c *originClient) sendRequest(ctx context.Context, method, address, path string, body [][]byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, nil)
	if err != nil {
		return err
	}
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.Got1xxResponse != nil {
		request.Header.Set(upload.ReceiptHeader, "1")
	}
	var readers []io.Reader
	for _, part := range body {
		readers = append(readers, bytes.NewReader(part))
		request.ContentLength += int64(len(part))
	}
	if len(readers) > 0 {
		request.Body = io.NopCloser(io.MultiReader(readers...))
	}
	document, err := httpcall.FetchBody(c.httpClient, request, maxReplyLength, http.StatusNoContent)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(document, result)
}
