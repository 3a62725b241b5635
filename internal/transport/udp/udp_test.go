package udp

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	testTimeout  = 30 * time.Second
	headerLength = 20
	symbolLength = 1152
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func openSocket(t testing.TB, address netip.AddrPort, options Options) *Socket {
	t.Helper()
	socket, err := Listen(address, options)
	if address.Addr().Is6() && (errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EADDRNOTAVAIL)) {
		testutil.SkipOutsideCI(t, fmt.Sprintf("IPv6 is not available: %v", err))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func receiveDatagrams(t *testing.T, socket *Socket, count int) (datagrams [][]byte, last Message) {
	t.Helper()
	receiver := socket.NewReceiver(8, MaxMessageLength)
	for deadline := time.Now().Add(testTimeout); len(datagrams) < count; {
		messages, err := receiver.Receive(deadline)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("received %d of %d datagrams, error %v", len(datagrams), count, err)
		}
		for _, last = range messages {
			for datagram := range last.SplitDatagrams() {
				datagrams = append(datagrams, bytes.Clone(datagram))
			}
		}
	}
	return datagrams, last
}

// addSymbols adds a message of symbolCount full datagrams and a short one, and returns them.
func addSymbols(sender *Sender, destination netip.AddrPort, symbolCount int) (datagrams [][]byte) {
	sender.Begin(destination, headerLength+symbolLength)
	for range symbolCount {
		header, symbol := sender.Reserve(headerLength), make([]byte, symbolLength)
		rand.Read(header)
		rand.Read(symbol)
		sender.Append(symbol)
		datagrams = append(datagrams, slices.Concat(header, symbol))
	}
	copy(sender.Reserve(2), "la")
	copy(sender.Reserve(2), "st")
	return append(datagrams, []byte("last"))
}

func expectDatagrams(t *testing.T, socket *Socket, expected [][]byte) Message {
	t.Helper()
	actual, last := receiveDatagrams(t, socket, len(expected))
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the %d received datagrams differ from the %d sent", len(actual), len(expected))
	}
	return last
}

func TestGatheredMessageArrivesAsDatagrams(t *testing.T) {
	for name, test := range map[string]struct {
		source, destination string
		gro                 bool
	}{
		"IPv4":       {"127.0.0.1:0", "127.0.0.1:0", false},
		"IPv4 GRO":   {"127.0.0.1:0", "127.0.0.1:0", true},
		"IPv6":       {"[::1]:0", "[::1]:0", true},
		"dual stack": {"[::]:0", "127.0.0.1:0", false},
	} {
		t.Run(name, func(t *testing.T) {
			source := openSocket(t, netip.MustParseAddrPort(test.source), Options{})
			destination := openSocket(t, netip.MustParseAddrPort(test.destination), Options{GRO: test.gro, Timestamps: true})
			sender := source.NewSender()
			expected := addSymbols(sender, destination.GetLocalAddress(), 52)
			sender.Flush()
			last := expectDatagrams(t, destination, expected)
			expectedSource := netip.AddrPortFrom(destination.GetLocalAddress().Addr(), source.GetLocalAddress().Port())
			if last.From != expectedSource {
				t.Errorf("From = %s, expected %s", last.From, expectedSource)
			}
			if time.Since(last.ReceivedAt).Abs() > testTimeout {
				t.Errorf("ReceivedAt = %s, expected the current time", last.ReceivedAt)
			}
		})
	}
}

func TestFullBatchIsFlushedAndRefusedMessageIsSkipped(t *testing.T) {
	source, destination := openSocket(t, loopback, Options{}), openSocket(t, loopback, Options{})
	sender := source.NewSender()
	var expected [][]byte
	for index := range 2*sendBatchSize + 1 {
		expected = append(expected, []byte{byte(index)})
		sender.Add(destination.GetLocalAddress(), expected[index])
		if index == 3 {
			addSymbols(sender, loopback, 2) // port 0 is invalid as a destination
		}
	}
	sender.Flush()
	expectDatagrams(t, destination, expected)
	if drops := source.GetStats().SendDrops; drops != 3 {
		t.Errorf("SendDrops = %d, expected 3", drops)
	}
}

