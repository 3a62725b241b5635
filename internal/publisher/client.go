package publisher

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// maxReplyLength exceeds any reply of the upload protocol.
const maxReplyLength = 4096

// originClient speaks the upload protocol to whichever replica answers.
type originClient struct {
	addresses  []string
	httpClient *http.Client
	logger     *slog.Logger
	// preferredIndex selects the replica that answered last.
	preferredIndex atomic.Int64
	healthStates   []atomic.Uint32
	healthChanged  wait.Signal
	failureLog     rate.Sometimes
}

func newOriginClient(options Options) *originClient {
	return &originClient{
		addresses: options.OriginAddresses, httpClient: options.HTTPClient, logger: options.Logger,
		healthStates: make([]atomic.Uint32, len(options.OriginAddresses)),
		failureLog:   rate.Sometimes{Interval: failureLogInterval},
	}
}

func (c *originClient) getChannelStatus(ctx context.Context, channel string) (upload.ChannelStatus, error) {
	return callReplicas(ctx, c, func(ctx context.Context, address string) (status upload.ChannelStatus, err error) {
		err = c.sendRequest(ctx, http.MethodGet, address, upload.ChannelsPath+channel, nil, &status)
		return status, err
	})
}

func (c *originClient) uploadEntries(ctx context.Context, entries []upload.Entry, segments [][]byte) (upload.Result, error) {
	manifest, err := upload.EncodeManifest(entries)
	if err != nil {
		return upload.Result{}, err
	}
	body := append([][]byte{manifest}, segments...)
	return callReplicas(ctx, c, func(ctx context.Context, address string) (upload.Result, error) {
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
