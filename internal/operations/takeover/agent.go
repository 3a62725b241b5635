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
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
)

// maxAddressCount bounds the addresses on which one agent votes. It normally votes on those of 1+lease.MaxSuccessorCount nodes.
const maxAddressCount = 256

// Node is the local node, across its processes. Its methods are called concurrently.
type Node interface {
	GetHealth() lease.Health
	// KeepsShares reports whether a draining node keeps its adopted viewers, although it is not ready, until others have room for them.
	KeepsShares() bool
	// PassConnection gives the node a duplicate of connection. It waits while the node's process restarts.
	PassConnection(ctx context.Context, connection syscall.Conn) error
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
	// link holds nil if the node has no service address. The agent then only votes, which needs no privilege.
	link      atomic.Pointer[dataplane.Link]
	transport *transport
	store     *stateStore
	plan      atomic.Pointer[plan]
	startTime time.Time
	commands  *commandRunner
	faults    *expiring.Map[faultKey, string]
	// staleAddresses are those that a killed supervisor has left on the machine.
	staleAddresses []netip.Addr
	// requests and handshakes hold the connections of the machines whose addresses this one may take.
	requests, handshakes connectionTable
	openings             *openingTable

	cancel             context.CancelFunc
	members, receivers sync.WaitGroup

	mutex            sync.Mutex
	membersByAddress map[netip.Addr]*member
}

// StartAgent returns once the node can bind its service addresses, which stay fenced until it is ready. The caller must call Close.
func StartAgent(configuration *Configuration, entry config.Node, node Node, logger *slog.Logger) (*Agent, error) {
	deployment := configuration.deployment
	store, err := openStateStore(filepath.Join(deployment.Takeover.StateDirectory, entry.Name), logger)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	a := &Agent{
		entry: entry, id: computeID(entry.Name), settings: deployment.Takeover, node: node, logger: logger, cancel: cancel, store: store,
		requests: newConnectionTable(requestLifetime), handshakes: newConnectionTable(handshakeLifetime), openings: newOpeningTable(),
		membersByAddress: map[netip.Addr]*member{}, faults: expiring.NewMap[faultKey, string](faultLifetime, maxAddressCount),
	}
	a.commands = newCommandRunner(func() []string { return a.plan.Load().deployment.Takeover.Command }, logger)
	a.commands.reportAcquisition = func(address netip.Addr, err error) { a.setFault(address, faultCommand, err) }
	a.plan.Store(newPlan(configuration, entry, store.saved.Load().VoterAddresses))
	if a.transport, err = openTransport(ctx, entry.ListenAddress, func() secrets.Keys { return a.plan.Load().keys }); err != nil {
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
	// A dead owner sends no datagram that would start the member of its address.
	for address := range store.saved.Load().States {
		if a.isVoter(address) {
			a.findMember(ctx, address)
		}
	}
	// Nor does anyone for a removed address whose servers have all restarted. After a longer time, a foreign host may have it.
	for address, retentionTime := range store.saved.Load().RetentionTimes {
		if time.Since(retentionTime).Abs() < holderMemory+requestLifetime {
			a.findMember(ctx, address)
			a.RecordViewers([]netip.Addr{address})
		}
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
	link, err := findLink(ctx, deployment, a.entry)
	if err != nil {
		return err
	}
	a.link.Store(link)
	if a.staleAddresses, err = dataplane.RemoveStaleBindings(a.entry.Name); err != nil {
		return err
	}
	for _, address := range a.staleAddresses {
		a.commands.setHolding(address, false)
	}
	var mirrors *dataplane.Capture
	if !a.settings.IsRouted {
		if mirrors, err = link.CaptureMirrors(); err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { mirrors.Close() })
		a.receivers.Go(func() { mirrors.ReadPackets(a.handleMirroredPacket) })
	}
	inspector, err := dataplane.OpenInspector()
	if err != nil {
		return err
	}
	// Its repairs may start a takeover.command.
	a.members.Go(func() { a.followKernel(ctx, inspector, mirrors) })
	for _, address := range a.entry.ServiceAddresses.List() {
		own := a.findMember(ctx, address)
		if own == nil {
			return fmt.Errorf("cannot start the lease of service address %s", address)
		}
		err = errors.Join(err, own.applyLatestOrder())
	}
	return err
}

// Reload applies the other nodes, the secrets and the command of configuration. The calls of Reload, YieldAddresses and Retire must not overlap.
func (a *Agent) Reload(configuration *Configuration) {
	previous := a.plan.Load()
	if previous.isRetired {
		a.plan.Store(&plan{Configuration: configuration, addresses: previous.addresses, isRetired: true})
	} else {
		a.plan.Store(newPlan(configuration, a.entry, previous.addresses))
	}
}

// YieldAddresses lets another node take each address that deployment moves to it from the local node, once it runs with that address.
func (a *Agent) YieldAddresses(deployment *config.Config) {
	a.plan.Store(a.plan.Load().markReassigned(deployment, a.entry))
}

// Retire removes all addresses from the machine. The agent keeps voting, because an owner needs its former voters in order to replace them.
func (a *Agent) Retire() {
	previous := a.plan.Load()
	a.plan.Store(&plan{Configuration: previous.Configuration, addresses: previous.addresses, isRetired: true})
}

// ConflictsWith reports whether the agent has the state directory or the UDP port that entry needs.
func (a *Agent) ConflictsWith(entry config.Node) bool {
	// The configurations are valid. Either host may be a wildcard or a name.
	_, ownPort, _ := net.SplitHostPort(a.entry.ListenAddress)
	_, port, _ := net.SplitHostPort(entry.ListenAddress)
	return entry.Name == a.entry.Name || port == ownPort
}

// isVoter reports whether address is configured, and the saved group has the local node.
func (a *Agent) isVoter(address netip.Addr) bool {
	state := a.store.getState(address)
	return a.plan.Load().owners[address].Name != "" && slices.Contains(state.Membership.ListMembers(), a.id)
}

// getMember returns nil if address has none.
func (a *Agent) getMember(address netip.Addr) *member {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.membersByAddress[address]
}

func (a *Agent) listMembers() []*member {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Values(a.membersByAddress))
}

