package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httplimit"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

const (
	// maxConnections allows 6 connections from each of 2,700 nodes.
	maxConnections    = 16384
	maxHeaderBytes    = 64 << 10
	serverIdleTimeout = 2 * clientIdleTimeout
	// shutdownTimeout is the time for responses in progress after the node's RunFunc has returned.
	shutdownTimeout = time.Second
	// errorLogInterval keeps a port scan or a misconfigured peer from filling the log.
	errorLogInterval = 10 * time.Second
)

// RunProcess runs a node as the main job of this process. SIGHUP reloads it.
func RunProcess(ctx context.Context, options Options, run RunFunc) error {
	reloadSignals := make(chan os.Signal, 1)
	process.NotifyReload(reloadSignals) // It lasts until the exit, because SIGHUP would otherwise discard the queued log.
	env, err := NewEnvironment(options)
	if err != nil {
		return err
	}
	// The heartbeats continue during the drain that follows ctx.
	supervisedCtx, disconnect := context.WithCancel(context.WithoutCancel(ctx))
	defer disconnect()
	if err := env.connectToSupervisor(supervisedCtx); err != nil {
		return err
	}
	done := make(chan struct{})
	defer close(done)
	go func() {
		for {
			select {
			case <-reloadSignals:
				_ = env.Reload() // Reload logs its error.
			case <-done:
				return
			}
		}
	}()
	return env.Run(ctx, run)
}

// Run calls run while it serves the mutual TLS listener. The listener stays open until run returns,
// so that a draining node is still reachable. Then the contexts of all requests are cancelled.
func (e *Environment) Run(ctx context.Context, run RunFunc) error {
	if e.options.HealthAddress != "" {
		healthServer, err := e.startHealthServer(ctx)
		if err != nil {
			return err
		}
		defer healthServer.Close()
	}
	listener, err := e.Network.Listen(ctx, "tcp", e.GetNode().ListenAddress)
	if err != nil {
		return fmt.Errorf("node %q: %w", e.Name, err)
	}
	e.Logger.Info("starting", "role", e.Role, "address", listener.Addr().String(), "version", telemetry.GetVersion())
	if err := checkCongestionControl(congestionControl); err != nil {
		e.Logger.Warn("TCP connections cannot use BBR, and will be slow on lossy links", "error", err)
	} else {
		e.metrics.hasBBR.Set(1)
	}
	e.logWarning()
	go resolvePeers(e.GetConfig(), e.Region)
	e.OnReload(func(deployment *config.Config) { go resolvePeers(deployment, e.Region) })
	runCtx, cancelRun := context.WithCancelCause(ctx)
	defer cancelRun(nil)
	if e.GetNode().ViewerAddress != "" {
		go e.followDatabases(runCtx)
	}
	e.Handle("POST "+StopPath, e.newStopHandler(cancelRun), pki.RoleAdmin)
	requestCtx, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	server := e.newServer(requestCtx)
	serveResult := make(chan error, 1)
	go func() {
		defer cancelRun(nil)
		limited := connlimit.NewFairListener(overload.NewClassifyingListener(observedListener{listener, e}, e.selectNodeGate), func() int { return e.FileBudget.NodeConnections })
		secure := httpsconn.NewServer(httpsconn.Options{TLSConfig: e.newServerTLSConfig(), ReportFailure: func(client net.Addr, err error) {
			server.ErrorLog.Printf("TLS handshake error from %s: %v", client, err)
		}})
		serveResult <- server.Serve(secure.NewListener(limited, StallTimeout))
	}()

	runErr := run(runCtx, e)

	e.SetReady(false)
	cancelRequests()
	shutDownServer(context.WithoutCancel(ctx), server)
	e.HTTPClient.CloseIdleConnections()
	if serveErr := <-serveResult; !errors.Is(serveErr, http.ErrServerClosed) {
		return errors.Join(runErr, serveErr)
	}
	return runErr
}

func (e *Environment) newServer(requestCtx context.Context) *http.Server {
	errorLog := &serverErrorLog{env: e, limiter: rate.Sometimes{Interval: errorLogInterval}}
	server := &http.Server{
		Handler:           http.HandlerFunc(e.routeRequest),
		BaseContext:       func(net.Listener) context.Context { return requestCtx },
		ReadHeaderTimeout: StallTimeout,
		IdleTimeout:       serverIdleTimeout,
		ErrorLog:          log.New(errorLog, "", 0),
	}
	httplimit.LimitHeaderLength(server, maxHeaderBytes)
	httplimit.LimitBodySilence(server, StallTimeout)
	httplimit.LimitFinalWrite(server, StallTimeout)
	httpsconn.ConfigureServer(server)
	return server
}

func (e *Environment) newServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return e.state.Load().identity.NewServerConfig(), nil
		},
	}
}

func shutDownServer(ctx context.Context, server *http.Server) {
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		server.Close()
	}
}

// serverErrorLog counts the messages of http.Server and logs a sample of them.
type serverErrorLog struct {
	env     *Environment
	limiter rate.Sometimes
}

func (l *serverErrorLog) Write(message []byte) (int, error) {
	l.env.metrics.connectionErrors.Inc()
	l.limiter.Do(func() { l.env.Logger.Warn("connection failed", "error", strings.TrimSpace(string(message))) })
	return len(message), nil
}
