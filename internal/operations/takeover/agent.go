package takeover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
)

// maxAddressCount bounds the addresses on which one agent votes. It normally votes on those of 1+lease.MaxSuccessorCount nodes.
const maxAddressCount = 256

// Node is the local node, across its processes. Its methods are called concurrently.
type Node interface {
	GetHealth() lease.Health
	// PassConnection gives the node a duplicate of connection. It waits while the node's process restarts.
	PassConnection(ctx context.Context, connection *net.TCPConn) error
	// ReturnClient tells the node that client has connected to the owner of an adopted address again.
	ReturnClient(client netip.Addr)
	// ReportOrphan asks the node for a verdict on a connection of another machine. With restored, it passes a duplicate of its new socket.
	ReportOrphan(orphan *supervision.Orphan, restored syscall.Conn)
}

// Agent represents one node in the leases of its own and other nodes' service addresses. Its methods are safe for concurrent use.
type Agent struct {
	entry    config.Node
	id       lease.ID
	settings config.TakeoverSettings
	node     Node
	logger   *slog.Logger
	// link is nil if the node has no service address. The agent then only votes, which needs no privilege.
	link      *dataplane.Link
	transport *transport
	store     *stateStore
	plan      atomic.Pointer[plan]
	startTime time.Time
	commands  *commandRunner
	// requests and handshakes hold the connections of the machines whose addresses this one may take.
	requests, handshakes connectionTable
	openings             *openingTable

	cancel             context.CancelFunc
	members, receivers sync.WaitGroup

	mutex            sync.Mutex
	membersByAddress map[netip.Addr]*member
}

// StartAgent returns once the node can bind its service addresses, which stay fenced until it is ready. The caller must call Close.
func StartAgent(deployment *config.Config, entry config.Node, node Node, logger *slog.Logger) (*Agent, error) {
	store, err := openStateStore(filepath.Join(deployment.Takeover.StateDirectory, entry.Name), logger)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := &Agent{
		entry: entry, id: computeID(entry.Name), settings: deployment.Takeover, node: node, logger: logger, cancel: cancel, store: store,
		requests: newConnectionTable(requestLifetime), handshakes: newConnectionTable(handshakeLifetime), openings: newOpeningTable(),
		membersByAddress: map[netip.Addr]*member{},
	}
	a.commands = newCommandRunner(func() []string { return a.plan.Load().command }, logger)
	err = a.Reload(deployment)
	if err == nil {
		a.transport, err = openTransport(ctx, entry.ListenAddress, func() secrets.Keys { return a.plan.Load().keys })
	}
	if err != nil {
		cancel()
		return nil, errors.Join(err, store.directory.Close())
	}
	// The bound port proves that no earlier agent of this node still runs.
	a.startTime = time.Now()
	a.receivers.Go(func() { store.saveChanges(ctx, a.plan.Load) })
	if err := a.prepareMachine(ctx, deployment); err != nil {
		a.Close()
		return nil, err
	}
	a.receivers.Go(func() {
		a.transport.receiveDatagrams(func(datagramType byte, payload []byte, source netip.AddrPort) {
			a.handleDatagram(ctx, datagramType, payload, source)
		})
	})
	return a, nil
}

func (a *Agent) prepareMachine(ctx context.Context, deployment *config.Config) (err error) {
	if !a.entry.HasServiceAddress() {
		return nil
	}
	if a.link, err = findLink(ctx, deployment, a.entry); err != nil {
		return err
	}
	staleAddresses, err := dataplane.RemoveStaleBindings(a.entry.Name)
	if err != nil {
		return err
	}
	for _, address := range staleAddresses {
		a.commands.setHolding(address, false)
	}
	if !a.settings.IsRouted {
		mirrors, err := a.link.CaptureMirrors()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { mirrors.Close() })
		a.receivers.Go(func() { mirrors.ReadPackets(a.handleMirroredPacket) })
	}
	for _, address := range a.entry.ServiceAddresses.List() {
		own := a.findMember(ctx, address)
		if own == nil {
			return fmt.Errorf("cannot start the lease of service address %s", address)
		}
		err = errors.Join(err, own.applyLatestOrder())
	}
	return err
}

// Reload applies the other nodes, the keys and the command of deployment.
func (a *Agent) Reload(deployment *config.Config) error {
	previousAddresses := a.store.saved.Load().VoterAddresses
	if previous := a.plan.Load(); previous != nil {
		previousAddresses = previous.addresses
	}
	next, err := newPlan(deployment, a.entry, previousAddresses)
	if err == nil {
		a.plan.Store(next)
	}
	return err
}

// CanRepresent reports whether the agent can stay for a new process, whose configuration is deployment and entry.
func (a *Agent) CanRepresent(deployment *config.Config, entry config.Node) bool {
	return NeedsAgent(deployment, entry) && slices.Equal(listSocketAddresses(entry), listSocketAddresses(a.entry)) &&
		entry.Address == a.entry.Address && entry.ListenAddress == a.entry.ListenAddress && entry.Region == a.entry.Region &&
		deployment.Takeover.Interface == a.settings.Interface && deployment.Takeover.IsRouted == a.settings.IsRouted
}

