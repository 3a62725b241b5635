package dualstack

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
)

// ListenerOpener is implemented by *net.ListenConfig.
type ListenerOpener interface {
	Listen(ctx context.Context, network, address string) (net.Listener, error)
}

// GetLocalAddress returns the address of a TCP listener in the form that Resolve uses.
func GetLocalAddress(listener net.Listener) netip.AddrPort {
	return netip.MustParseAddrPort(listener.Addr().String())
}

// ListenTCP is like config.Listen, but accepts connections on each local address that Resolve returns.
func ListenTCP(ctx context.Context, config ListenerOpener, address string) (net.Listener, error) {
	addresses, err := Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	var listeners []net.Listener
	err = bindAll(addresses, func(local netip.AddrPort) (uint16, error) {
		listener, err := config.Listen(ctx, "tcp", local.String())
		if err != nil {
			return 0, err
		}
		listeners = append(listeners, listener)
		return GetLocalAddress(listener).Port(), nil
	})
	if err != nil {
		return nil, errors.Join(err, MergeListeners(listeners...).Close())
	}
	return MergeListeners(listeners...), nil
}

// MergeListeners returns a listener that accepts the connections of all listeners, and has the address of the first.
func MergeListeners(listeners ...net.Listener) net.Listener {
	if len(listeners) == 1 {
		return listeners[0]
	}
	merged := &mergedListener{listeners: listeners, results: make(chan connectionResult), closed: make(chan struct{})}
	for _, listener := range listeners {
		go merged.forwardConnections(listener)
	}
	return merged
}

type connectionResult struct {
	connection net.Conn
	err        error
}

type mergedListener struct {
	listeners []net.Listener
	results   chan connectionResult
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *mergedListener) forwardConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		select {
		case l.results <- connectionResult{connection, err}:
		case <-l.closed:
			if err == nil {
				connection.Close()
			}
			return
		}
	}
}

func (l *mergedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *mergedListener) Addr() net.Addr { return l.listeners[0].Addr() }

func (l *mergedListener) Close() (err error) {
	l.closeOnce.Do(func() { close(l.closed) })
	for _, listener := range l.listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}
