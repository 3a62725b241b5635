package workload

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"
)

const (
	// placementHedgeDelay is the time after which docs/guides/hls-join.md has the backend ask the next steering node.
	placementHedgeDelay = 300 * time.Millisecond
	placementPath       = "placement?address=203.0.113.7"
)

// placeViewer asks the steering nodes as a broadcaster's backend does, and returns the viewer's URL followed by its fallbacks,
// and the choice of the node that has answered.
func (w *Workload) placeViewer(ctx context.Context, channel string, choice int) (urls []string, answeredChoice int, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type answer struct {
		urls   []string
		choice int
		err    error
	}
	answers := make(chan answer)
	for attempt := choice; ; attempt++ {
		go func() {
			urls, err := w.requestPlacement(ctx, strings.TrimSuffix(w.formatJoinURL(channel, attempt), "index.m3u8")+placementPath)
			if _, isResponse := errors.AsType[*statusError](err); err == nil || isResponse || errors.Is(err, errProtocol) {
				select {
				case answers <- answer{urls, attempt, err}:
				case <-ctx.Done():
				}
			}
		}()
		select {
		case first := <-answers:
			return first.urls, first.choice, first.err
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-time.After(placementHedgeDelay):
		}
	}
}

func (w *Workload) requestPlacement(ctx context.Context, url string) ([]string, error) {
	token, tokenErr := w.getBackendToken()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err := errors.Join(tokenErr, err); err != nil {
		return nil, errors.Join(errProtocol, err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	body, _, err := sendRequest(newHTTPClient(w.viewerTLS), request)
	if err != nil {
		return nil, err
	}
	var placement struct {
		URL          string
		FallbackURLs []string `json:"fallback_urls"`
	}
	if err := json.Unmarshal(body, &placement); err != nil {
		return nil, errors.Join(errProtocol, err)
	}
	return append([]string{placement.URL}, placement.FallbackURLs...), nil
}
