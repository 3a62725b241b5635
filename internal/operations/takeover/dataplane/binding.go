package dataplane

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
)

// maxInstallationDelay leaves half of the tolerance for the kernel's clock, whose ticks last up to 10 ms.
const maxInstallationDelay = lease.FenceTolerance / 2

// State is what a kernel does for an address. The zero value fences it.
type State struct {
	// Expiry is when the kernel fences the address by itself.
	Expiry time.Time
	// IsHolder makes the machine answer ARP and neighbour discovery.
	IsHolder bool
	// Servers holds the destination of each bucket's packets, or zero for this machine. IsReturning exempts new connections.
	Servers     [lease.BucketCount]HardwareAddress
	IsReturning bool
	// Replicas get a copy of each SYN-ACK, and the first openingReplicaCount also of the client's packets and their acknowledgments until the server's first write.
	Replicas []HardwareAddress
	// WithholdsBacklogResets drops the resets of a closed listener's backlog. Unless a replica continues those connections, their clients wait for a timeout.
	WithholdsBacklogResets bool
	// HoldsOrphans sends the packets of unknown connections to CaptureOrphans, instead of resetting them.
	HoldsOrphans bool
	// PassesCloses suspends tcprepair.SetCloseWithheld.
	PassesCloses bool
}

// Binding is a service address that is local to this machine, behind an nftables table. Both outlive a process that is
// killed, so that the address stays fenced. It is not safe for concurrent use.
type Binding struct {
	link    *Link
	address netip.AddrPort
	isOwner bool
	batch   *nftables.Conn
	table   *nftables.Table
	// leases has an element with a timeout for each renewal. The rules look up that of generation.
	leases, servers, newConnections, orphans, openings *nftables.Set
	// copies counts the packets that the rules forward or mirror.
	copies     *nftables.CounterObj
	generation uint32
	state      State
}

// formatTablePrefix returns what precedes the address in a table's name, which has "_" for each ":" so that the nft program can parse it.
func formatTablePrefix(nodeName string) string { return "spillway-address/" + nodeName + "/" }

// NewBinding makes address local and fenced. nodeName is the local node that serves it. The caller must call Close.
func NewBinding(link *Link, nodeName string, address netip.AddrPort, isOwner bool) (*Binding, error) {
	// Closing a netlink socket after a deletion waits for an RCU grace period.
	batch, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, err
	}
	table := &nftables.Table{Family: nftables.TableFamilyNetdev, Name: formatTablePrefix(nodeName) + strings.ReplaceAll(address.Addr().String(), ":", "_")}
	connectionType := nftables.MustConcatSetType(getFamily(address.Addr()).addressType, nftables.TypeInetService)
	// Without IDs, the library would number the sets with a global counter that has no lock.
	b := &Binding{
		link: link, address: address, isOwner: isOwner, batch: batch, table: table, copies: &nftables.CounterObj{Table: table, Name: "copies"},
		leases:  &nftables.Set{Table: table, ID: 1, Name: "leases", KeyType: nftables.TypeMark, HasTimeout: true},
		servers: &nftables.Set{Table: table, ID: 2, Name: "servers", KeyType: nftables.TypeMark, IsMap: true, DataType: nftables.TypeEtherAddr},
		newConnections: &nftables.Set{
			Table: table, ID: 3, Name: "new_connections", Dynamic: true, Size: maxNewConnectionCount, HasTimeout: true, Timeout: newConnectionLifetime,
			KeyType: connectionType,
		},
		orphans:  &nftables.Set{Table: table, ID: 4, Name: "orphans", Dynamic: true, Size: maxOrphanCount, HasTimeout: true, Timeout: orphanLifetime, KeyType: connectionType},
		openings: &nftables.Set{Table: table, ID: 5, Name: "openings", Dynamic: true, Size: maxOpeningCount, HasTimeout: true, Timeout: OpeningLifetime, KeyType: connectionType},
	}
	if err := b.addTable(); err != nil {
		return nil, errors.Join(err, batch.CloseLasting())
	}
	if err := b.RestoreAddresses(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// addTable replaces the table with that of the zero State.
func (b *Binding) addTable() (err error) {
	b.addFence()
	for _, set := range []*nftables.Set{b.leases, b.servers, b.newConnections, b.orphans, b.openings} {
		err = errors.Join(err, b.batch.AddSet(set, nil))
	}
	b.batch.AddObj(b.copies)
	b.addOpeningRules()
	if err = errors.Join(err, b.batch.Flush()); err != nil {
		return fmt.Errorf("add the nftables table %s, which needs Linux 5.16: %w", b.table.Name, err)
	}
	return nil
}

// RestoreAddresses configures the address on the interfaces as the latest State requires.
func (b *Binding) RestoreAddresses() error {
	if b.address.Addr().Is4() {
		b.link.ignoreARPForHostScope()
	}
	return errors.Join(setAddress(loopbackIndex, b.address.Addr(), true), setAddress(b.link.Index, b.address.Addr(), b.state.IsHolder))
}

// RestoreTable installs the rules and the addresses of the latest State again, for link. The connections continue.
func (b *Binding) RestoreTable(link *Link) error {
	// After a refused batch, the previous socket can hold further errors.
	batch, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return err
	}
	previousBatch, state := b.batch, b.state
	defer func() { _ = previousBatch.CloseLasting() }() // It is not used again.
	b.link, b.batch, b.state = link, batch, State{}
	if err := b.addTable(); err != nil {
		return err
	}
	return errors.Join(b.SetState(state), b.RestoreAddresses())
}

