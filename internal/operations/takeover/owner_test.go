package takeover

import (
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRemovedAddressStaysWhileAnyMachineServesIt(t *testing.T) {
	const ownID, otherID = 1, 2
	for name, test := range map[string]struct {
		duty           lease.Duty
		isUsed, isKept bool
	}{
		"no holder":              {lease.Duty{}, false, false},
		"another holder":         {lease.Duty{Holder: otherID}, false, true},
		"holder without viewers": {lease.Duty{Holder: ownID}, false, false},
		"holder with viewers":    {lease.Duty{Holder: ownID}, true, true},
		"remote viewers":         {lease.Duty{Holder: ownID, HasRemoteViewers: true}, false, true},
	} {
		var record ownerRecord
		record.updateOwner(0, config.Node{Name: "edge-4"}, &test.duty, ownID)
		for now := time.Second; now < 2*requestLifetime; now += time.Second {
			if test.isUsed {
				record.recordUse(now)
			}
			record.updateOwner(now, config.Node{}, &test.duty, ownID)
		}
		if isKept := record.node.Name != ""; isKept != test.isKept {
			t.Errorf("%s: isKept is %t", name, isKept)
		}
	}
}

func TestStoreKeepsTheOwnerOfAnAddress(t *testing.T) {
	path, address := t.TempDir(), netip.MustParseAddr("192.0.2.104")
	owner := config.Node{Name: "edge-4", Role: pki.RoleEdge, ViewerListenAddress: "192.0.2.104:443", ServiceAddresses: config.ServiceAddresses{IPv4: address}}
	for _, step := range []struct{ expected, next config.Node }{{next: owner}, {expected: owner}, {}} {
		store := testutil.RequireValue(openStateStore(path, slog.New(slog.DiscardHandler)))
		if actual := store.getOwner(address); actual != step.expected {
			t.Errorf("got %+v, expected %+v", actual, step.expected)
		}
		store.setOwner(address, step.next, time.Time{})
		testutil.RequireSuccess(t, store.writeFile(&plan{}))
		testutil.RequireSuccess(t, store.directory.Close())
	}
}

type stoppedNode struct{ Node }

func TestRestartedAgentResumesOnlyARecentlyKeptRemovedAddress(t *testing.T) {
	address := netip.MustParseAddr("192.0.2.104")
	entry := config.Node{Name: "edge-1", Role: pki.RoleEdge, ListenAddress: "127.0.0.1:0"}
	owner := config.Node{Name: "edge-4", Role: pki.RoleEdge, ViewerListenAddress: "192.0.2.104:443", ServiceAddresses: config.ServiceAddresses{IPv4: address}}
	for name, test := range map[string]struct {
		retentionTime time.Time
		isResumed     bool
	}{
		"kept just now":               {time.Now(), true},
		"kept an hour ago":            {time.Now().Add(-time.Hour), false},
		"kept before a clock's step":  {time.Now().Add(time.Hour), false},
		"removed during the downtime": {time.Time{}, false},
	} {
		deployment, logger := config.NewDefault(), slog.New(slog.DiscardHandler)
		deployment.Takeover.StateDirectory = t.TempDir()
		store := testutil.RequireValue(openStateStore(filepath.Join(deployment.Takeover.StateDirectory, entry.Name), logger))
		store.setOwner(address, owner, test.retentionTime)
		testutil.RequireSuccess(t, errors.Join(store.writeFile(&plan{}), store.directory.Close()))
		agent := testutil.RequireValue(StartAgent(&Configuration{deployment: deployment}, entry, stoppedNode{}, logger))
		// The first claim of a restarted successor follows after 10 s.
		m := agent.getMember(address)
		if isResumed := m != nil && m.owner.isUsed(2*holderMemory); isResumed != test.isResumed {
			t.Errorf("%s: isResumed is %t", name, isResumed)
		}
		agent.Close()
	}
}

func TestRetiredAgentKeepsTheRecordOfARemovedAddress(t *testing.T) {
	address := netip.MustParseAddr("192.0.2.104")
	store := testutil.RequireValue(openStateStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer store.directory.Close()
	store.setOwner(address, config.Node{Name: "edge-4"}, time.Now())
	agent := &Agent{store: store, startTime: time.Now()}
	agent.plan.Store(&plan{isRetired: true})
	if owner := newMember(agent, address, nil).findOwner(); owner.Name != "" {
		t.Errorf("the retired agent serves the address of %s", owner.Name)
	}
	if owner, retentionTime := store.getOwner(address), store.retentionTimes[address]; owner.Name != "edge-4" || retentionTime.IsZero() {
		t.Errorf("got the owner %q and the retention time %v, expected those from before the stop", owner.Name, retentionTime)
	}
}
