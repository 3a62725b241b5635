package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestUnresolvedNameDelaysOnlyItsOwnNode(t *testing.T) {
	testutil.InstallTestResolver()
	var isDNSWorking atomic.Bool
	dial := net.DefaultResolver.Dial
	net.DefaultResolver.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !isDNSWorking.Load() {
			return nil, errors.New("the DNS server is down")
		}
		return dial(ctx, network, address)
	}
	nodes := []config.Node{
		{Name: "literal", Role: pki.RoleEdge, Address: "127.0.0.1:1"},
		{Name: "named", Role: pki.RoleEdge, Address: testutil.FormatDualStackName(netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()) + ":1"},
		{Name: "dead", Role: pki.RoleEdge, Address: "dead.test:1"},
	}
	s := Supervisor{StopTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler), NewCommand: func(config.Node) *exec.Cmd { return exec.Command("sleep", "600") }}
	defer s.setNodes(NodeList{})
	expectChildren := func(step string, names ...string) {
		t.Helper()
		for _, name := range names {
			if s.children[name] == nil || len(s.children) != len(names) {
				t.Fatalf("%s: the children are %v, expected %v", step, s.children, names)
			}
		}
	}
	s.setNodes(testutil.RequireValue(ListLocalNodes(t.Context(), nodes)))
	expectChildren("start without DNS", "literal")
	isDNSWorking.Store(true)
	s.retryLookups(t.Context())
	expectChildren("DNS has returned", "literal", "named")
	isDNSWorking.Store(false)
	s.setNodes(testutil.RequireValue(ListLocalNodes(t.Context(), nodes)))
	s.retryLookups(t.Context())
	expectChildren("reload without DNS", "literal", "named")
}
