// Package udp sends and receives batches of datagrams on Linux without allocating.
//
// A Socket is not registered with Go's network poller, so an arriving datagram
// wakes no thread unless the owner is in Socket.Wait.
package udp

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Options configures a Socket.
type Options struct {
	// ReceiveBufferSize and SendBufferSize are in bytes; 0 keeps the kernel's default.
	ReceiveBufferSize int
	SendBufferSize    int
	// GRO lets the kernel deliver consecutive datagrams of one sender as one
	// Message. Receive buffers must then hold MaxMessageLength bytes.
	GRO bool
	// Timestamps fills Message.ReceivedAt.
	Timestamps bool
	// CongestionMarks fills Message.IsMarked.
	CongestionMarks bool
	// LocalAddresses fills Message.To on a wildcard address. Without it the routing table
	// chooses the source of a reply, which a peer or its NAT may then discard.
	LocalAddresses bool
	// SendErrors adds the drops in this machine's queueing discipline to Stats.SendDrops. The
	// kernel then also queues ICMP errors, so a Sender's Flush must follow each Wait.
	SendErrors bool
	// DontFragment sets the IPv4 DF flag on segmented messages too, which saves the kernel from drawing their IP IDs.
	// A Sender still fragments datagrams that exceed a path MTU of which the kernel knows.
	DontFragment bool
	// SecondaryFirstByte, if not 0, gives each socket of ListenGroup a secondary receive queue of SecondaryBufferSize bytes for the datagrams
	// that start with it. A flood of those then displaces no other datagram, and the kernel drops what the owner does not read.
	SecondaryFirstByte  byte
	SecondaryBufferSize int
	// Logger receives warnings about clamped buffers and lost GSO support; nil discards them.
	Logger *slog.Logger
}

// Stats holds a Socket's buffer sizes and cumulative local losses.
type Stats struct {
	// ReceiveBufferSize and SendBufferSize are the sizes that the kernel granted, in the unit of Options.
	ReceiveBufferSize int
	SendBufferSize    int
	// ReceiveDrops counts messages that the kernel dropped, usually because the receive buffer was full.
	ReceiveDrops uint64
	// TruncatedMessages counts messages discarded for exceeding a Receiver's buffer size.
	TruncatedMessages uint64
	// SendDrops counts datagrams that the kernel refused to send.
	SendDrops uint64
	// GSO reports whether segmentation offload is in use.
	GSO bool
}

// Socket is an unconnected, non-blocking UDP socket. Its methods are safe for
// concurrent use, except that only one goroutine may be in Wait or Sleep.
type Socket struct {
	// closeMutex keeps Close from releasing descriptor during a system call.
	closeMutex sync.RWMutex
	descriptor int // -1 once closed

	localAddress  netip.AddrPort
	logger        *slog.Logger
	waiter        *waiter
	hasErrorQueue bool
	dontFragment  bool
	// secondary is nil without Options.SecondaryFirstByte.
	secondary *Socket
	// groupSize sockets share localAddress, including secondary ones. routingProgram selects one of them.
	groupSize      int
	routingProgram []unix.SockFilter

	gsoEnabled        atomic.Bool
	sendDrops         atomic.Uint64
	truncatedMessages atomic.Uint64
}

// Listen binds a socket to address. Port 0 selects a free port, and the IPv6
// unspecified address accepts IPv4 as well.
func Listen(address netip.AddrPort, options Options) (*Socket, error) {
	return createSocket(address, options, false)
}

func createSocket(address netip.AddrPort, options Options, reusePort bool) (*Socket, error) {
	if !address.IsValid() {
		return nil, errors.New("listen udp: address is not set")
	}
	address = netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
	family := unix.AF_INET6
	if address.Addr().Is4() {
		family = unix.AF_INET
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("listen udp %s: %w", address, err)
	}
	socket := &Socket{descriptor: descriptor, logger: options.Logger, hasErrorQueue: options.SendErrors, dontFragment: options.DontFragment}
	socket.groupSize, socket.routingProgram = 1, buildRoutingProgram(1, 0)
	if socket.logger == nil {
		socket.logger = slog.New(slog.DiscardHandler)
	}
	if err := socket.configureDescriptor(address, options, reusePort); err != nil {
		return nil, errors.Join(fmt.Errorf("listen udp %s: %w", address, err), unix.Close(descriptor))
	}
	return socket, nil
}

