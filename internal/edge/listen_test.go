package edge

import (
	"net"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The kernel's own choice of source is 127.0.0.1, which the viewer's connected socket discards.
func TestWildcardListenerRepliesFromTheViewerAddress(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	deployment.UpdateConfig(func(deployed *config.Config) {
		entry := &deployed.Regions[0].Edges[0]
		entry.ViewerAddress, entry.ViewerListenAddress = nodetest.FindWildcardAddress(t, entry.ViewerAddress)
	})
	target := deployment.Start("edge-1", Run)
	tickets, err := auth.NewTicketCipher(target.GetTicketKeys())
	if err != nil {
		t.Fatal(err)
	}
	connection, err := (&net.Dialer{}).DialContext(t.Context(), "udp", target.GetNode().ViewerAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	ticket := auth.Ticket{Session: 1, Channel: "final", Address: connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr()}
	sealer := wire.NewSealer(ticket.Secret, 1)
	testutil.WaitUntil(t, "a refusal of the expired ticket", func() bool {
		_, _ = connection.Write(sealer.Seal(nil, ticket.Session, &wire.Attach{Ticket: tickets.Seal(nil, &ticket)}))
		_ = connection.SetReadDeadline(time.Now().Add(time.Second))
		buffer := make([]byte, wire.MaxDatagramSize)
		length, _ := connection.Read(buffer)
		_, err := sealer.Open(buffer[:length], &wire.Refusal{})
		return err == nil
	})
}
