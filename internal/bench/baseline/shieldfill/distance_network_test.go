package shieldfill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

const (
	isolatedVariable = "SPILLWAY_BENCHMARK_IS_ISOLATED"
	// lateThreshold is the delay beyond the link model's at which a delivery counts as late.
	lateThreshold = 5 * time.Millisecond
)

// isolateBenchmark runs the benchmark again in a network namespace, and reports whether this is that run.
func isolateBenchmark(b *testing.B) bool {
	if os.Getenv(isolatedVariable) != "" {
		testutil.RequireSuccess(b, tcppath.StartLoopback())
		return true
	}
	command := exec.Command(os.Args[0], append(os.Args[1:], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.count=1")...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), isolatedVariable+"=1"), os.Stdout, os.Stderr
	tcppath.IsolateCommand(command)
	testutil.RequireSuccess(b, command.Run())
	return false
}

// limitEgress shapes what the server at address sends over loopback. The kernel does that, because a region's bursts exceed the emulator's rate.
func limitEgress(b *testing.B, address string, bitrate float64) {
	const burstLength = 128 << 10
	port := netip.MustParseAddrPort(address).Port()
	runTrafficControl(b, "class replace dev lo parent 1: classid 1:%x htb rate %.0fbit burst %d cburst %[3]d quantum %[3]d", port, bitrate, min(burstLength, int(bitrate)))
	runTrafficControl(b, "qdisc replace dev lo parent 1:%x bfifo limit %.0f", port, bitrate/8*queueDepthFlag.Seconds())
	runTrafficControl(b, "filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport %d 0xffff flowid 1:%[1]x", port)
}

func runTrafficControl(b *testing.B, format string, arguments ...any) {
	command := exec.Command("tc", strings.Fields(fmt.Sprintf(format, arguments...))...)
	if output, err := command.CombinedOutput(); err != nil {
		b.Errorf("%s: %v: %s", command, err, output)
	}
}

// emulatedNetwork is a node.Network that passes each TCP packet of the servers in links through their link.
type emulatedNetwork struct {
	node.SystemNetwork
	congestionControl string
	forwarder         *tcppath.Forwarder
	// links must not change after startForwarding.
	links                    map[netip.AddrPort]*netem.Link
	deliveryCount, lateCount int
}

func newEmulatedNetwork(b *testing.B, congestionControl string) *emulatedNetwork {
	n := &emulatedNetwork{congestionControl: congestionControl, links: map[netip.AddrPort]*netem.Link{}}
	var err error
	n.forwarder, err = tcppath.NewForwarder(tcppath.Config{Start: time.Now(), ScheduleTrain: n.scheduleTrain, RecordLag: n.recordLag})
	testutil.RequireSuccess(b, err)
	return n
}

// addLink puts the servers at addresses behind one shared link.
func (n *emulatedNetwork) addLink(class netem.LinkClass, seed uint64, addresses ...string) {
	link := netem.NewLink(&class, seed<<32+uint64(len(n.links)), 0)
	for _, address := range addresses {
		n.links[netip.MustParseAddrPort(address)] = &link
	}
}

func (n *emulatedNetwork) scheduleTrain(train *tcppath.Train) {
	send := n.links[train.Server].SendUpstreamPacket
	if train.IsDownstream {
		send = n.links[train.Server].SendDownstream
	}
	for index, length := range train.Lengths {
		if arrival, isDelivered := send(train.SentAt, length); isDelivered {
			train.Arrivals[index] = arrival
		}
	}
}

func (n *emulatedNetwork) recordLag(lag time.Duration) {
	if n.deliveryCount++; lag > lateThreshold {
		n.lateCount++
	}
}

// startForwarding forwards packets until the benchmark ends.
func (n *emulatedNetwork) startForwarding(b *testing.B) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		// The thread ends with the goroutine. Without the real-time priority, more deliveries count as late.
		runtime.LockOSThread()
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
		n.forwarder.Run(ctx)
	})
	b.Cleanup(func() {
		cancel()
		group.Wait()
		stats, err := n.forwarder.Close()
		testutil.RequireSuccess(b, err)
		b.Logf("the emulator dropped %d frames, and %d of %d deliveries were over %v late", stats.DropCount, n.lateCount, n.deliveryCount, lateThreshold)
	})
}

func (n *emulatedNetwork) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	if n.links[netip.MustParseAddrPort(address)] == nil {
		return n.SystemNetwork.DialContext(ctx, network, address)
	}
	err = n.forwarder.CallInNamespace(func() (err error) {
		connection, err = n.SystemNetwork.DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// Listen replaces the congestion control that the node has selected. Accepted sockets inherit it.
func (n *emulatedNetwork) Listen(ctx context.Context, network, address string) (net.Listener, error) {
	listener, err := n.SystemNetwork.Listen(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	return listener, setCongestionControl(socket, n.congestionControl)
}

func setCongestionControl(socket syscall.RawConn, name string) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return errors.Join(controlErr, err)
}

// sendInOrder lets a shield send only slotCount complete segments at a time, in the order of their requests.
func sendInOrder(source *relay.Relay, slotCount int) feed.FetchingSource {
	return orderedSource{source, make(chan struct{}, slotCount)}
}

type orderedSource struct {
	*relay.Relay
	slots chan struct{}
}

func (s orderedSource) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	// The request for the last byte waits for the whole segment.
	lastByte := request
	lastByte.Start, lastByte.Edge = request.Length-1, ""
	if _, err := s.Relay.OpenSegment(ctx, lastByte); err != nil {
		return nil, err
	}
	s.slots <- struct{}{}
	context.AfterFunc(ctx, func() { <-s.slots })
	return s.Relay.OpenSegment(ctx, request)
}

// restartBBR selects BBR anew before each response, which then begins in the startup phase with the congestion
// window that the last one left. That is faster on a wide link and slower on a narrow one (journal/distant-origin.md).
func restartBBR(b *testing.B, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := testutil.RequireValue(httpsconn.GetConnection(request).(*connlimit.Conn).Conn.(syscall.Conn).SyscallConn())
		if err := errors.Join(setCongestionControl(socket, "reno"), setCongestionControl(socket, "bbr")); err != nil {
			b.Error(err)
		}
		handler.ServeHTTP(writer, request)
	})
}
