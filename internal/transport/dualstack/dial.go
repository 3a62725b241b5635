package dualstack

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookupTimeout is how long a connection waits for the resolver if the name has resolved before.
	lookupTimeout = 100 * time.Millisecond
	// attemptDelay precedes the attempt at the next address (RFC 8305).
	attemptDelay = 250 * time.Millisecond
	maxHostCount = 1 << 16
)

// HostCache keeps the last addresses of host names, for use while the resolver fails or is slow.
// The zero value is ready, and it is safe for concurrent use.
type HostCache struct {
	// lookUp replaces the system's resolver in tests.
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	mutex  sync.Mutex
	hosts  map[string]*hostEntry
}

type hostEntry struct {
	// addresses is from the last lookup that succeeded, and err from the last one.
	addresses []netip.Addr
	err       error
	// lookupDone is closed by the lookup that began at startTime, and is nil between lookups.
	lookupDone chan struct{}
	startTime  time.Time
}

// ResolveHost returns the current addresses of host, or else its last ones.
func (c *HostCache) ResolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal}, nil
	}
	entry, initial := c.startLookup(context.WithoutCancel(ctx), host)
	var timeout <-chan time.Time
	if len(initial.addresses) > 0 {
		if initial.err != nil {
			return initial.addresses, nil
		}
		timeout = time.After(time.Until(initial.startTime.Add(lookupTimeout)))
	}
	select {
	case <-initial.lookupDone:
	case <-timeout:
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(entry.addresses) == 0 {
		return nil, entry.err
	}
	return entry.addresses, nil
}

// startLookup starts one unless one is running, and returns the entry of host and a copy of it.
func (c *HostCache) startLookup(ctx context.Context, host string) (*hostEntry, hostEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hosts == nil || len(c.hosts) > maxHostCount {
		c.hosts = map[string]*hostEntry{}
	}
	entry := cmp.Or(c.hosts[host], &hostEntry{})
	if c.hosts[host] = entry; entry.lookupDone == nil {
		entry.lookupDone, entry.startTime = make(chan struct{}), time.Now()
		go c.updateEntry(ctx, host, entry)
	}
	return entry, *entry
}

func (c *HostCache) updateEntry(ctx context.Context, host string, entry *hostEntry) {
	lookUp := c.lookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupNetIP
	}
	addresses, err := lookUp(ctx, "ip", host)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.err = err; err == nil {
		entry.addresses = addresses
	}
	close(entry.lookupDone)
	entry.lookupDone = nil
}

// Dial is dialer.DialContext with the addresses of ResolveHost.
func (c *HostCache) Dial(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := c.ResolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return dialFirst(ctx, addresses, func(ctx context.Context, address netip.Addr) (net.Conn, error) {
		return dialer.DialContext(ctx, network, net.JoinHostPort(address.Unmap().String(), port))
	})
}

// dialFirst returns the first connection to one of addresses. An attempt starts attemptDelay after the previous one, or after a failure.
func dialFirst(ctx context.Context, addresses []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (_ net.Conn, firstErr error) {
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan connectionResult, len(addresses))
	var hasWinner atomic.Bool
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go func(address netip.Addr) {
				if connection, err := dial(ctx, address); err == nil && hasWinner.Swap(true) {
					connection.Close()
				} else {
					results <- connectionResult{connection, err}
				}
			}(addresses[startedCount])
			startedCount, nextAttempt = startedCount+1, time.After(attemptDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			failedCount, firstErr = failedCount+1, cmp.Or(firstErr, result.err)
		case <-nextAttempt:
		}
	}
	return nil, firstErr
}
