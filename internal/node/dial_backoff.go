package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// A peer that has refused a connection gets the next after a random time of at most maxDialBackoff.
const maxDialBackoff = 4 * time.Second

// dialBackoff allows one handshake at a time with a peer whose NodeGate has refused one, because each refusal takes its CPU time.
type dialBackoff struct {
	mutex sync.Mutex
	// retryTimes has an element for each address whose last handshake was refused.
	retryTimes map[string]time.Time
}

func (b *dialBackoff) dialPeer(address string, dial func() (net.Conn, error)) (net.Conn, error) {
	startTime := time.Now()
	b.mutex.Lock()
	retryTime, wasRefused := b.retryTimes[address]
	if wasRefused && !startTime.Before(retryTime) {
		b.retryTimes[address] = startTime.Add(connectTimeout)
	}
	b.mutex.Unlock()
	if startTime.Before(retryTime) {
		return nil, fmt.Errorf("last TLS handshake with %s: %w", address, ErrOverloaded)
	}
	connection, err := dial()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A peer that exits resets a handshake too, but without that wait.
	if errors.Is(err, ErrOverloaded) && time.Since(startTime) >= maxHandshakeWait {
		b.retryTimes[address] = time.Now().Add(rand.N(maxDialBackoff) + 1)
	} else {
		delete(b.retryTimes, address)
	}
	return connection, err
}