func TestBatchIsResentWithoutGSOAfterEIO(t *testing.T) {
	source, destination := openSocket(t, loopback, Options{}), openSocket(t, loopback, Options{})
	sender, failureCount := source.NewSender(), 0
	sender.transfer = func(trap uintptr, headers []messageHeader, flags int) (int, unix.Errno) {
		switch index := slices.IndexFunc(headers, func(header messageHeader) bool { return header.Control != nil }); {
		case index == 0:
			failureCount++
			return -1, unix.EIO
		case index > 0:
			headers = headers[:index]
		}
		return source.transferMessages(trap, headers, flags)
	}
	for range 2 {
		sender.Add(destination.GetLocalAddress(), []byte("first"))
		expected := slices.Concat([][]byte{[]byte("first")},
			addSymbols(sender, destination.GetLocalAddress(), 5), addSymbols(sender, destination.GetLocalAddress(), 9))
		sender.Flush()
		expectDatagrams(t, destination, expected)
	}
	if stats := source.GetStats(); failureCount != 1 || stats.GSO || stats.SendDrops != 0 {
		t.Errorf("%d GSO attempts and %+v, expected 1 attempt, GSO off and no drops", failureCount, stats)
	}
}

func TestDatagramsAboveThePathMTUAreSentWithoutGSO(t *testing.T) {
	const minIPv6MTU = 1280
	address := netip.MustParseAddrPort("[::1]:0")
	source, destination := openSocket(t, address, Options{}), openSocket(t, address, Options{})
	if err := unix.SetsockoptInt(source.descriptor, unix.SOL_IPV6, unix.IPV6_MTU, minIPv6MTU); err != nil {
		t.Fatal(err)
	}
	sender, data := source.NewSender(), make([]byte, 3*minIPv6MTU)
	rand.Read(data)
	sender.Begin(destination.GetLocalAddress(), minIPv6MTU)
	sender.Append(data)
	expected := append(slices.Collect(slices.Chunk(data, minIPv6MTU)), addSymbols(sender, destination.GetLocalAddress(), 2)...)
	sender.Flush()
	if stats := source.GetStats(); !stats.GSO || stats.SendDrops != 0 {
		t.Fatalf("%+v, expected GSO on and no drops", stats)
	}
	expectDatagrams(t, destination, expected)
}

func TestReplyLeavesFromTheAddressOfItsRequest(t *testing.T) {
	for _, test := range []struct{ server, client, target string }{
		{"0.0.0.0:0", "127.0.0.1:0", "127.0.0.2"}, {"[::]:0", "127.0.0.1:0", "127.0.0.2"}, {"[::]:0", "[::1]:0", "::1"},
	} {
		t.Run(test.server+" at "+test.target, func(t *testing.T) {
			server := openSocket(t, netip.MustParseAddrPort(test.server), Options{LocalAddresses: true, Timestamps: true, GRO: true})
			client := openSocket(t, netip.MustParseAddrPort(test.client), Options{})
			target := netip.AddrPortFrom(netip.MustParseAddr(test.target), server.GetLocalAddress().Port())
			client.Send(target, []byte("request"))
			request, sender := expectDatagrams(t, server, [][]byte{[]byte("request")}), server.NewSender()
			sender.AddReply(&request, []byte("reply"))
			sender.Flush()
			if reply := expectDatagrams(t, client, [][]byte{[]byte("reply")}); request.To != target.Addr() || reply.From != target {
				t.Errorf("the request arrived at %s and the reply came from %s, expected %s", request.To, reply.From, target)
			}
		})
	}
}

func TestGroupRoutesBySessionID(t *testing.T) {
	const socketCount = 3
	sockets, err := ListenGroup(loopback, socketCount, Options{})
	if err != nil {
		t.Fatal(err)
	}
	address := sockets[0].GetLocalAddress()
	if _, err := ListenGroup(address, socketCount, Options{}); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("second group on %s: error %v, expected EADDRINUSE", address, err)
	}
	sender := openSocket(t, loopback, Options{}).NewSender()
	var expected [socketCount][][]byte
	for range 100 {
		sessionID := mathrand.Uint64()
		datagram := binary.BigEndian.AppendUint64([]byte{0xff}, sessionID)
		index := getGroupIndex(sessionID, socketCount)
		expected[index] = append(expected[index], datagram)
		sender.Add(address, datagram)
	}
	sender.Flush()
	for index, socket := range sockets {
		t.Cleanup(func() { _ = socket.Close() })
		expectDatagrams(t, socket, expected[index])
	}
}

func TestClampedBufferIsLogged(t *testing.T) {
	var output strings.Builder
	// Even a privileged process gets at most half of this.
	openSocket(t, loopback, Options{ReceiveBufferSize: math.MaxInt32, Logger: slog.New(slog.NewTextHandler(&output, nil))})
	if !strings.Contains(output.String(), "net.core.rmem_max") {
		t.Errorf("log = %q, expected a warning that names net.core.rmem_max", output.String())
	}
}

