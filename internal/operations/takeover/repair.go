package takeover

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// inspectionInterval is that of a settled lease's renewals.
const inspectionInterval = 250 * time.Millisecond

// followKernel repairs what other programs change of the interface, the addresses and the rules, until ctx ends. It has its own
// goroutine, because a query can wait for a kernel lock that such a program holds.
func (a *Agent) followKernel(ctx context.Context, inspector *dataplane.Inspector, mirrors *dataplane.Capture) {
	defer inspector.Close()
	mirrorIndex, errorLog := a.link.Load().Index, rate.Sometimes{Interval: silenceReportInterval}
	for wait.Sleep(ctx, inspectionInterval) == nil {
		interfaces, err := a.refreshLink()
		if err == nil {
			for _, m := range a.listMembers() {
				err = errors.Join(err, m.inspectEndpoint(inspector, interfaces))
			}
			if mirrors != nil && mirrorIndex != interfaces.Link.Index {
				bindErr := mirrors.BindMirrors(interfaces.Link)
				if err = errors.Join(err, bindErr); bindErr == nil {
					mirrorIndex = interfaces.Link.Index
				}
			}
		}
		if err != nil {
			errorLog.Do(func() { a.logger.Warn("cannot compare the service addresses with the kernel", "error", err) })
		}
	}
}

// refreshLink finds the interface by its name, because a restart of the network can replace it.
func (a *Agent) refreshLink() (*dataplane.Interfaces, error) {
	interfaces, err := dataplane.ReadInterfaces(a.link.Load().Name)
	if err == nil {
		a.link.Store(interfaces.Link)
	}
	return interfaces, err
}

func (m *member) inspectEndpoint(inspector *dataplane.Inspector, interfaces *dataplane.Interfaces) error {
	expected := m.expectation.Load()
	if expected == nil {
		return nil
	}
	if drift, err := inspector.FindDrift(interfaces, *expected); drift == dataplane.DriftNone {
		return err
	}
	// An order may have changed the kernel since interfaces was read.
	m.kernelMutex.Lock()
	defer m.kernelMutex.Unlock()
	interfaces, err := m.refreshLink()
	if err != nil || m.endpoint == nil {
		return err
	}
	drift, err := inspector.FindDrift(interfaces, m.endpoint.binding.GetExpectation())
	if drift == dataplane.DriftNone {
		return err
	}
	m.logger.Warn("repairing a service address that another program has changed", "address", m.address, "part", drift)
	if drift == dataplane.DriftInterface || m.endpoint.repairBinding(drift) != nil {
		err, m.endpoint = m.endpoint.close(), nil
	}
	return errors.Join(err, m.applyLatestOrderLocked())
}

// repairBinding keeps the listener, the connections and the route.
func (e *endpoint) repairBinding(drift dataplane.Drift) (err error) {
	link := e.member.link.Load()
	if drift == dataplane.DriftAddress {
		err = e.binding.RestoreAddresses()
	} else {
		err = e.binding.RestoreTable(link)
	}
	if err == nil && e.applied.Holder == e.member.id && !e.member.settings.IsRouted {
		_ = link.Announce(e.address.Addr()) // It fails on a link that is down, and the router then asks.
	}
	return err
}
