// Package dashboard serves a live web page about a deployment.
//
// It polls the origin replicas, shields and steering nodes, and only the edges that steering has lost, since it holds each other's
// load report. The load on the deployment does not depend on the number of open pages.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
)

//go:embed static/*.html static/*.css static/*.js
var staticFiles embed.FS

const (
	requestTimeout = 10 * time.Second
	// maxConnectionCount holds the six connections of each of about 40 browsers.
	maxConnectionCount = 256
	// longPollTimeout bounds the wait for the next poll.
	longPollTimeout = 3 * pollInterval
)

// Serve serves the dashboard of the deployment in the file at configPath on listener until ctx is cancelled, and closes
// listener. It follows changes of the file. The page has no authentication, so listener must be bound to a loopback address.
func Serve(ctx context.Context, listener net.Listener, configPath string) error {
	defer listener.Close()
	if !isLoopbackHost(listener.Addr().String()) {
		return fmt.Errorf("the dashboard has no authentication, so it must listen on a loopback address, got %s", listener.Addr())
	}
	nodes := &poller{configPath: configPath}
	if err := nodes.reloadConfig(); err != nil {
		return err
	}
	page := newPageHandler()
	server := &http.Server{Handler: page, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		pollDeployment(ctx, nodes, page)
		return server.Close()
	})
	group.Go(func() error {
		if err := server.Serve(connlimit.NewFairListener(listener, func() int { return maxConnectionCount })); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

func pollDeployment(ctx context.Context, nodes *poller, page *pageHandler) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for latest := new(overview.Overview); ; {
		pollTime := time.Now()
		statuses := nodes.pollNodes(ctx, latest.LostEdgeNames)
		if ctx.Err() == nil {
			latest = overview.Build(nodes.deployment.Regions, statuses)
			page.addOverview(pollTime, latest, nodes.configError)
		}
		select {
		case <-ctx.Done():
			nodes.requests.Wait()
			nodes.client.Close()
			return
		case <-ticker.C:
		}
	}
}

// pageHandler serves the static files and the views of the latest poll.
type pageHandler struct {
	mutex   sync.RWMutex
	monitor monitor
	// updated is closed by the next poll.
	updated chan struct{}
}

func newPageHandler() *pageHandler { return &pageHandler{updated: make(chan struct{})} }

func (h *pageHandler) addOverview(now time.Time, latest *overview.Overview, configError error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.monitor.addOverview(now, latest, configError)
	close(h.updated)
	h.updated = make(chan struct{})
}

func (h *pageHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Without this check, a web page could read the dashboard by pointing its own DNS name at 127.0.0.1.
	if !isLoopbackHost(request.Host) {
		http.Error(writer, "the Host header must be localhost or a loopback address", http.StatusForbidden)
		return
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		writer.Header().Set("Allow", "GET, HEAD")
		http.Error(writer, "the method must be GET or HEAD", http.StatusMethodNotAllowed)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	if request.URL.Path == "/view.json" {
		h.serveView(writer, request)
	} else {
		http.ServeFileFS(writer, request, staticFiles, path.Join("static", request.URL.Path))
	}
}

// serveView sends the view of the query's region and edge, from the first poll after the query's time.
func (h *pageHandler) serveView(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	shownTime, _ := strconv.ParseInt(query.Get("after"), 10, 64) // Without a time, any poll is new.
	if !h.waitForPoll(request.Context(), time.UnixMilli(shownTime+1)) {
		http.Error(writer, "the dashboard has not completed a new poll", http.StatusServiceUnavailable)
		return
	}
	h.mutex.RLock()
	built, isKnown := h.monitor.buildView(scopeKey{query.Get("region"), query.Get("edge")})
	h.mutex.RUnlock()
	if !isKnown {
		http.Error(writer, "the deployment has no such region or edge", http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(built) // An error means that the browser has disconnected.
}

// waitForPoll reports whether there is a poll from minTime or later, or one completes within longPollTimeout.
func (h *pageHandler) waitForPoll(ctx context.Context, minTime time.Time) bool {
	h.mutex.RLock()
	latestTime, updated := h.monitor.latestTime, h.updated
	h.mutex.RUnlock()
	if !latestTime.Before(minTime) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, longPollTimeout)
	defer cancel()
	select {
	case <-updated:
		return true
	case <-ctx.Done():
		return false
	}
}

func isLoopbackHost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
