package takeover

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/expiring"
)

type drainingNode struct{ Node }

func (drainingNode) KeepsShares() bool { return true }

func TestDrainingNodeKeepsOnlyItsPresentSharesUntilItsHandover(t *testing.T) {
	draining := lease.Health{IsRunning: true, Headroom: 5}
	for _, test := range []struct {
		isServing        bool
		health, expected lease.Health
	}{{true, draining, lease.Health{IsRunning: true, IsReady: true}}, {false, draining, draining}, {true, lease.Health{}, lease.Health{}}} {
		m := &member{Agent: &Agent{node: drainingNode{}}, clients: expiring.NewMap[netip.Addr, struct{}](requestLifetime, 1)}
		m.latestOrder.Store(&order{Duty: lease.Duty{IsServing: test.isServing}})
		if health := m.limitHealth(0, test.health); health != test.expected {
			t.Errorf("%+v: got %+v", test, health)
		}
	}
}