// Close removes the addresses from the machine, and lets the successors take them at once.
func (a *Agent) Close() {
	a.mutex.Lock()
	a.cancel()
	a.mutex.Unlock()
	a.members.Wait()
	a.transport.socket.Close()
	a.receivers.Wait()
	a.commands.workers.Wait()
	a.store.directory.Close()
}

// GetStatus returns nil for a node without a service address.
func (a *Agent) GetStatus() *loadreport.AddressStatus {
	if a.link == nil {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status, current := &loadreport.AddressStatus{Holder: a.entry.Name, HasSuccessor: true}, a.plan.Load()
	for _, address := range slices.SortedFunc(maps.Keys(a.membersByAddress), netip.Addr.Compare) {
		m := a.membersByAddress[address]
		if duty := m.latestOrder.Load(); m.isOwn {
			if duty.Holder != a.id {
				status.Holder = current.nodes[duty.Holder].Name
			} else if time.Since(a.startTime) >= duty.Expiry {
				status.Holder = "" // After a pause of this process, the member may not have run yet.
			}
			status.HasSuccessor = status.HasSuccessor && duty.HasSuccessor
			status.HasJustReturned = status.HasJustReturned || duty.IsReturning && time.Since(duty.returnTime) < requestLifetime
		} else if duty.IsServing {
			status.Adopted = append(status.Adopted, loadreport.AdoptedAddress{
				Owner: current.owners[address].Name, Address: address,
				IsHolder: duty.Holder == a.id, Share: duty.Assignment.ComputeShare(a.id), IsReturning: duty.IsReturning,
			})
		}
	}
	return status
}

// TakeSentLength returns the IP bytes of the datagrams, and of the kernel's copies of packets, since the previous call.
func (a *Agent) TakeSentLength() int { return int(a.transport.sentLength.Swap(0)) }

// handleMirroredPacket takes one of the first packets of a connection on another machine.
func (a *Agent) handleMirroredPacket(packet *dataplane.Packet) {
	if a.openings.addPacket(packet); !packet.IsFromServer() {
		return
	}
	connection := packet.GetConnection()
	a.handshakes.addConnection(connection)
	a.mutex.Lock()
	members := slices.Collect(maps.Values(a.membersByAddress))
	a.mutex.Unlock()
	for _, m := range members {
		if duty := m.latestOrder.Load(); duty.IsReturning && m.address == connection.Server && m.clients.HasKey(connection.Client.Addr()) {
			a.node.ReturnClient(connection.Client.Addr())
		}
	}
}

func (a *Agent) handleDatagram(ctx context.Context, datagramType byte, payload []byte, source netip.AddrPort) {
	switch datagramType {
	case datagramConnections:
		for ; len(payload) >= recordLength; payload = payload[recordLength:] {
			a.requests.addConnection(parseRecord([recordLength]byte(payload)))
		}
	case datagramOpening:
		a.openings.addDatagram(payload)
	case datagramLease:
		message, err := lease.ParseMessage(payload)
		if err != nil {
			a.logger.Debug("ignored a datagram", "source", source, "error", err)
			return
		}
		address := netip.AddrFrom16(message.Address).Unmap()
		// A survey reaches every node of the region, and must not start a member on each.
		if message.Kind == lease.KindSurvey && a.store.getState(address) == (lease.DurableState{}) {
			return
		}
		if recipient := a.findMember(ctx, address); recipient != nil {
			select {
			case recipient.inbox <- receivedMessage{message, source}:
			default: // The protocol tolerates loss.
			}
		}
	}
}

// findMember starts the member for address at its first use, even if this machine's configuration lacks it.
// It returns nil after Close, at maxAddressCount, and at the limit of open files.
func (a *Agent) findMember(ctx context.Context, address netip.Addr) *member {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.membersByAddress[address] == nil && ctx.Err() == nil && len(a.membersByAddress) < maxAddressCount {
		alarm, err := timerfd.NewAlarm(time.Now())
		if err != nil {
			a.logger.Error("cannot create the timer of a service address", "address", address, "error", err)
			return nil
		}
		started := newMember(a, address, alarm)
		a.membersByAddress[address] = started
		a.members.Go(func() {
			started.run(ctx)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			delete(a.membersByAddress, address)
		})
	}
	return a.membersByAddress[address]
}

// getHealth returns the node's health as a successor of owner, or as that node itself.
func (a *Agent) getHealth(owner config.Node) lease.Health {
	socket, _ := a.transport.socket.SyscallConn() // It fails only for a nil socket.
	if !a.canServe(owner) || !a.link.HasCarrier(socket) {
		return lease.Health{}
	}
	health := a.node.GetHealth()
	if !a.settings.IsRouted {
		health.HardwareAddress = a.link.HardwareAddress
	}
	return health
}

func (a *Agent) canServe(owner config.Node) bool {
	return a.link != nil && owner.Role == a.entry.Role && owner.HasServiceAddress()
}

// findPeerAddresses omits the nodes that are not configured or not resolved.
func (a *Agent) findPeerAddresses(ctx context.Context, ids []lease.ID) (addresses []netip.AddrPort) {
	for _, id := range ids {
		if address := a.transport.findAddress(ctx, a.plan.Load().addresses[id]); address.IsValid() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
