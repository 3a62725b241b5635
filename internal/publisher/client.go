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
	// preferredIndex selects the replica at which calls begin.
	preferredIndex atomic.Int64
	healthStates   []atomic.Uint32
	// progressTimes has the time of each replica's last informational response, or nil.
	progressTimes []atomic.Pointer[time.Time]
	healthChanged wait.Signal
	hedges        hedgeLimiter
	failureLog    rate.Sometimes
	outage        outageTracker
}

func newOriginClient(options Options) *originClient {
	return &originClient{
		addresses: options.OriginAddresses, httpClient: options.HTTPClient, logger: options.Logger,
		healthStates:  make([]atomic.Uint32, len(options.OriginAddresses)),
		progressTimes: make([]atomic.Pointer[time.Time], len(options.OriginAddresses)),
		failureLog:    rate.Sometimes{Interval: failureLogInterval},
	}
}

func (c *originClient) getChannelReply(ctx context.Context, channel string) (upload.ChannelReply, error) {
	return callReplicas(ctx, c, func(ctx context.Context, address string) (reply upload.ChannelReply, err error) {
		err = c.sendRequest(ctx, http.MethodGet, address, upload.ChannelsPath+channel, nil, &reply)
		return reply, err
	})
}

// fetchDecisions returns the state of the candidate of each of events.
func (c *originClient) fetchDecisions(ctx context.Context, channel string, events []Event) ([]upload.Decision, error) {
	query := upload.DecisionQuery{Channel: channel}
	for index := range events {
		query.Keys = append(query.Keys, upload.CandidateKey{Session: events[index].Session, Index: events[index].Index})
	}
	document, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	return callReplicas(ctx, c, func(ctx context.Context, address string) ([]upload.Decision, error) {
		var reply upload.DecisionReply
		err := c.sendRequest(ctx, http.MethodPost, address, upload.DecisionsPath, [][]byte{document}, &reply)
		if err == nil && len(reply.Decisions) != len(events) {
			err = fmt.Errorf("reply must have %d decisions, got %d", len(events), len(reply.Decisions))
		}
		return reply.Decisions, err
	})
}

// addAge returns entries as they are elapsed after their ages were measured.
func addAge(entries []upload.Entry, elapsed time.Duration) []upload.Entry {
	entries = slices.Clone(entries)
	for index := range entries {
		if candidate := &entries[index].Candidate; entries[index].IsCandidate() {
			candidate.MinEndAge, candidate.MaxEndAge, candidate.SpoolDelay = candidate.MinEndAge+elapsed, candidate.MaxEndAge+elapsed, candidate.SpoolDelay+elapsed
		} else {
			entries[index].Source.Age += elapsed
		}
	}
	return entries
}

// uploadEntries takes entries whose ages were measured at startTime.
func (c *originClient) uploadEntries(ctx context.Context, entries []upload.Entry, segments [][]byte, startTime time.Time) (upload.Result, error) {
	path := upload.EntriesPath
	if entries[0].IsCandidate() {
		path = upload.CandidatesPath
	}
	var mediaDuration time.Duration
	for index := range entries {
		mediaDuration += entries[index].Duration
	}
	return callWithHedge(ctx, c, max(mediaDuration/2, minHedgeDelay), func(ctx context.Context, address string) (upload.Result, error) {
		manifest, err := upload.EncodeManifest(addAge(entries, time.Since(startTime)))
		if err != nil {
			return upload.Result{}, err
		}
		body := append([][]byte{manifest}, segments...)
		var result upload.Result
		if err := c.sendRequest(ctx, http.MethodPost, address, path, body, &result); err != nil {
			return result, err
		}
		isComplete := result.SavedCount == len(entries)
		if result.SavedCount < 0 || result.SavedCount > len(entries) || isComplete != (result.Outcome == upload.Saved) ||
			entries[0].IsCandidate() && len(result.Decisions) != result.SavedCount {
			return result, fmt.Errorf("result %+v is inconsistent with an upload of %d entries", result, len(entries))
		}
		return result, nil
	})
}

// sendRequest sends the concatenation of body, and decodes the reply into result unless that is nil.
func (c *originClient) sendRequest(ctx context.Context, method, address, path string, body [][]byte, result any) error {
	watchedCtx, endRequest := c.watchProgress(ctx, address)
	defer endRequest()
	request, err := http.NewRequestWithContext(watchedCtx, method, "https://"+address+path, nil)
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
		request.Header.Set(upload.ProgressHeader, "1")
	}
	document, err := httpcall.FetchBody(c.httpClient, markBacklog(request), maxReplyLength, http.StatusNoContent)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(document, result)
}
