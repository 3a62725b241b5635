package takeover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	inboxLength = 256
	// replicaCount machines know each connection, so that it can be reset after two further deaths.
	replicaCount = 3
	// idleTimeout without a message ends the member for another node's address.
	idleTimeout = 2 * time.Minute
	// failureBackoff is how long a machine leaves an address to the others after its kernel has refused a change.
	failureBackoff        = 5 * time.Second
	silenceReportInterval = 10 * time.Second
	// After a killed supervisor, the next leaves its addresses to the successors for staleDelay, because only they can finish the
	// responses in progress. If none does, the killed node's sockets repeat their withheld FIN within staleClosePeriod.
	staleDelay, staleClosePeriod = 2 * lease.Duration, 15 * time.Second
)

type receivedMessage struct {
	*lease.Message
	source netip.AddrPort
}

// order is a duty, with the configuration to which it applies. owner is zero if the machine should not have the addresses.
type order struct {
	lease.Duty
	owner    config.Node
	replicas []lease.Server
	// returnTime is when IsReturning was set.
	returnTime time.Time
	// passesCloses is dataplane.State.PassesCloses.
	passesCloses bool
	// certificateFault is empty unless the machine leaves the address to others because of viewer.crt.
	certificateFault string
}

// member runs a lease.Participant for one service address. Another goroutine changes the kernel, which can be slow.
type member struct {
	*Agent
	address netip.Addr
	// isOwn is set if the local node listens on address itself.
	isOwn       bool
	participant *lease.Participant
	inbox       chan receivedMessage
	alarm       *timerfd.Alarm
	latestOrder atomic.Pointer[order]
	hasNewOrder chan struct{}
	verdicts    chan *supervision.Verdict
	// orphans is that of the takeover in progress, or nil.
	orphans atomic.Pointer[orphanFilter]
	// clients holds those that have sent a request to the addresses on this machine, unless they are its own.
	clients *expiring.Map[netip.Addr, struct{}]
	// backoffEnd is a time of the participant's clock.
	backoffEnd atomic.Int64
	route      routeBackoff
	owner      ownerRecord
	// certificateFault is for owner and appliedPlan.
	appliedPlan      *plan
	certificateFault string
	// hasStaleSockets is set while the connections of a killed node may be waiting on this machine.
	hasStaleSockets bool
	// messageTime is that of the latest message in either direction, and silenceTime is when missing voters were first seen or last reported.
	messageTime, silenceTime time.Time

	// kernelMutex guards endpoint, which is nil while the machine does not have the address.
	kernelMutex sync.Mutex
	endpoint    *endpoint
	// expectation is that of endpoint, or nil.
	expectation atomic.Pointer[dataplane.Expectation]
}

func newMember(agent *Agent, address netip.Addr, alarm *timerfd.Alarm) *member {
	m := &member{
		Agent: agent, alarm: alarm, address: address, isOwn: slices.Contains(agent.entry.ServiceAddresses.List(), address), messageTime: time.Now(),
		participant: lease.NewParticipant(agent.id, rand.Uint64()|1, 0, agent.store.getState(address)),
		clients:     expiring.NewMap[netip.Addr, struct{}](requestLifetime, maxConnectionCount),
		inbox:       make(chan receivedMessage, inboxLength), hasNewOrder: make(chan struct{}, 1),
		verdicts: make(chan *supervision.Verdict, maxPendingVerdictCount),
	}
	if m.hasStaleSockets = slices.Contains(agent.staleAddresses, address); m.hasStaleSockets {
		m.backoffEnd.Store(int64(staleDelay))
	}
	// The member of a removed address starts only if another machine, or this one before its restart, has just kept that address.
	m.owner.node, m.owner.holderEnd = agent.store.getOwner(address), time.Since(agent.startTime)+holderMemory
	initial := &order{}
	if m.isOwn {
		initial.owner = agent.entry
	}
	m.latestOrder.Store(initial)
	return m
}

