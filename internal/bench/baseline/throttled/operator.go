package throttled

import (
	"context"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	operatorInterval  = time.Second
	maxResponseLength = 16 << 20
)

// operator calls a node in turn for its status, its health and a reload, each on a new connection and without a retry.
type operator struct {
	callCount, failureCount int
	longestDuration         time.Duration
}

func (o *operator) callNode(ctx context.Context, client *http.Client, address string) {
	calls := [][2]string{{http.MethodGet, node.StatusPath}, {http.MethodGet, node.HealthPath}, {http.MethodPost, node.ReloadPath}}
	for wait.Sleep(ctx, operatorInterval) == nil {
		call, startTime := calls[o.callCount%len(calls)], time.Now()
		callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerTimeout)
		request, err := http.NewRequestWithContext(callCtx, call[0], "https://"+address+call[1], nil)
		if err == nil {
			request.Close = true
			_, err = httpcall.FetchBody(client, request, maxResponseLength, http.StatusNoContent)
		}
		if cancel(); err != nil {
			o.failureCount++
		}
		o.callCount, o.longestDuration = o.callCount+1, max(o.longestDuration, time.Since(startTime))
	}
}