// RecordViewers keeps addresses, which the configuration lacks, for the viewers that have just used them.
func (a *Agent) RecordViewers(addresses []netip.Addr) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, address := range addresses {
		if m := a.membersByAddress[address]; m != nil {
			m.owner.recordUse(time.Since(a.startTime))
		}
	}
}

// CanRepresent reports whether the agent can stay for a new process, whose configuration is deployment and entry.
func (a *Agent) CanRepresent(deployment *config.Config, entry config.Node) bool {
	return !a.plan.Load().isRetired && slices.Equal(listSocketAddresses(entry), listSocketAddresses(a.entry)) &&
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

// TakeSentLength returns the IP bytes of the datagrams, and of the kernel's copies of packets, since the previous call.
func (a *Agent) TakeSentLength() int { return int(a.transport.sentLength.Swap(0)) }

// handleMirroredPacket takes one of the first packets of a connection on another machine.
func (a *Agent) handleMirroredPacket(packet *dataplane.Packet) {
	if a.openings.addPacket(packet); !packet.IsFromServer() {
		return
	}
	connection := packet.GetConnection()
	a.handshakes.addConnection(connection)
	for _, m := range a.listMembers() {
		if duty := m.latestOrder.Load(); duty.IsReturning && m.address == connection.Server && m.clients.HasKey(connection.Client.Addr()) {
			a.node.ReturnClient(connection.Client.Addr())
		}
	}
}

func (a *Agent) handleDatagram(ctx context.Context, datagramType byte, payload []byte, source netip.AddrPort) {
	switch datagramType {
	case datagramConnections:
		a.requests.addRecords(payload)
	case datagramEndedConnections:
		a.addEndedRecords(payload)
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
	link := a.link.Load()
	if !a.canServe(owner) || !link.HasCarrier(socket) {
		return lease.Health{}
	}
	health := a.node.GetHealth()
	if !a.settings.IsRouted {
		health.HardwareAddress = link.HardwareAddress
	}
	return health
}

func (a *Agent) canServe(owner config.Node) bool {
	return a.link.Load() != nil && owner.Role == a.entry.Role && owner.HasServiceAddress()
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
