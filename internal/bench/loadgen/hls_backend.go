package loadgen

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// placementTimeout is the backend's wait for one steering node, as docs/guides/hls.md recommends.
	placementTimeout    = 300 * time.Millisecond
	placementRetryDelay = time.Second
)

// requestPlacement replaces v.joinURLs by those that the broadcaster's backend gets from steering. The
// backend is in the viewer's region, and the viewer asks it in one round trip on an open connection.
func (v *hlsViewer) requestPlacement(ctx context.Context) {
	v.mutex.Lock()
	delay := v.link.GetRTT() + v.link.GetJitter()
	v.mutex.Unlock()
	for ; wait.Sleep(ctx, delay) == nil; delay = placementRetryDelay {
		for _, joinURL := range v.joinURLs {
			callCtx, cancel := context.WithTimeout(ctx, placementTimeout)
			// The URL's region and network take precedence over the address.
			urls, err := hlsplayer.RequestPlacement(callCtx, v.shard.backendClient, strings.Replace(joinURL, "index.m3u8?", "placement?address=192.0.2.1&", 1), v.shard.backendToken)
			if cancel(); err == nil {
				v.joinURLs, v.localURLCount = urls, 1
				return
			}
			if refusal, hasAnswered := errors.AsType[*httpcall.StatusError](err); hasAnswered && refusal.StatusCode == http.StatusServiceUnavailable {
				v.handleEvent(&hlsplayer.Event{Kind: hlsplayer.EventRefusal}, min(v.shard.getTime(), v.visit.leave))
				break
			}
		}
	}
}