func (m *member) run(ctx context.Context) {
	defer m.alarm.Close()
	var applier sync.WaitGroup
	applier.Go(func() {
		for range m.hasNewOrder {
			if m.applyLatestOrder() != nil {
				_ = wait.SleepUntil(ctx, m.startTime.Add(time.Duration(m.backoffEnd.Load()))) // After the end of ctx, the last order removes the addresses.
			}
		}
	})
	defer applier.Wait()
	defer close(m.hasNewOrder)
	defer m.runStep(ctx, config.Node{}, receivedMessage{})
	for time.Since(m.messageTime) < idleTimeout || m.isOwn && !m.plan.Load().isRetired || m.isVoter(m.address) {
		var received receivedMessage
		select {
		case received = <-m.inbox:
			m.messageTime = time.Now()
		case <-m.alarm.Expirations:
		case <-ctx.Done():
			return
		}
		_ = m.alarm.SetDeadline(m.runStep(ctx, m.findOwner(), received)) // It fails only after Close.
	}
}

// findOwner returns the configured owner, or the former one of a removed address that is still in use.
func (m *member) findOwner() config.Node {
	current := m.plan.Load()
	if m.owner.updateOwner(time.Since(m.startTime), current.owners[m.address], &m.latestOrder.Load().Duty, m.id); current.isRetired {
		m.owner.node = config.Node{}
	}
	owner := m.owner.node
	var retentionTime time.Time
	if owner.Name != "" && current.owners[m.address].Name == "" {
		retentionTime = time.Now()
	}
	// A clean stop retires the agent, and the next one needs the record.
	if !current.isRetired {
		m.store.setOwner(m.address, owner, retentionTime)
	}
	if current != m.appliedPlan || !m.canServe(owner) {
		// The operator may have repaired takeover.command.
		m.appliedPlan, m.route.returnTime, m.certificateFault = current, 0, ""
		if !m.isOwn && m.canServe(owner) && !current.coversHost(owner) {
			m.certificateFault = fmt.Sprintf("viewer.crt does not cover %s, so this machine cannot take over the service address of %s", owner.ViewerAddress, owner.Name)
		}
	}
	return owner
}

// limitHealth returns the node's health, less what this machine cannot do for the address.
func (m *member) limitHealth(now time.Duration, health lease.Health) lease.Health {
	if m.settings.IsRouted {
		m.route.recordResult(now, m.commands.getResult(m.address), m.isOwn, m.latestOrder.Load().HasSuccessor)
	}
	if now < time.Duration(m.backoffEnd.Load()) {
		return lease.Health{}
	}
	if !m.isOwn && health.IsRunning && m.latestOrder.Load().IsServing && m.node.KeepsShares() {
		health.IsReady, health.Headroom = true, 0
	}
	health.IsReady, health.HasViewers = health.IsReady && m.certificateFault == "", !m.clients.IsEmpty() && m.owner.isUsed(now)
	return m.route.limitHealth(now, health)
}

// runStep returns the time of the next one. A zero owner gives the addresses up.
func (m *member) runStep(ctx context.Context, owner config.Node, received receivedMessage) time.Time {
	health, now := m.getHealth(owner), time.Since(m.startTime)
	m.participant.SetHealth(m.limitHealth(now, health))
	m.participant.SetOwnership(m.plan.Load().ownerships[m.address])
	m.participant.SetSavedState(m.store.saved.Load().States[m.address])
	if received.Message != nil {
		m.participant.HandleMessage(now, received.Message)
		// A takeover must not wait for DNS.
		m.findPeerAddresses(ctx, received.Claim.Membership.Current.ListMembers())
	}
	nextTime := m.participant.Advance(now)
	m.store.setState(m.address, m.participant.GetDurableState())
	m.reportSilentVoters(now)
	next := order{Duty: m.participant.GetDuty(now), returnTime: time.Now(), certificateFault: m.certificateFault}
	m.hasStaleSockets = m.hasStaleSockets && now < staleClosePeriod && (next.Holder == 0 || next.Holder == m.id)
	next.passesCloses = m.hasStaleSockets
	if previous := m.latestOrder.Load(); previous.IsReturning {
		next.returnTime = previous.returnTime
	}
	if m.canServe(owner) && (next.IsServing || m.isOwn) {
		next.owner, next.replicas = owner, m.participant.ListReplicas(replicaCount)
	}
	m.submitOrder(&next)
	for _, envelope := range m.participant.TakeMessages() {
		envelope.Message.Address, m.messageTime = m.address.As16(), time.Now()
		destinations := []netip.AddrPort{received.source}
		if envelope.Message.Kind != lease.KindReply {
			destinations = m.findPeerAddresses(ctx, envelope.Recipients)
		}
		m.transport.sendDatagram(datagramLease, envelope.Message.AppendTo(nil), destinations...)
	}
	return m.startTime.Add(nextTime)
}

