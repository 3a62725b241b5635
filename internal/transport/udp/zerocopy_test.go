package udp

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const datagramLength = headerLength + symbolLength

var allMethods = []SendMethod{MethodCopy, MethodSplice, MethodZeroCopy, MethodAuto}

// sharedSender sends slices of one Pages with random contents.
type sharedSender struct {
	*Sender
	data  []byte
	owner *Pages
}

func newSharedSender(t testing.TB, address netip.AddrPort, method SendMethod) *sharedSender {
	const length = 5 << 20 // One sequence number of five renditions.
	sender := &sharedSender{Sender: openSocket(t, address, Options{SendErrors: true, DontFragment: true, SendBufferSize: 4 << 20}).NewSender()}
	var expectedErr error
	if method == MethodSplice && !supportsSplice {
		expectedErr = errSpliceUnsupported
	}
	if err := sender.SetMethod(method); !errors.Is(err, expectedErr) {
		t.Fatalf("SetMethod(%s) = %v, expected %v", method, err, expectedErr)
	}
	t.Cleanup(func() { _ = sender.Close() })
	sender.data, sender.owner = AllocatePages(length, length)
	rand.Read(sender.data)
	return sender
}

// addRuns adds one message with a run of each of datagramCounts and then tail, and returns its datagrams.
func (s *sharedSender) addRuns(destination netip.AddrPort, tail string, datagramCounts ...int) (datagrams [][]byte) {
	s.Begin(destination, datagramLength)
	for index, count := range datagramCounts {
		run := s.data[index*100_003+4000:][:count*datagramLength]
		s.AppendShared(run[:datagramLength], s.owner)
		s.AppendShared(run[datagramLength:], s.owner)
		datagrams = slices.AppendSeq(datagrams, slices.Chunk(run, datagramLength))
	}
	if tail != "" {
		copy(s.Reserve(len(tail)), tail)
		datagrams = append(datagrams, []byte(tail))
	}
	return datagrams
}

func TestEveryMethodDeliversTheSameDatagrams(t *testing.T) {
	for _, method := range allMethods {
		for _, addresses := range [][2]string{{"127.0.0.1:0", "127.0.0.1:0"}, {"[::1]:0", "[::1]:0"}, {"[::]:0", "127.0.0.1:0"}} {
			t.Run(fmt.Sprint(method, addresses), func(t *testing.T) {
				sender := newSharedSender(t, netip.MustParseAddrPort(addresses[0]), method)
				destination := openSocket(t, netip.MustParseAddrPort(addresses[1]), Options{GRO: true})
				for _, tail := range []string{"", "tail"} {
					for _, runs := range [][]int{{55}, {2}, {30, 4}, {20, 3, 20, 2, 9}, {50, 2, 3}, {2, 53}} {
						expected := sender.addRuns(destination.GetLocalAddress(), tail, runs...)
						sender.Flush()
						expectDatagrams(t, destination, expected)
						// A failed splice changes the method of its message.
						if slot := &sender.slots[:1][0]; slot.method != sender.chooseMethod(slot) {
							t.Errorf("runs %v with tail %q fell back from %s to %s", runs, tail, sender.chooseMethod(slot), slot.method)
						}
					}
				}
			})
		}
	}
}

func TestSpliceSendsThePagesThemselves(t *testing.T) {
	sender, destination := newSharedSender(t, loopback, MethodSplice), openSocket(t, loopback, Options{GRO: true})
	expected := sender.addRuns(destination.GetLocalAddress(), "", 40)
	sender.Flush()
	if supportsSplice {
		expected[7][7]++ // The receiver sees this change only if nothing was copied.
	}
	expectDatagrams(t, destination, expected)
}

func TestKernelBefore65NeverSplices(t *testing.T) {
	for release, expected := range map[string]bool{"5.15.0": false, "6.1.0-61-amd64": false, "6.4.16": false, "6.5.0": true, "6.12.1": true, "7.0-rc1": true, "": false} {
		if isSpliceSupported(release) != expected {
			t.Errorf("isSpliceSupported(%q) = %t, expected %t", release, !expected, expected)
		}
	}
	defer func(original bool) { supportsSplice = original }(supportsSplice)
	supportsSplice = false
	for _, method := range allMethods {
		sender, destination := newSharedSender(t, loopback, method), openSocket(t, loopback, Options{GRO: true})
		for index := range 4 * trialMessageCount {
			expected := sender.addRuns(destination.GetLocalAddress(), "tail"[:index%2], 20)
			sender.Flush()
			expectDatagrams(t, destination, expected)
			if sender.slots[:1][0].method == MethodSplice {
				t.Fatalf("method %s spliced message %d", method, index)
			}
		}
	}
}

