package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/timerfd"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

// supervisorLink is a node's connection to `spillway cluster`. Its zero value is that of a node without one.
type supervisorLink struct {
	channel *supervision.Channel
	// inheritedListeners are those of the node's previous process, until ListenForViewers.
	inheritedListeners []net.Listener
	adopted            *adoptedListener
	orphans            orphanLink
	addressStatus      atomic.Pointer[loadreport.AddressStatus]
	silence            silenceDetector
	returnedClients    *expiring.Map[netip.Addr, struct{}]
	addressCallback    atomic.Pointer[func()]
	headroomSource     atomic.Pointer[func() (headroom, leavingCount int)]
	releasesAddress    atomic.Bool
	isDraining         atomic.Bool
	keepsShares        atomic.Bool
	reloadCount        atomic.Int64
	// usedAddresses has the keys of the next supervision.Heartbeat.UsedAddresses.
	usedAddresses sync.Map
}

// connectToSupervisor exchanges messages with the supervisor, if there is one, until ctx ends.
func (e *Environment) connectToSupervisor(ctx context.Context) (err error) {
	link := &e.supervisor
	if link.channel, link.inheritedListeners, err = supervision.InheritChannel(); err == nil && link.channel == nil && e.GetNode().HasServiceAddress() {
		err = ConfigError{fmt.Errorf("node %q has service_addresses, so it must be run by `spillway cluster %[1]s`", e.Name)}
	}
	if link.channel == nil {
		return err
	}
	if e.GetNode().HasServiceAddress() {
		link.addressStatus.Store(&loadreport.AddressStatus{})
	}
	link.returnedClients = expiring.NewMap[netip.Addr, struct{}](reliefPeriod, maxReturnedClientCount)
	link.adopted = newAdoptedListener(link.channel)
	timer, err := timerfd.New()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _, _ = link.channel.Close(), timer.Close() })
	go e.sendHeartbeats(timer)
	go link.receiveNotices(e.observeWrite)
	return nil
}

func (e *Environment) sendHeartbeats(timer *timerfd.Timer) {
	for err := error(nil); err == nil; err = timer.SleepUntil(time.Now().Add(supervision.HeartbeatInterval)) {
		heartbeat := supervision.Heartbeat{IsReady: e.checkProcessReadiness() == nil, ReloadCount: e.supervisor.reloadCount.Load()}
		heartbeat.ReleasesAddress, heartbeat.ConfigVersion = e.supervisor.releasesAddress.Load(), &e.state.Load().version
		heartbeat.IsDraining, heartbeat.KeepsShares = e.supervisor.isDraining.Load(), e.supervisor.keepsShares.Load()
		for address := range e.supervisor.usedAddresses.Range {
			e.supervisor.usedAddresses.Delete(address)
			heartbeat.UsedAddresses = append(heartbeat.UsedAddresses, address.(netip.Addr))
		}
		if getHeadroom := e.supervisor.headroomSource.Load(); getHeadroom != nil {
			var leavingCount int
			if heartbeat.Headroom, leavingCount = (*getHeadroom)(); heartbeat.IsDraining {
				heartbeat.LeavingCount = new(uint32(leavingCount))
			}
		}
		_ = e.supervisor.channel.SendMessage(heartbeat, nil) // It fails while the supervisor is paused.
		e.supervisor.countHeartbeat()
	}
}

// ListenForViewers opens the TCP listener of viewer_listen_address with listenConfig. A supervisor keeps it open between
// the node's processes, so that a player that connects during a restart waits in the backlog instead of being refused.
func (e *Environment) ListenForViewers(ctx context.Context, listenConfig *net.ListenConfig) (net.Listener, error) {
	link := &e.supervisor
	addresses, err := dualstack.Resolve(ctx, e.GetNode().ViewerListenAddress)
	if err != nil {
		return nil, fmt.Errorf("viewer_listen_address: %w", err)
	}
	// A listener of a former address could conflict with a wildcard.
	link.inheritedListeners = slices.DeleteFunc(link.inheritedListeners, func(listener net.Listener) bool {
		isObsolete := !slices.Contains(addresses, dualstack.GetLocalAddress(listener))
		if isObsolete {
			_ = supervision.SetListening(listener.(syscall.Conn), false) // It fails if the supervisor has done so.
			listener.Close()
		}
		return isObsolete
	})
	listener, err := dualstack.ListenTCP(ctx, inheritingOpener{link, e.exposeSequenceNumbers(ctx, listenConfig)}, e.GetNode().ViewerListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for HTTPS viewers: %w", err)
	}
	if e.GetNode().HasServiceAddress() {
		return dualstack.MergeListeners(listener, link.adopted), nil
	}
	return listener, nil
}

// inheritingOpener implements dualstack.ListenerOpener.
type inheritingOpener struct {
	link         *supervisorLink
	listenConfig *net.ListenConfig
}

func (o inheritingOpener) Listen(ctx context.Context, network, address string) (listener net.Listener, err error) {
	index := slices.IndexFunc(o.link.inheritedListeners, func(inherited net.Listener) bool { return dualstack.GetLocalAddress(inherited).String() == address })
	if index < 0 {
		listener, err = o.listenConfig.Listen(ctx, network, address)
	} else {
		listener = o.link.inheritedListeners[index]
		// The previous process may have been another version, with other socket options.
		socket, _ := listener.(syscall.Conn).SyscallConn() // It fails only for a nil listener.
		// The supervisor shuts the listener down if this process starts slowly.
		err = errors.Join(o.listenConfig.Control(network, address, socket), supervision.SetListening(listener.(syscall.Conn), true))
	}
	if err == nil && o.link.channel != nil {
		_ = o.link.channel.SendMessage(supervision.Heartbeat{}, listener.(syscall.Conn)) // If the supervisor has exited, the kernel kills this process.
	}
	return listener, err
}
