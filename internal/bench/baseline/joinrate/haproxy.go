package joinrate

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// HAProxy bounds loads by the requests in flight through it, so it must proxy
// each request. It gets every advantage that this allows: no TLS, persistent
// connections on both sides, no log, and edges that answer with an empty body.
const (
	sharedConfig = `
global
  nbthread %d
defaults
  mode http
  timeout connect 5s
  timeout client 30s
  timeout server 30s
  http-reuse always
frontend entry
`
	tokenRules = `  http-request set-var(txn.token) http_auth_bearer
  http-request deny unless { var(txn.token),jwt_verify(HS256,%q) -m int 1 }
  http-request set-var(txn.now) date
  http-request deny unless { var(txn.token),jwt_payload_query('$.exp','int'),sub(txn.now) -m int gt 0 }
`
	balanceRules = `  default_backend edges
backend edges
  balance uri
  hash-type consistent
  hash-balance-factor 125
`
	// maxConnectionCount is where HAProxy's rate peaks; with 256 it is a third lower.
	maxConnectionCount = 64
	redialDelay        = 50 * time.Millisecond
)

// measureHAProxy runs one HAProxy as the balancer, and another on the client cores as its edges.
func (c *comparison) measureHAProxy(ctx context.Context, checksTokens bool) (testbed.Figures, error) {
	tokenKey := rand.Text() + rand.Text() // HAProxy takes its key as text.
	if err := c.mintTokens([]byte(tokenKey)); err != nil {
		return nil, err
	}
	region := &c.cluster.Config.Regions[0]
	address := region.Steering[0].ViewerAddress
	var balancer, edges strings.Builder
	fmt.Fprintf(&balancer, sharedConfig+"  bind %s\n", 1, address)
	fmt.Fprintf(&edges, sharedConfig+"  http-request return status 204\n", runtime.GOMAXPROCS(0))
	if checksTokens {
		fmt.Fprintf(&balancer, tokenRules, tokenKey)
	}
	balancer.WriteString(balanceRules)
	for _, edge := range region.Edges {
		fmt.Fprintf(&balancer, "  server %s %s\n", edge.Name, edge.ViewerAddress)
		fmt.Fprintf(&edges, "  bind %s\n", edge.ViewerAddress)
	}
	edgeServer, err := c.startHAProxy(ctx, false, "edges.cfg", edges.String())
	if err != nil {
		return nil, err
	}
	defer edgeServer.Kill()
	server, err := c.startHAProxy(ctx, true, "balancer.cfg", balancer.String())
	if err != nil {
		return nil, err
	}
	defer server.Kill()
	return c.measureServer(ctx, server, min(c.Concurrency, maxConnectionCount), func(ctx context.Context, counts *outcomeCounts) error {
		for ctx.Err() == nil {
			if c.sendRequests(ctx, address, counts) != nil {
				counts.failedCount.Add(1)
				time.Sleep(redialDelay)
			}
		}
		return nil
	})
}

func (c *comparison) startHAProxy(ctx context.Context, isServer bool, fileName, configuration string) (*process.Process, error) {
	path := filepath.Join(c.cluster.GetDirectory(), fileName)
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		return nil, err
	}
	return c.startProgram(ctx, isServer, "haproxy", "-db", "-f", path)
}

// sendRequests sends one request at a time on one connection, until it fails or ctx ends.
func (c *comparison) sendRequests(ctx context.Context, address string, counts *outcomeCounts) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	reader := bufio.NewReader(connection)
	for {
		token := c.tokens[counts.getNextTokenIndex()]
		if _, err := fmt.Fprintf(connection, "GET /%s HTTP/1.1\r\nHost: steering\r\nAuthorization: Bearer %s\r\n\r\n", channelName, token); err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil || response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("got status %d, expected %d", response.StatusCode, http.StatusNoContent)
		}
		counts.placedCount.Add(1)
	}
}