func (m *member) reportSilentVoters(now time.Duration) {
	var addresses []string
	for _, id := range m.participant.ListSilentVoters(now) {
		addresses = append(addresses, m.plan.Load().addresses[id])
	}
	switch {
	case addresses == nil:
		m.silenceTime = time.Time{}
	case m.silenceTime.IsZero(): // A pause of this machine does not count.
		m.silenceTime = time.Now()
	case time.Since(m.silenceTime) > silenceReportInterval:
		m.silenceTime = time.Now()
		m.logger.Error("too few voters of a service address answer; if they are gone for good, stop the others and delete each takeover.state_directory",
			"address", m.address, "silent_voters", addresses)
	}
}

// submitOrder waits for the kernel only if next ends the holding, because a release lets another machine hold the address.
func (m *member) submitOrder(next *order) {
	previous := m.latestOrder.Swap(next)
	wasHolder, isHolder := previous.Holder == m.id, next.Holder == m.id
	if wasHolder && !isHolder {
		if m.applyLatestOrder() != nil {
			time.Sleep(time.Until(m.startTime.Add(previous.Expiry + lease.FenceTolerance)))
		}
		m.logger.Warn("released service address", "owner", previous.owner.Name, "address", m.address)
	} else if isHolder && !wasHolder {
		m.logger.Info("acquired service address", "owner", next.owner.Name, "address", m.address)
	}
	// A serving machine's Expiry keeps changing, so it repeats a failed order too.
	isUnchanged := next.IsServing && next.Duty == previous.Duty && next.owner == previous.owner
	if !isUnchanged && (previous.owner.Name != "" || next.owner.Name != "") {
		select {
		case m.hasNewOrder <- struct{}{}:
		default: // The pending signal covers this order.
		}
	}
}

func (m *member) applyLatestOrder() error {
	m.kernelMutex.Lock()
	defer m.kernelMutex.Unlock()
	return m.applyLatestOrderLocked()
}

// applyLatestOrderLocked requires kernelMutex. It makes a second attempt with a new endpoint, because the interface may have been replaced.
func (m *member) applyLatestOrderLocked() error {
	next := m.latestOrder.Load()
	err := m.applyOrder(next)
	if err != nil {
		if _, linkErr := m.refreshLink(); linkErr != nil {
			return errors.Join(err, linkErr) // Without its interface, the machine has no carrier and claims nothing.
		}
		m.logger.Warn("configuring a service address again", "error", err)
		next = m.latestOrder.Load()
		err = m.applyOrder(next)
	}
	if m.endpoint == nil {
		m.expectation.Store(nil)
	} else {
		m.expectation.Store(new(m.endpoint.binding.GetExpectation()))
	}
	if err != nil || next.IsServing {
		m.setFault(m.address, faultKernel, err)
	}
	if err != nil {
		m.logger.Error("cannot configure a service address", "error", err)
		m.backoffEnd.Store(int64(time.Since(m.startTime) + failureBackoff))
	}
	return err
}

func (m *member) applyOrder(next *order) (err error) {
	addresses := slices.DeleteFunc(listSocketAddresses(next.owner), func(address netip.AddrPort) bool { return address.Addr() != m.address })
	if m.endpoint != nil && !slices.Contains(addresses, m.endpoint.address) {
		err, m.endpoint = m.endpoint.close(), nil
	}
	if len(addresses) == 0 {
		return err
	}
	if m.endpoint == nil {
		m.endpoint = &endpoint{member: m, address: addresses[0]}
	}
	if applyErr := m.endpoint.applyOrder(next); applyErr != nil {
		err, m.endpoint = errors.Join(err, applyErr, m.endpoint.close()), nil
	}
	return err
}