// SetState makes only the changes from the previous state. After an error, the caller must call RestoreTable or Close.
func (b *Binding) SetState(state State) error {
	previous := b.state
	b.state = state
	if !state.Expiry.Equal(previous.Expiry) || state.IsHolder != previous.IsHolder {
		if err := b.addLease(); err != nil {
			return fmt.Errorf("renew the lease in the nftables table %s: %w", b.table.Name, err)
		}
	}
	if !slices.Equal(state.Replicas, previous.Replicas) {
		b.addMirrors(state.Replicas)
	}
	if state.WithholdsBacklogResets != previous.WithholdsBacklogResets {
		b.addBacklogRule(state.WithholdsBacklogResets)
	}
	if state.HoldsOrphans != previous.HoldsOrphans {
		b.addOrphanRules(state.HoldsOrphans)
	}
	if state.PassesCloses != previous.PassesCloses {
		b.addCloseRule(state.PassesCloses)
	}
	var err error
	if state.Servers != previous.Servers || state.IsReturning != previous.IsReturning || state.IsHolder != previous.IsHolder {
		err = b.addForwarding(&state)
	}
	if err = errors.Join(err, b.batch.Flush()); err != nil {
		return fmt.Errorf("change the nftables table %s: %w", b.table.Name, err)
	}
	if state.IsHolder == previous.IsHolder {
		return nil
	}
	return setAddress(b.link.Index, b.address.Addr(), state.IsHolder)
}

// addLease installs an element that expires with the state, and queues the rules that use it. Its timeout is relative, so a
// pause of this process before the system call would extend it. No rule therefore uses an element whose installation was slow.
func (b *Binding) addLease() error {
	for {
		startTime := time.Now()
		timeout := b.state.Expiry.Sub(startTime)
		if timeout < time.Millisecond {
			b.flushChains(servingChain, holdingChain)
			b.addRule(servingChain, applyVerdict(expr.VerdictDrop))
			return nil
		}
		b.generation++
		key := encodeUint32(b.generation)
		if err := errors.Join(b.batch.SetAddElements(b.leases, []nftables.SetElement{{Key: key, Timeout: timeout}}), b.batch.Flush()); err != nil {
			return err
		}
		if time.Since(startTime) > maxInstallationDelay {
			continue
		}
		isValid := slices.Concat(loadValue(key), lookUpValue(b.leases))
		b.flushChains(servingChain, holdingChain)
		b.addRule(servingChain, isValid, applyVerdict(expr.VerdictReturn))
		b.addRule(servingChain, applyVerdict(expr.VerdictDrop))
		if b.state.IsHolder {
			b.addRule(holdingChain, isValid, applyVerdict(expr.VerdictAccept))
		}
		return nil
	}
}

// TakeCopiedLength returns the bytes that the kernel has forwarded or mirrored since the previous call.
func (b *Binding) TakeCopiedLength() (int64, error) {
	object, err := b.batch.ResetObject(b.copies)
	counter, isCounter := object.(*nftables.CounterObj)
	if !isCounter {
		return 0, errors.Join(fmt.Errorf("cannot read the counter of the nftables table %s", b.table.Name), err)
	}
	return int64(counter.Bytes), nil
}

// Close removes the address from the machine.
func (b *Binding) Close() error {
	return errors.Join(removeBinding(b.batch, b.table, b.address.Addr(), []Link{*b.link}), b.batch.CloseLasting())
}

// removeBinding keeps the fence of an address that it cannot delete.
func removeBinding(batch *nftables.Conn, table *nftables.Table, address netip.Addr, links []Link) error {
	for _, link := range append(slices.Clone(links), Link{Index: loopbackIndex}) {
		if err := setAddress(link.Index, address, false); err != nil {
			return err
		}
	}
	batch.DelTable(batch.AddTable(table))
	return batch.Flush()
}

// RemoveStaleBindings removes what a killed process has left of the Bindings of nodeName, and returns their addresses.
func RemoveStaleBindings(nodeName string) (addresses []netip.Addr, err error) {
	var batch nftables.Conn
	tables, tablesErr := batch.ListTablesOfFamily(nftables.TableFamilyNetdev)
	links, linksErr := ListLinks()
	if err = errors.Join(tablesErr, linksErr); err != nil {
		return nil, fmt.Errorf("list the nftables tables and the interfaces: %w", err)
	}
	for _, table := range tables {
		text, isOwn := strings.CutPrefix(table.Name, formatTablePrefix(nodeName))
		if address, parseErr := netip.ParseAddr(strings.ReplaceAll(text, "_", ":")); isOwn && parseErr == nil {
			addresses, err = append(addresses, address), errors.Join(err, removeBinding(&batch, table, address, links))
		}
	}
	return addresses, err
}
