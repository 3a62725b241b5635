// Package impair emulates the network between servers inside a node's process:
// region round-trip times, partitions, and delayed or dropped load reports.
//
// The dialing side impairs both directions of each TCP connection, because only
// it knows both ends. The launcher writes each new Conditions value to the
// process's standard input as one line of JSON.
package impair

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// FlagName is the hidden flag that makes a command read Conditions from standard input.
const FlagName = "impair-from-stdin"

// Conditions is the complete state of one process's emulated network.
// Peers are identified by their mutual TLS addresses.
type Conditions struct {
	// RTTs is the round-trip time added to each peer. It is read when a connection is made.
	RTTs map[string]time.Duration `json:"rtts,omitempty"`
	// MayPartition must be set from the start if Partitions will ever be.
	// Without it, a connection without added delay is a plain socket.
	MayPartition bool        `json:"may_partition,omitempty"`
	Partitions   []Partition `json:"partitions,omitempty"`

	ReportDelay  time.Duration `json:"report_delay,omitempty"`
	DropsReports bool          `json:"drops_reports,omitempty"`
}

// Partition separates some processes from all others.
type Partition struct {
	Addresses []string `json:"addresses"`
	// IsInside is set if the process itself is among those separated.
	IsInside bool `json:"is_inside,omitempty"`
}

func (c *Conditions) isReachable(address string) bool {
	return !slices.ContainsFunc(c.Partitions, func(partition Partition) bool {
		return slices.Contains(partition.Addresses, address) != partition.IsInside
	})
}

// Emulator is a node.Network that applies Conditions to the connections that it dials.
type Emulator struct {
	node.Network

	mutex      sync.Mutex
	conditions *Conditions
	// changed is closed and replaced whenever conditions is.
	changed chan struct{}
}

// Follow returns an Emulator that applies each Conditions value in control.
// It waits for the first one, so that no connection is made without it.
func Follow(control io.Reader, network node.Network) (*Emulator, error) {
	decoder := json.NewDecoder(control)
	emulator := &Emulator{Network: network, conditions: new(Conditions), changed: make(chan struct{})}
	if err := decoder.Decode(emulator.conditions); err != nil {
		return nil, fmt.Errorf("read network conditions: %w", err)
	}
	go func() {
		for conditions := new(Conditions); decoder.Decode(conditions) == nil; conditions = new(Conditions) {
			emulator.setConditions(conditions)
		}
	}()
	return emulator, nil
}

func (e *Emulator) setConditions(conditions *Conditions) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.changed)
	e.conditions, e.changed = conditions, make(chan struct{})
}

func (e *Emulator) getConditions() (conditions *Conditions, changed <-chan struct{}) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.conditions, e.changed
}

// DialContext connects after one round trip. Across a partition it waits, as for a lost SYN.
func (e *Emulator) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conditions, _ := e.getConditions()
	rtt := conditions.RTTs[address]
	if err := e.waitForDelivery(ctx, address, time.Now().Add(rtt)); err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	socket, err := e.Network.DialContext(ctx, network, address)
	if err != nil || rtt == 0 && !conditions.MayPartition {
		return socket, err
	}
	return e.wrapConnection(socket, address, rtt/2), nil
}

// waitForDelivery returns once arrivalTime has passed and address is reachable.
func (e *Emulator) waitForDelivery(ctx context.Context, address string, arrivalTime time.Time) error {
	// Data that is already due is delivered even if ctx is done.
	if delay := time.Until(arrivalTime); delay > 0 && wait.Sleep(ctx, delay) != nil {
		return ctx.Err()
	}
	for {
		conditions, changed := e.getConditions()
		if conditions.isReachable(address) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