func TestLocalDropsAreCounted(t *testing.T) {
	const bufferSize, datagramCount = 8192, 100
	socket := openSocket(t, loopback, Options{ReceiveBufferSize: bufferSize})
	sender, receiver := socket.NewSender(), socket.NewReceiver(datagramCount, 999)
	for range datagramCount {
		sender.Add(socket.GetLocalAddress(), make([]byte, 1000))
	}
	sender.Flush()
	var stats Stats
	for deadline := time.Now().Add(testTimeout); stats.ReceiveDrops+stats.TruncatedMessages != datagramCount; stats = socket.GetStats() {
		if messages, err := receiver.Poll(); len(messages) > 0 || err != nil || time.Now().After(deadline) {
			t.Fatalf("%d messages, error %v, %+v; expected %d drops and truncations", len(messages), err, stats, datagramCount)
		}
	}
	if stats.ReceiveDrops == 0 || stats.TruncatedMessages == 0 || stats.ReceiveBufferSize != bufferSize {
		t.Errorf("%+v, expected drops, truncations and a buffer of %d bytes", stats, bufferSize)
	}
}

func TestWaitEndsOnDatagramInterruptAndClose(t *testing.T) {
	socket := openSocket(t, loopback, Options{})
	sender := socket.NewSender()
	for range 1000 {
		go socket.Interrupt()
		if err := socket.Wait(time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	sender.Add(socket.GetLocalAddress(), []byte{1})
	go sender.Flush()
	expectDatagrams(t, socket, [][]byte{{1}})
	go socket.Close()
	for socket.Wait(time.Time{}) == nil {
	}
	if _, err := socket.NewReceiver(1, 1).Poll(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Poll after Close: error %v, expected net.ErrClosed", err)
	}
}

func TestKernelTimerEndsOnlyItsOwnWait(t *testing.T) {
	socket := openSocket(t, loopback, Options{})
	if err := socket.UseKernelTimer(); err != nil {
		t.Fatal(err)
	}
	for _, wait := range []func(time.Time) error{socket.Wait, socket.Sleep, socket.Wait} {
		// The interrupted wait leaves its timer armed.
		socket.Interrupt()
		interruptedErr := wait(time.Now().Add(time.Millisecond))
		deadline := time.Now().Add(10 * time.Millisecond)
		if err := errors.Join(interruptedErr, wait(deadline)); err != nil || time.Now().Before(deadline) {
			t.Errorf("the wait returned %v, %s before its deadline", err, time.Until(deadline))
		}
	}
	go socket.Send(socket.GetLocalAddress(), []byte{1})
	expectDatagrams(t, socket, [][]byte{{1}})
	go socket.Close()
	if err := socket.Sleep(time.Now().Add(time.Hour)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Sleep during Close: error %v, expected net.ErrClosed", err)
	}
}

func TestSleepIgnoresDatagrams(t *testing.T) {
	socket := openSocket(t, loopback, Options{})
	sender := socket.NewSender()
	sender.Add(socket.GetLocalAddress(), []byte{1})
	sender.Flush()
	deadline := time.Now().Add(20 * time.Millisecond)
	if err := socket.Sleep(deadline); err != nil || time.Now().Before(deadline) {
		t.Errorf("Sleep returned %v, %s before its deadline", err, time.Until(deadline))
	}
}

func TestPacketPathDoesNotAllocate(t *testing.T) {
	socket := openSocket(t, loopback, Options{GRO: true, Timestamps: true})
	sender, receiver, symbol := socket.NewSender(), socket.NewReceiver(4, MaxMessageLength), make([]byte, symbolLength)
	receivedLength := 0
	allocations := testing.AllocsPerRun(100, func() {
		_ = socket.Wait(time.Now().Add(time.Microsecond))
		sender.Begin(socket.GetLocalAddress(), headerLength+symbolLength)
		for range 4 {
			clear(sender.Reserve(headerLength))
			sender.Append(symbol)
		}
		sender.Flush()
		messages, _ := receiver.Receive(time.Now().Add(testTimeout))
		for index := range messages {
			for datagram := range messages[index].SplitDatagrams() {
				receivedLength += len(datagram)
			}
		}
	})
	if allocations != 0 || receivedLength == 0 {
		t.Errorf("%v allocations per run and %d bytes received, expected 0 and more than 0", allocations, receivedLength)
	}
}

// getGroupIndex is the rule that ListenGroup documents.
func getGroupIndex(sessionID uint64, socketCount int) int {
	return int((uint32(sessionID>>32) ^ uint32(sessionID)) % uint32(socketCount))
}
