package feed

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// levelHeader holds the level of a shield that reads from another shield.
	levelHeader = "Spillway-Level"
	// minForwardedAdvance is the advance of the confirmation that such a client gets at once. With heartbeats
	// alone, each level would add HeartbeatInterval to the age, and an edge would be stale on the second.
	minForwardedAdvance = 50 * time.Millisecond
)

type levelTransport struct {
	base  http.RoundTripper
	level string
}

func (t levelTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(levelHeader, t.level)
	return t.base.RoundTrip(request)
}

// NewLevelClient returns a client that shares the connections of base, and states level to a LevelGuard.
func NewLevelClient(base *http.Client, level int) *http.Client {
	return &http.Client{Transport: levelTransport{base.Transport, strconv.Itoa(level)}}
}

// LevelGuard lets a shield serve only shields of a higher level than its own. Shields with different configurations
// therefore form no cycle, in which fetches would wait for each other and a confirmation would never expire.
// The zero value has level 0.
type LevelGuard struct {
	mutex sync.Mutex
	level int
	// lifetime ends when the level rises. It is nil until a request needs it.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// SetLevel cancels the requests in progress if the level rises.
func (g *LevelGuard) SetLevel(level int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if level > g.level && g.lifetime != nil {
		g.endLifetime()
		g.lifetime = nil
	}
	g.level = level
}

func (g *LevelGuard) getLevel() (int, context.Context) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lifetime == nil {
		g.lifetime, g.endLifetime = context.WithCancel(context.Background())
	}
	return g.level, g.lifetime
}

// WrapHandlers passes the requests of shields that g accepts to shieldHandler, and those of other nodes to handler.
func (g *LevelGuard) WrapHandlers(handler, shieldHandler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		text := request.Header.Get(levelHeader)
		if text == "" {
			handler.ServeHTTP(writer, request)
			return
		}
		level, lifetime := g.getLevel()
		if clientLevel, err := strconv.Atoi(text); err != nil || clientLevel <= level {
			http.Error(writer, fmt.Sprintf("%s must be above %d, got %q", levelHeader, level, text), http.StatusConflict)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(lifetime, cancel)()
		shieldHandler.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// waitForUpdate returns when changed is closed or heartbeat fires, or for a shield when the confirmation is
// minForwardedAdvance past sentTime. It returns false if the client has left.
func (h *handler) waitForUpdate(request *http.Request, changed <-chan struct{}, heartbeat <-chan time.Time, sentTime time.Time) bool {
	for window := h.source.GetWindow(); ; {
		var confirmed <-chan struct{}
		if request.Header.Get(levelHeader) != "" {
			if confirmed = window.watchConfirmations(); window.GetStatus().ConfirmedTime.Sub(sentTime) >= minForwardedAdvance {
				return request.Context().Err() == nil
			}
		}
		select {
		case <-confirmed:
			continue
		case <-changed:
		case <-heartbeat:
		case <-request.Context().Done():
		}
		return request.Context().Err() == nil
	}
}
