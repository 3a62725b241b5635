package testutil

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"
)

// HandlerTransport is an http.RoundTripper that calls handlers in memory, so it works on simulated time. The zero value refuses every request.
type HandlerTransport struct {
	// Delay applies in each direction.
	Delay    time.Duration
	handlers sync.Map
}

// HangingHandler never answers, like a paused or partitioned node.
var HangingHandler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })

// SetHandler makes handler answer the requests for host, or refuses them if it is nil. The answers of the previous handler are lost.
func (t *HandlerTransport) SetHandler(host string, handler http.Handler) {
	t.handlers.Store(host, &handler)
}

// RoundTrip implements http.RoundTripper.
func (t *HandlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(t.Delay)
	stored, _ := t.handlers.Load(request.URL.Host)
	handler, _ := stored.(*http.Handler)
	if handler == nil || *handler == nil {
		return nil, errors.New("connection refused")
	}
	recorder := httptest.NewRecorder()
	(*handler).ServeHTTP(recorder, request.Clone(request.Context()))
	if current, _ := t.handlers.Load(request.URL.Host); current != stored {
		<-request.Context().Done()
	}
	time.Sleep(t.Delay)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}
