package node

import (
	"net"
	"os/exec"
	"testing"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/supervisiontest"
)

func TestSupervisorTrafficReachesTheWriteObserver(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(&exec.Cmd{}, nil)
	testutil.RequireSuccess(t, err)
	link := supervisorLink{channel: supervisiontest.InheritChannel(t, files)}
	testutil.RequireSuccess(t, supervisor.SendMessage(supervision.Notice{SentLength: 5000}, nil))
	supervisor.Close()
	observedLength := 0
	if link.receiveNotices(func(byteCount int) { observedLength += byteCount }); observedLength != 5000 {
		t.Errorf("the observer got %d bytes, expected 5000", observedLength)
	}
}

func TestExitingNodeReturnsAConnectionOnlyIfItsSupervisorAllowsIt(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(&exec.Cmd{}, nil)
	testutil.RequireSuccess(t, err)
	defer supervisor.Close()
	link := supervisorLink{channel: supervisiontest.InheritChannel(t, files)}
	link.adopted = newAdoptedListener(link.channel)
	socket := testutil.RequireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	for _, notice := range []supervision.Notice{{}, {MayReturn: true}, {SentLength: 1}} {
		testutil.RequireSuccess(t, supervisor.SendMessage(notice, socket))
	}
	// The last notice must arrive although nothing accepts the connections before it.
	link.receiveNotices(func(int) { _, _ = link.adopted.Close(), link.channel.Close() })
	returnedCount := 0
	for err == nil {
		var message supervision.Heartbeat
		returned, receiveErr := supervisor.ReceiveMessage(&message)
		if err = receiveErr; message.ReturnsConnection && returned.Close() == nil {
			returnedCount++
		}
	}
	if returnedCount != 1 {
		t.Errorf("the node returned %d connections, expected 1", returnedCount)
	}
}