func (s *Socket) configureDescriptor(address netip.AddrPort, options Options, reusePort bool) error {
	for _, option := range []struct {
		label              string
		isNeeded           bool
		level, name, value int
	}{
		{"SO_REUSEPORT", reusePort, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1},
		{"SO_TIMESTAMPNS", options.Timestamps, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		{"IP_RECVTOS", options.CongestionMarks, unix.SOL_IP, unix.IP_RECVTOS, 1},
		{"IPV6_RECVTCLASS", options.CongestionMarks && address.Addr().Is6(), unix.SOL_IPV6, unix.IPV6_RECVTCLASS, 1},
		{"UDP_GRO", options.GRO, unix.SOL_UDP, unix.UDP_GRO, 1},
		{"IP_PKTINFO", options.LocalAddresses && address.Addr() == netip.IPv4Unspecified(), unix.SOL_IP, unix.IP_PKTINFO, 1},
		{"IPV6_RECVPKTINFO", options.LocalAddresses && address.Addr() == netip.IPv6Unspecified(), unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1},
		{"IP_RECVERR", options.SendErrors, unix.SOL_IP, unix.IP_RECVERR, 1},
		{"IPV6_RECVERR", options.SendErrors && address.Addr().Is6(), unix.SOL_IPV6, unix.IPV6_RECVERR, 1},
		{"IP_MTU_DISCOVER", options.DontFragment, unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO},
		{"IPV6_V6ONLY", address.Addr().Is6(), unix.SOL_IPV6, unix.IPV6_V6ONLY, 0},
	} {
		if !option.isNeeded {
			continue
		}
		if err := unix.SetsockoptInt(s.descriptor, option.level, option.name, option.value); err != nil {
			return fmt.Errorf("set %s: %w", option.label, err)
		}
	}
	_, err := unix.GetsockoptInt(s.descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.gsoEnabled.Store(err == nil)

	if err := errors.Join(
		s.setBufferSize(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, options.ReceiveBufferSize, "net.core.rmem_max"),
		s.setBufferSize(unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, options.SendBufferSize, "net.core.wmem_max"),
		s.bindAddress(address),
	); err != nil {
		return err
	}
	s.waiter, err = newWaiter()
	return err
}

// setBufferSize is requestBufferSize with a warning if sysctlName has limited the size.
func (s *Socket) setBufferSize(forceOption, option, size int, sysctlName string) error {
	if size == 0 {
		return nil
	}
	if err := s.requestBufferSize(forceOption, option, size); err != nil {
		return fmt.Errorf("set buffer size %d: %w", size, err)
	}
	reportedSize, err := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, option)
	if err != nil {
		return fmt.Errorf("get buffer size: %w", err)
	}
	if grantedSize := reportedSize / kernelBufferFactor; grantedSize < size {
		s.logger.Warn("the kernel clamped a UDP socket buffer; raise the sysctl to avoid local drops",
			"sysctl", sysctlName, "requested_bytes", size, "granted_bytes", grantedSize)
	}
	return nil
}

// SetReceiveBufferSize replaces Options.ReceiveBufferSize. Queued datagrams stay.
func (s *Socket) SetReceiveBufferSize(size int) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	_ = s.requestBufferSize(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, size) // It fails only after Close.
}

// requestBufferSize tries forceOption, which needs CAP_NET_ADMIN, and then option, which a sysctl limits.
func (s *Socket) requestBufferSize(forceOption, option, size int) error {
	if unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, forceOption, size) == nil {
		return nil
	}
	return unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, option, size)
}

// kernelBufferFactor is the factor by which Linux multiplies a requested buffer size to cover its bookkeeping.
const kernelBufferFactor = 2

func (s *Socket) bindAddress(address netip.AddrPort) error {
	var name socketAddress
	length := name.encodeAddress(address, address.Addr().Is6())
	descriptor := uintptr(s.descriptor)
	if _, _, errno := unix.Syscall(unix.SYS_BIND, descriptor, uintptr(unsafe.Pointer(&name)), uintptr(length)); errno != 0 {
		return os.NewSyscallError("bind", errno)
	}
	_, _, errno := unix.Syscall(unix.SYS_GETSOCKNAME, descriptor, uintptr(unsafe.Pointer(&name)), uintptr(unsafe.Pointer(&length)))
	if errno != 0 {
		return os.NewSyscallError("getsockname", errno)
	}
	s.localAddress = name.decodeAddress()
	return nil
}

// setMTUDiscovery takes an IP_PMTUDISC mode.
func (s *Socket) setMTUDiscovery(mode int) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	_ = unix.SetsockoptInt(s.descriptor, unix.SOL_IP, unix.IP_MTU_DISCOVER, mode) // It fails only after Close.
}

// GetLocalAddress returns the bound address.
func (s *Socket) GetLocalAddress() netip.AddrPort { return s.localAddress }

// GetStats returns the current counters. The kernel's values are 0 after Close.
func (s *Socket) GetStats() Stats {
	var memory [unix.SK_MEMINFO_VARS]uint32
	length := uint32(unsafe.Sizeof(memory))
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&length)), 0)
	receiveDrops, truncatedMessages := uint64(memory[unix.SK_MEMINFO_DROPS]), s.truncatedMessages.Load()
	if s.secondary != nil {
		secondary := s.secondary.GetStats()
		receiveDrops, truncatedMessages = receiveDrops+secondary.ReceiveDrops, truncatedMessages+secondary.TruncatedMessages
	}
	return Stats{
		ReceiveBufferSize: int(memory[unix.SK_MEMINFO_RCVBUF]) / kernelBufferFactor,
		SendBufferSize:    int(memory[unix.SK_MEMINFO_SNDBUF]) / kernelBufferFactor,
		ReceiveDrops:      receiveDrops,
		TruncatedMessages: truncatedMessages,
		SendDrops:         s.sendDrops.Load(),
		GSO:               s.gsoEnabled.Load(),
	}
}

// Close releases the socket. Current and later calls to Wait, Sleep and Receiver.Poll return net.ErrClosed.
func (s *Socket) Close() error {
	s.closeMutex.Lock()
	descriptor := s.descriptor
	s.descriptor = -1
	s.closeMutex.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	err := errors.Join(s.waiter.close(), unix.Close(descriptor))
	if s.secondary != nil {
		err = errors.Join(err, s.secondary.Close())
	}
	return err
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// transferMessages calls sendmmsg or recvmmsg. The socket never blocks, so the
// call bypasses the scheduler (journal/udp-system-calls.md).
func (s *Socket) transferMessages(trap uintptr, headers []messageHeader, flags int) (int, unix.Errno) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	count, _, errno := unix.RawSyscall6(trap, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), uintptr(flags), 0, 0)
	return int(count), errno
}
