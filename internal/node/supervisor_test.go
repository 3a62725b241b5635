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
	_, socket := connectSockets(t)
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

func connectSockets(t *testing.T) (client, server *net.TCPConn) {
	listener := testutil.RequireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	client = testutil.RequireValue(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	server = testutil.RequireValue(listener.AcceptTCP())
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestConnectionThatIsResetOnItsWayToTheNodeIsDropped(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(exec.Command("true"), nil)
	testutil.RequireSuccess(t, err)
	defer supervisor.Close()
	link := supervisorLink{channel: supervisiontest.InheritChannel(t, files)}
	link.adopted = newAdoptedListener(link.channel)
	client, reset := connectSockets(t)
	_, open := connectSockets(t)
	_, _ = client.SetLinger(0), client.Close()
	_, _ = reset.Read(make([]byte, 1)) // It waits for the reset.
	for _, socket := range []*net.TCPConn{reset, open} {
		testutil.RequireSuccess(t, supervisor.SendMessage(supervision.Notice{}, socket))
	}
	testutil.RequireSuccess(t, supervisor.SendMessage(supervision.Notice{SentLength: 1}, nil))
	link.receiveNotices(func(int) { _ = link.channel.Close() })
	accepted := testutil.RequireValue(link.adopted.Accept())
	defer accepted.Close()
	if address := accepted.RemoteAddr(); address == nil || address.String() != open.RemoteAddr().String() {
		t.Errorf("the first connection is from %v, expected %v", address, open.RemoteAddr())
	}
}
