package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// StallTimeout ends a request that makes no progress: no response header, no body byte or no accepted
	// write. It is a backstop for dead and paused peers; a caller that must fail over sooner uses its context.
	StallTimeout = 15 * time.Second
	// connectTimeout covers TCP and TLS handshakes with two SYN retransmissions.
	connectTimeout = 5 * time.Second
	// maxIdleConnectionsPerPeer keeps a warm connection for each of a burst of concurrent segment fetches.
	maxIdleConnectionsPerPeer = 64
	maxIdleConnections        = 1024
	// clientIdleTimeout is below serverIdleTimeout, so that a request never races the server's close.
	clientIdleTimeout = 90 * time.Second
	// identityRefreshInterval keeps a burst of connections from reading the same files.
	identityRefreshInterval = time.Second
)

// ErrStalled is returned by a read of a response body that received no byte for StallTimeout.
var ErrStalled = fmt.Errorf("the peer sent no data for %v", StallTimeout)

// ErrOverloaded means that a node has closed a connection before its handshake, so the request was not sent.
var ErrOverloaded = errors.New("the node closed the connection, as it does while overloaded")

// NewClient returns a mutual TLS client with the credential of role, for programs that are not nodes.
// Request URLs have the form https://ADDRESS/PATH. A nil network means SystemNetwork.
// New connections use the current files of the secrets directory, so a publisher follows a rotation without a restart.
func NewClient(deployment *config.Config, role pki.Role, network Network) (*http.Client, error) {
	directory := secrets.Directory(deployment.SecretsDirectory)
	identity, err := directory.ReadIdentity(role)
	if err != nil {
		return nil, err
	}
	refresh := rate.Sometimes{Interval: identityRefreshInterval}
	var current atomic.Pointer[state]
	current.Store(&state{config: deployment, identity: identity})
	return newClient(getNetworkOrDefault(network), role, func() *state {
		refresh.Do(func() {
			// While the files are being replaced they may not match, and the previous identity stays in use.
			if identity, err := directory.ReadIdentity(role); err == nil {
				current.Store(&state{config: deployment, identity: identity})
			}
		})
		return current.Load()
	}), nil
}

func getNetworkOrDefault(network Network) Network {
	if network == nil {
		return SystemNetwork{}
	}
	return network
}

// newClient uses HTTP/1.1: each concurrent request has its own connection, so a large segment never
// delays a heartbeat. See journal/node-transport.md.
func newClient(network Network, role pki.Role, getState func() *state) *http.Client {
	backoff := dialBackoff{retryTimes: map[string]time.Time{}}
	transport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			if role == pki.RoleAdmin || role == pki.RoleMonitor {
				return dialTLS(ctx, network, getState(), address)
			}
			if httpcall.GetPool(ctx) == httpcall.ControlPoolIndex {
				return dialTLS(ctx, network, getState(), address, probeProtocol)
			}
			return backoff.dialPeer(address, func() (net.Conn, error) { return dialTLS(ctx, network, getState(), address, dataProtocol) })
		},
		DisableCompression:    true,
		MaxIdleConns:          maxIdleConnections,
		MaxIdleConnsPerHost:   maxIdleConnectionsPerPeer,
		IdleConnTimeout:       clientIdleTimeout,
		ResponseHeaderTimeout: StallTimeout,
		ExpectContinueTimeout: time.Second,
	}
	if role == pki.RolePublisher {
		// An upload can stay in the network's buffers for longer, so the publisher times its requests by the replica's reports.
		transport.ResponseHeaderTimeout = 0
	}
	return &http.Client{Transport: stallTransport{httpcall.NewPoolTransport(transport)}}
}

// dialTLS requires the server to hold the certificate of the role and node that are configured for address.
func dialTLS(ctx context.Context, network Network, current *state, address string, protocols ...string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := network.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tlsConfig := current.identity.NewClientConfig(pki.AnyNodeServerName)
	tlsConfig.NextProtos = protocols
	if peer, isConfigured := current.config.FindNodeByAddress(address); isConfigured {
		tlsConfig.ServerName = peer.Role.GetServerName()
		tlsConfig.VerifyConnection = func(handshake tls.ConnectionState) error {
			return pki.CheckNodeName(handshake.PeerCertificates[0], peer.Name)
		}
	}
	tlsConnection := tls.Client(connection, tlsConfig)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		connection.Close()
		if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return tlsConnection, nil
}

// stallTransport applies StallTimeout to each read of a response body.
type stallTransport struct {
	*httpcall.PoolTransport
}

func (t stallTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return nil, fmt.Errorf("node requests must use the scheme https, got %q", request.URL.Scheme)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.PoolTransport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	timer := time.AfterFunc(StallTimeout, func() { cancel(ErrStalled) })
	timer.Stop()
	response.Body = &stallBody{body: response.Body, timer: timer, cancel: cancel}
	return response, nil
}

type stallBody struct {
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (b *stallBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(StallTimeout)
	defer b.timer.Stop()
	return b.body.Read(buffer)
}

func (b *stallBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
