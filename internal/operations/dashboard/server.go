// Package dashboard serves a live web page about a deployment.
//
// It polls the origin replicas, shields and steering nodes, and no edge: steering already holds each edge's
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
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations"
)

//go:embed static/*.html static/*.css static/*.js
var staticFiles embed.FS

const (
	// pollTimeout keeps an unresponsive node from delaying the next poll.
	pollTimeout    = pollInterval * 3 / 4
	requestTimeout = 10 * time.Second
)

// Serve serves the dashboard of deployment on listener until ctx is cancelled, and closes listener.
// The page has no authentication, so listener must be bound to a loopback address.
func Serve(ctx context.Context, listener net.Listener, deployment *config.Config) error {
	defer listener.Close()
	if !isLoopbackHost(listener.Addr().String()) {
		return fmt.Errorf("the dashboard has no authentication, so it must listen on a loopback address, got %s", listener.Addr())
	}
	client, err := operations.NewClient(deployment, pki.RoleMonitor, pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer client.Close()
	var page pageHandler
	server := &http.Server{Handler: &page, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer server.Close()
		return pollDeployment(ctx, client, deployment, &page)
	})
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

func pollDeployment(ctx context.Context, client *operations.Client, deployment *config.Config, page *pageHandler) error {
	targets := slices.DeleteFunc(deployment.ListNodes(), func(node config.Node) bool { return node.Role == pki.RoleEdge })
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var polls aggregator
	for {
		pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		pollTime := time.Now()
		statuses := client.CollectStatuses(pollCtx, targets)
		cancel()
		if err := page.setSnapshot(polls.addPoll(deployment.Regions, statuses, pollTime)); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// pageHandler serves the static files and the latest snapshot.
type pageHandler struct {
	snapshotJSON atomic.Pointer[[]byte]
}

func (h *pageHandler) setSnapshot(latest snapshot) error {
	encoded, err := json.Marshal(latest)
	if err != nil {
		return fmt.Errorf("encode dashboard snapshot: %w", err)
	}
	h.snapshotJSON.Store(&encoded)
	return nil
}

func (h *pageHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Without this check, a web page could read the dashboard by pointing its own DNS name at 127.0.0.1.
	if !isLoopbackHost(request.Host) {
		http.Error(writer, "the Host header must be localhost or a loopback address", http.StatusForbidden)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	if request.URL.Path != "/snapshot.json" {
		http.ServeFileFS(writer, request, staticFiles, path.Join("static", request.URL.Path))
		return
	}
	encoded := h.snapshotJSON.Load()
	if encoded == nil {
		http.Error(writer, "the first poll is in progress", http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(*encoded) // An error means that the browser has disconnected.
}

func isLoopbackHost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
