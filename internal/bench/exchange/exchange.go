// Package exchange carries data between the machines of one benchmark run, over mutual TLS:
// append-only logs of observations, and streams of viewers. It carries no command.
package exchange

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	pathPrefix    = "/v1/logs/"
	retryInterval = 200 * time.Millisecond
	// shutdownTimeout lets followers receive the end of a log.
	shutdownTimeout = 3 * time.Second
)

// Server publishes one machine's logs.
type Server struct {
	mux    *http.ServeMux
	server *http.Server
}

// Listen starts a Server. identity must be that of a node role, and clients need a certificate of the same deployment.
func Listen(ctx context.Context, address netip.AddrPort, identity *pki.Identity) (*Server, error) {
	listener, err := node.SystemNetwork{}.Listen(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	server := &http.Server{Handler: mux, ReadHeaderTimeout: node.StallTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go server.Serve(tls.NewListener(listener, identity.NewServerConfig())) //nolint:errcheck // Close ends it.
	return &Server{mux: mux, server: server}, nil
}

// Close stops the server once the followers of closed logs have received them.
func (s *Server) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		s.server.Close()
	}
}

// PublishLog serves source under name, as one line of JSON per item.
func PublishLog[T any](server *Server, name string, source *Log[T]) {
	server.mux.HandleFunc("GET "+pathPrefix+name, func(writer http.ResponseWriter, request *http.Request) {
		firstIndex, err := strconv.Atoi(request.FormValue("from"))
		if err != nil || firstIndex < 0 {
			http.Error(writer, fmt.Sprintf("from must be an index, got %q", request.FormValue("from")), http.StatusBadRequest)
			return
		}
		// A failed write cancels the request's context, which ends Follow.
		if source.Follow(request.Context(), firstIndex, func(item T) {
			_ = json.NewEncoder(writer).Encode(item)
			_ = http.NewResponseController(writer).Flush()
		}) != nil {
			panic(http.ErrAbortHandler) // A clean end of the response would mean that the log is closed.
		}
	})
}

// Follow is Log.Follow for the log name at address. It reconnects until the log or ctx ends.
func Follow[T any](ctx context.Context, client *http.Client, address netip.AddrPort, name string, handle func(T)) error {
	for itemCount := 0; ; {
		url := fmt.Sprintf("https://%s%s%s?from=%d", address, pathPrefix, name, itemCount)
		err := readItems(ctx, client, url, func(item T) {
			itemCount++
			handle(item)
		})
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("read the %s of %s: %w", name, address, errors.Join(ctx.Err(), err))
		}
	}
}

func readItems[T any](ctx context.Context, client *http.Client, url string, handle func(T)) error {
	body, err := httpcall.OpenURL(ctx, client, url)
	if err != nil {
		return err
	}
	defer body.Close()
	return decodeItems(body, handle)
}

func decodeItems[T any](input io.Reader, handle func(T)) error {
	for decoder := json.NewDecoder(input); ; {
		var item T
		if err := decoder.Decode(&item); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handle(item)
	}
}
