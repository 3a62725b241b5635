// Package operations inspects and controls the running nodes of a deployment.
package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// requestTimeout covers a handshake and a request between continents.
	requestTimeout = 3 * time.Second
	// changeTimeout also covers an overloaded node, and the parsing of the largest configuration.
	changeTimeout = 15 * time.Second
	maxRetryDelay = time.Second
	// maxConcurrentRequests stays below the usual limit of 1,024 open files.
	maxConcurrentRequests = 256
	// maxResponseSize holds a steering node's status with several thousand edges.
	maxResponseSize = 16 << 20
	pollInterval    = 100 * time.Millisecond
)

// Client calls the administrative endpoints of nodes.
type Client struct {
	httpClient *http.Client
}

// NewClient returns a client with the credential of the first of roles that the secrets directory contains.
func NewClient(deployment *config.Config, roles ...pki.Role) (*Client, error) {
	var errs []error
	for _, role := range roles {
		httpClient, err := node.NewClient(deployment, role, nil)
		if err == nil {
			return &Client{httpClient: httpClient}, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// Close closes the client's connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetStatus returns the status of target.
func (c *Client) GetStatus(ctx context.Context, target config.Node) (node.Status, error) {
	var status node.Status
	body, err := c.sendRequest(ctx, http.MethodGet, target, node.StatusPath)
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return status, fmt.Errorf("decode status: %w", err)
	}
	if status.Name != target.Name {
		return node.Status{}, fmt.Errorf("the node at %s is named %q", target.Address, status.Name)
	}
	return status, nil
}

func (c *Client) sendToNodes(ctx context.Context, method string, targets []config.Node, path string) error {
	return runOnNodes(targets, func(_ int, target config.Node) error {
		_, err := c.sendRequest(ctx, method, target, path)
		return err
	})
}

// sendRequest returns the body of a successful response. An overloaded node cannot tell an operator's
// connection from others before the handshake, so a refused one is repeated.
func (c *Client) sendRequest(ctx context.Context, method string, target config.Node, path string) ([]byte, error) {
	timeout := changeTimeout
	if path == node.StatusPath {
		timeout = requestTimeout
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no response within %v", timeout))
	defer cancel()
	for delay := pollInterval; ; delay = min(2*delay, maxRetryDelay) {
		body, err := c.attemptRequest(ctx, method, target, path)
		if !errors.Is(err, node.ErrOverloaded) || wait.Sleep(ctx, delay/2+rand.N(delay)) != nil {
			return body, err
		}
	}
}

func (c *Client) attemptRequest(ctx context.Context, method string, target config.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+target.Address+node.AddRecipient(path, target.Name), nil)
	if err != nil {
		return nil, err
	}
	body, err := httpcall.FetchBody(c.httpClient, request, maxResponseSize, http.StatusAccepted, http.StatusNoContent)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return nil, urlError.Err
	}
	return body, err
}

// runOnNodes calls operation for all targets concurrently, and joins the errors in the order of targets.
func runOnNodes(targets []config.Node, operation func(index int, target config.Node) error) error {
	errs := make([]error, len(targets))
	runConcurrently(len(targets), maxConcurrentRequests, func(index int) {
		if err := operation(index, targets[index]); err != nil {
			errs[index] = fmt.Errorf("%s: %w", targets[index].Name, err)
		}
	})
	return errors.Join(errs...)
}

// runConcurrently calls operation for each index below count, at most limit at a time.
func runConcurrently(count, limit int, operation func(index int)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error {
			operation(index)
			return nil
		})
	}
	_ = group.Wait() // No operation returns an error.
}
