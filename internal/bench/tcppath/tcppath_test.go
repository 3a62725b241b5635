package tcppath

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const isolatedVariable = "SPILLWAY_TEST_IS_ISOLATED"

// isolateTest runs the test again in a network namespace, and reports whether this is that run.
func isolateTest(t *testing.T) bool {
	if os.Getenv(isolatedVariable) != "" {
		testutil.RequireSuccess(t, StartLoopback())
		return true
	}
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout = append(os.Environ(), isolatedVariable+"=1"), t.Output()
	if IsolateCommand(command); err == nil {
		device.Close()
		err = command.Start()
	}
	if err != nil {
		testutil.SkipOutsideCI(t, "no network namespace with a TUN device: "+err.Error())
	}
	testutil.RequireSuccess(t, command.Wait())
	return false
}

func listen(t *testing.T, address string) (net.Listener, netip.AddrPort) {
	listener, err := net.Listen("tcp4", address)
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener, listener.Addr().(*net.TCPAddr).AddrPort()
}

// checkDownload fetches 1 MB from server through a link with a round-trip time of 40 ms, loss and reordering.
func checkDownload(t *testing.T, server net.Listener, config Config) {
	content := make([]byte, 1e6)
	rand.Read(content)
	go func() {
		if connection, err := server.Accept(); err == nil {
			_, _ = connection.Write(content)
			connection.Close()
		}
	}()
	link := netem.NewLink(&netem.LinkClass{
		Bandwidth: netem.NewConstant(40e6), RTT: netem.NewConstant(40 * time.Millisecond), Jitter: time.Millisecond,
		Loss: netem.NewConstant(0.01), QueueDepth: 100 * time.Millisecond,
	}, 1, 0)
	var dropCount, downstreamBytes int
	config.Start, config.RecordLag = time.Now(), func(time.Duration) {}
	config.ScheduleTrain = func(train *Train) {
		for index, length := range train.Lengths {
			if train.ViewerIndex != 300 || length > netem.MaxPacketLength {
				t.Errorf("viewer index = %d and packet length = %d, expected 300 and at most %d", train.ViewerIndex, length, netem.MaxPacketLength)
			}
			send := link.SendUpstreamPacket
			if train.IsDownstream {
				send, downstreamBytes = link.SendDownstream, downstreamBytes+length
			}
			if arrival, isDelivered := send(train.SentAt, length); isDelivered {
				train.Arrivals[index] = arrival
			} else {
				dropCount++
			}
		}
	}
	forwarder, err := NewForwarder(config)
	testutil.RequireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { forwarder.Run(ctx) })
	start := time.Now()
	connection, err := forwarder.Dial(ctx, 300, server.Addr().(*net.TCPAddr).AddrPort())
	testutil.RequireSuccess(t, err)
	connectDuration := time.Since(start)
	received, err := io.ReadAll(connection)
	cancel()
	group.Wait()
	stats, closeErr := forwarder.Close()
	if err != nil || closeErr != nil || !bytes.Equal(received, content) {
		t.Fatalf("received %d bytes, expected the %d that were sent; errors: %v, %v", len(received), len(content), err, closeErr)
	}
	if elapsed := time.Since(start); connectDuration < 39*time.Millisecond-config.SlotDuration || elapsed < 200*time.Millisecond {
		t.Errorf("connected in %s and finished in %s, which is faster than the link", connectDuration, elapsed)
	}
	if dropCount == 0 || downstreamBytes < len(content) || stats.DropCount != 0 {
		t.Errorf("the link carried %d bytes and dropped %d packets, and the emulation dropped %d", downstreamBytes, dropCount, stats.DropCount)
	}
}

func TestDownloadFromThisMachine(t *testing.T) {
	if isolateTest(t) {
		server, _ := listen(t, "127.1.2.3:0")
		checkDownload(t, server, Config{})
	}
}

func TestDownloadWithTheLongestSlots(t *testing.T) {
	if isolateTest(t) {
		server, _ := listen(t, "127.1.2.3:0")
		checkDownload(t, server, Config{SlotDuration: 2 * time.Millisecond})
	}
}

// The server is in another network namespace, which only the relay's stream reaches.
func TestDownloadThroughARelay(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	prefix := netip.MustParsePrefix("198.18.0.0/24")
	machine, err := openNamespace(prefix)
	testutil.RequireSuccess(t, err)
	var server net.Listener
	var serverAddress netip.AddrPort
	testutil.RequireSuccess(t, machine.callInside(func() error {
		server, serverAddress = listen(t, "198.18.0.1:0")
		return nil
	}))
	relay, relayAddress := listen(t, "127.0.0.1:0")
	go func() {
		if connection, err := relay.Accept(); err == nil {
			_ = machine.callInside(func() error { return relayFrames(t.Context(), connection, []netip.AddrPort{serverAddress}, true) })
		}
	}()
	checkDownload(t, server, Config{Relays: map[netip.Addr]netip.AddrPort{serverAddress.Addr(): relayAddress}})
}