func TestFailedMessageLeavesTheOthersIntact(t *testing.T) {
	for _, method := range allMethods {
		t.Run(string(method), func(t *testing.T) {
			sender := newSharedSender(t, loopback, method)
			closed := openSocket(t, loopback, Options{})
			// The batch is larger than the pipe.
			destinations, expected := make([]*Socket, 20), make([][][]byte, 20)
			for index := range destinations {
				destinations[index] = openSocket(t, loopback, Options{GRO: true})
				expected[index] = sender.addRuns(destinations[index].GetLocalAddress(), "", 54-index)
				sender.addRuns(closed.GetLocalAddress(), "", 50) // causes an ICMP error
				if index == 10 {
					sender.addRuns(loopback, "", 30) // port 0 is invalid as a destination
				}
			}
			_ = closed.Close() // only now, so that no destination gets its port
			sender.Flush()
			for index, destination := range destinations {
				expectDatagrams(t, destination, expected[index])
			}
			sender.socket.Send(closed.GetLocalAddress(), []byte{1})
			if _, err := sender.socket.NewReceiver(1, 1).Poll(); err != nil {
				t.Errorf("Poll after an ICMP error: %v", err)
			}
			if drops := sender.socket.GetStats().SendDrops; drops != 30 {
				t.Errorf("SendDrops = %d, expected 30", drops)
			}
		})
	}
}

func TestAutomaticMethodSplicesWhereTheKernelCopies(t *testing.T) {
	sender, destination := newSharedSender(t, loopback, MethodAuto), openSocket(t, loopback, Options{GRO: true})
	for range 2 * trialMessageCount {
		expected := sender.addRuns(destination.GetLocalAddress(), "", 20)
		sender.Flush()
		expectDatagrams(t, destination, expected)
	}
	expected := MethodCopy
	if supportsSplice {
		expected = MethodSplice
	}
	if method := sender.GetMethod(); method != expected {
		t.Errorf("method on loopback = %s, expected %s", method, expected)
	}
}

// discardAddress is reached through a device that drops each packet, as a physical one frees it, without reading it.
var discardAddress = netip.MustParseAddrPort("198.18.0.2:9")

// enterDiscardNamespace moves the calling goroutine into a new network namespace with a route to discardAddress.
func enterDiscardNamespace(t testing.TB, moreCommands ...string) {
	runtime.LockOSThread() // The thread ends with the goroutine.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		testutil.SkipOutsideCI(t, fmt.Sprintf("a network namespace needs root: %v", err))
	}
	for _, command := range append([]string{
		"ip link add name veth0 type veth peer name veth1", "ip address add 198.18.0.1/24 dev veth0", "ip link set veth0 up",
		"ip link set veth1 up", "ip neighbor add 198.18.0.2 lladdr 02:00:00:00:00:02 dev veth0",
	}, moreCommands...) {
		words := strings.Fields(command)
		if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); errors.Is(err, exec.ErrNotFound) {
			testutil.SkipOutsideCI(t, fmt.Sprintf("iproute2 is not installed: %v", err))
		} else if err != nil {
			t.Fatalf("%s: %v: %s", command, err, output)
		}
	}
}

func TestDropsInTheQueueingDisciplineAreCounted(t *testing.T) {
	enterDiscardNamespace(t, "tc qdisc add dev veth0 root pfifo limit 0")
	for _, method := range allMethods {
		sender := newSharedSender(t, netip.MustParseAddrPort("198.18.0.1:0"), method)
		sender.addRuns(discardAddress, "", 54)
		sender.addRuns(discardAddress, "tail", 20)
		sender.Add(discardAddress, []byte{1})
		sender.Flush()
		if drops := sender.socket.GetStats().SendDrops; drops != 76 {
			t.Errorf("SendDrops with %s = %d, expected 76", method, drops)
		}
	}
}

func TestDontFragmentStillServesAPathWithASmallMTU(t *testing.T) {
	enterDiscardNamespace(t, "ip link set lo up mtu 1000")
	for _, method := range allMethods {
		sender, destination := newSharedSender(t, loopback, method), openSocket(t, loopback, Options{ReceiveBufferSize: 1 << 20})
		expected := slices.Concat(sender.addRuns(destination.GetLocalAddress(), "tail", 20), [][]byte{sender.data[:datagramLength]})
		sender.Add(destination.GetLocalAddress(), sender.data[:datagramLength])
		sender.Flush()
		expectDatagrams(t, destination, expected)
		if mode, err := unix.GetsockoptInt(sender.socket.descriptor, unix.SOL_IP, unix.IP_MTU_DISCOVER); mode != unix.IP_PMTUDISC_DO {
			t.Errorf("IP_MTU_DISCOVER with %s = %d (%v), expected IP_PMTUDISC_DO", method, mode, err)
		}
	}
}
