package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxHealthConnections = 16
	healthRequestTimeout = time.Second
)

// RegisterHealthChecks adds HealthPath and ReadinessPath to the mux of a listener without credentials. The answers give no reason.
func RegisterHealthChecks(mux *http.ServeMux, isReady func() bool) {
	for _, method := range []string{"GET ", "OPTIONS "} { // HAProxy's health check sends OPTIONS by default.
		mux.HandleFunc(method+HealthPath, serveHealth)
		mux.HandleFunc(method+ReadinessPath, func(writer http.ResponseWriter, request *http.Request) {
			if !isReady() {
				http.Error(writer, "not ready", http.StatusServiceUnavailable)
				return
			}
			serveHealth(writer, request)
		})
	}
}

// startHealthServer serves Options.HealthAddress. It shares no queue with viewers, so an orchestrator does not take a full edge for a dead one.
func (e *Environment) startHealthServer(ctx context.Context) (*http.Server, error) {
	listener, err := e.Network.Listen(ctx, "tcp", e.options.HealthAddress)
	if err != nil {
		return nil, fmt.Errorf("--health-address: %w", err)
	}
	mux := http.NewServeMux()
	RegisterHealthChecks(mux, e.IsReady)
	server := &http.Server{Handler: mux, ReadTimeout: healthRequestTimeout, WriteTimeout: healthRequestTimeout, MaxHeaderBytes: maxHeaderBytes}
	server.SetKeepAlivesEnabled(false)
	go func() { _ = server.Serve(netutil.LimitListener(listener, maxHealthConnections)) }() // Only Close ends it.
	return server, nil
}
