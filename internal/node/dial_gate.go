package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

// dialGate lets a request wait for the connection of an unanswered one to the same peer, before it opens its own.
// A TLS handshake costs as much as ten small requests, and the edges of one machine would all start theirs at once.
type dialGate struct {
	// delay is 0 for a gate that is always open.
	delay time.Duration

	mutex            sync.Mutex
	unansweredCounts map[string]int
}

// gatedRequestKey holds the context of a request that must wait. Unlike the dial's own, it ends with the request.
type gatedRequestKey struct{}

func (g *dialGate) sendRequest(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	if g.delay > 0 {
		defer g.addUnanswered(request.URL.Host, -1)
		if ctx := request.Context(); g.addUnanswered(request.URL.Host, 1) > 1 {
			request = request.WithContext(context.WithValue(ctx, gatedRequestKey{}, ctx))
		}
	}
	return transport.RoundTrip(request)
}

func (g *dialGate) addUnanswered(address string, change int) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := g.unansweredCounts[address] + change
	if g.unansweredCounts[address] = count; count == 0 {
		delete(g.unansweredCounts, address)
	}
	return count
}

// waitBeforeDial returns an error if the request for which dialContext was created has ended meanwhile.
func (g *dialGate) waitBeforeDial(dialContext context.Context) error {
	if requestContext, isGated := dialContext.Value(gatedRequestKey{}).(context.Context); isGated {
		return wait.Sleep(requestContext, g.delay)
	}
	return nil
}
