package viewerhttp

import (
	"fmt"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/connlimit"
)

const (
	// maxOverheadFraction of the capacity is for writes that follow no WaitToWrite: handshakes, headers and error responses.
	// Any client can cause them, and without a limit their charges would silence the UDP viewers.
	maxOverheadFraction = 0.25
	// A write that would wait longer than maxOverheadDelay fails, so that its viewer turns to another edge.
	maxOverheadDelay = 3 * time.Second
	// maxAnonymousLength covers what a viewer is sent between the TLS handshake's flight and its
	// first authenticated response: session tickets, a preflight response and some refusals.
	maxAnonymousLength = 4 << 10
)

var errOverheadDelay = fmt.Errorf("the budget for handshakes, headers and errors has no room within %v", maxOverheadDelay)

// overheadClient identifies the connections whose writes queue behind each other.
// The zero value stands for all that were sent over maxAnonymousLength bytes without a credential.
type overheadClient struct {
	owner           string
	isAuthenticated bool
}

// countAnonymousBytes takes length bytes of overhead before SetOwner, and reports whether the connection has exceeded maxAnonymousLength.
func (c *viewerConnection) countAnonymousBytes(length int) bool {
	return c.hasWritten.Swap(true) && c.anonymousLength.Add(int64(length)) > maxAnonymousLength
}

// clientLocks has a lock for each client with a write in progress. The zero value is ready for use.
type clientLocks struct {
	mutex sync.Mutex
	locks map[overheadClient]*clientLock
}

type clientLock struct {
	semaphore      chan struct{}
	referenceCount int
}

// addReferences changes the reference count of the client's lock by delta, and returns its semaphore.
func (l *clientLocks) addReferences(client overheadClient, delta int) chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lock := l.locks[client]
	if lock == nil {
		if l.locks == nil {
			l.locks = map[overheadClient]*clientLock{}
		}
		lock = &clientLock{semaphore: make(chan struct{}, 1)}
		l.locks[client] = lock
	}
	if lock.referenceCount += delta; lock.referenceCount == 0 {
		delete(l.locks, client)
	}
	return lock.semaphore
}

// waitForOverhead delays a write of length bytes for the part of it that WaitToWrite has not covered.
// Only one write of each client waits for the pacer, so clients are served in round-robin order.
func (m *Meter) waitForOverhead(connection *viewerConnection, length int) error {
	overheadLength := connection.account.consumeCredit(length)
	if overheadLength == 0 {
		return nil
	}
	now := time.Since(m.options.Epoch)
	isOverLimit := !connection.isAuthenticated.Load() && connection.countAnonymousBytes(overheadLength)
	if m.overheadPacer.GetSendTime() <= now { // No write waits, so this one takes nobody's turn.
		m.chargeOverhead(now, overheadLength)
		return nil
	}
	client, deadline := overheadClient{}, now+maxOverheadDelay
	if !isOverLimit {
		client.owner, client.isAuthenticated = connection.Conn.(*connlimit.Conn).GetOwner()
	}
	semaphore := m.overheadLocks.addReferences(client, 1)
	defer m.overheadLocks.addReferences(client, -1)
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
	case <-time.After(maxOverheadDelay):
		return errOverheadDelay
	}
	if m.overheadPacer.GetSendTime() > deadline {
		return errOverheadDelay
	}
	m.chargeOverhead(time.Since(m.options.Epoch), overheadLength)
	return nil
}

// chargeOverhead returns when a write with length bytes of overhead fits the budget.
func (m *Meter) chargeOverhead(now time.Duration, length int) {
	m.overheadPacer.SetCapacity(maxOverheadFraction * m.options.Pacer.GetCapacity())
	time.Sleep(m.overheadPacer.Charge(now, length+packetHeaderLength) - now)
}
