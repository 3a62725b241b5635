// Package tcprepair lets one machine continue a TCP connection that another has accepted, with Linux's TCP_REPAIR.
package tcprepair

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
)

const (
	// The values of TCP_REPAIR_QUEUE.
	receiveQueue, sendQueue = 1, 2
	// The bits of tcp_info.tcpi_options.
	optionSACK, optionWindowScale = 2, 4
	// windowScalesOffset is that of the bit fields of struct tcp_info, which unix.TCPInfo omits.
	windowScalesOffset = 6

	// WithheldClosePriority is the SO_PRIORITY of SetCloseWithheld. Queueing disciplines treat it like 0.
	WithheldClosePriority = 4

	receiveWindow = math.MaxUint16
	// timestampMargin keeps the restored clock ahead of the former one's last packets, which PAWS requires (RFC 7323).
	timestampMargin = 1000
	// maxRetransmissionTimeout is the kernel's lowest limit. Without a sample of the round trip, its timeout would be 3 s.
	maxRetransmissionTimeout = time.Second
)

// Parameters is what a connection's handshake has negotiated, and its later segments do not state.
type Parameters struct {
	MSS uint16
	// Options and WindowScales are those of struct tcp_info.
	Options, WindowScales uint8
}

// HasSACK reports whether the client states the data that it holds beyond a hole.
func (p *Parameters) HasSACK() bool { return p.Options&optionSACK != 0 }

func controlSocket(socket syscall.RawConn, control func(descriptor int) error) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func setOption(descriptor, option, value int) error {
	return os.NewSyscallError(fmt.Sprint("setsockopt of TCP option ", option), unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value))
}

func setStructure(descriptor, option int, fields ...uint32) error {
	data, _ := binary.Append(nil, binary.NativeEndian, fields) // The type has a fixed size.
	return os.NewSyscallError(fmt.Sprint("setsockopt of TCP option ", option), unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, option, string(data)))
}

// ExposeSequenceNumbers makes ReadState work on the connections that socket will accept. It needs CAP_NET_ADMIN, and socket must
// listen afterwards. The selected repair queue outlasts the repair mode, and an accepted connection inherits it.
func ExposeSequenceNumbers(socket syscall.RawConn) error {
	return controlSocket(socket, func(descriptor int) error {
		// A listener refuses the repair mode. On any other socket, shutdown would end the input of its future connections.
		if isListening, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); isListening != 0 {
			_ = unix.Shutdown(descriptor, unix.SHUT_RD) // The next call fails too.
		}
		if err := setOption(descriptor, unix.TCP_REPAIR, unix.TCP_REPAIR_ON); err != nil {
			return err
		}
		return errors.Join(setOption(descriptor, unix.TCP_REPAIR_QUEUE, sendQueue), endRepairMode(descriptor, unix.TCP_REPAIR_OFF_NO_WP))
	})
}

// endRepairMode sets SO_REUSEADDR again, which the kernel clears. Without it, the socket and its TIME_WAIT would block a listener on its address.
func endRepairMode(descriptor, value int) error {
	return errors.Join(setOption(descriptor, unix.TCP_REPAIR, value), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}

// CheckExposure returns nil once ExposeSequenceNumbers has completed on socket, in any process.
func CheckExposure(socket syscall.RawConn) error {
	return controlSocket(socket, func(descriptor int) error {
		if _, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ); err != nil {
			return os.NewSyscallError("getsockopt of TCP_QUEUE_SEQ", err)
		}
		// The option has another value in the repair mode, and just after it.
		if value, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR); err != nil || value != 1 {
			return errors.Join(fmt.Errorf("SO_REUSEADDR is %d, expected 1", value), err)
		}
		return nil
	})
}

// ReadState returns the sequence number of the next byte that is written to socket. It needs no privilege.
func ReadState(socket syscall.RawConn) (sequence uint32, parameters Parameters, err error) {
	err = controlSocket(socket, func(descriptor int) error {
		value, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)
		if err != nil {
			return os.NewSyscallError("getsockopt of TCP_QUEUE_SEQ", err)
		}
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return os.NewSyscallError("getsockopt of TCP_INFO", err)
		}
		windowScales := *(*uint8)(unsafe.Add(unsafe.Pointer(info), windowScalesOffset))
		sequence, parameters = uint32(value), Parameters{uint16(min(info.Snd_mss, math.MaxInt16)), info.Options, windowScales}
		return nil
	})
	return sequence, parameters, err
}

// SetCloseWithheld marks a connection whose FIN or reset the fence of its service address drops. The kernel sends one
// when the last process with the socket dies, which would end a response that another machine is about to finish.
func SetCloseWithheld(socket syscall.RawConn, isWithheld bool) {
	priority := 0
	if isWithheld {
		priority = WithheldClosePriority
	}
	rawsocket.SetOption(socket, unix.SOL_SOCKET, unix.SO_PRIORITY, priority) // Only a closed socket fails.
}

// RestoreConnection returns an established socket whose next write has the sequence number segment.Acknowledgment. The client must
// hold no later data, because the kernel discards an acknowledgment of bytes that it has not sent. It needs CAP_NET_ADMIN.
// The first read returns input, which starts at segment.Sequence. control sets further socket options, like that of a net.Dialer.
func RestoreConnection(
	ctx context.Context, segment *Segment, parameters Parameters, input []byte, control func(string, string, syscall.RawConn) error,
) (*net.TCPConn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(network, address string, socket syscall.RawConn) error {
		return errors.Join(control(network, address, socket), controlSocket(socket, func(descriptor int) error {
			_ = setOption(descriptor, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds())) // It needs Linux 6.15.
			return errors.Join(
				setOption(descriptor, unix.TCP_REPAIR, unix.TCP_REPAIR_ON), setOption(descriptor, unix.TCP_MAXSEG, int(parameters.MSS)),
				setOption(descriptor, unix.TCP_REPAIR_QUEUE, receiveQueue), setOption(descriptor, unix.TCP_QUEUE_SEQ, int(int32(segment.Sequence))),
				setOption(descriptor, unix.TCP_REPAIR_QUEUE, sendQueue), setOption(descriptor, unix.TCP_QUEUE_SEQ, int(int32(segment.Acknowledgment))),
			)
		}))
	}}
	// In the repair mode, neither connect nor close sends a packet.
	connection, err := dialer.DialTCP(ctx, "tcp", segment.Server, segment.Client)
	if err != nil {
		return nil, err
	}
	socket, _ := connection.SyscallConn() // It fails only for a nil connection.
	if err := controlSocket(socket, func(descriptor int) error { return completeRepair(descriptor, segment, parameters, input) }); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func queueInput(descriptor int, input []byte) error {
	if len(input) == 0 {
		return nil
	}
	if err := setOption(descriptor, unix.TCP_REPAIR_QUEUE, receiveQueue); err != nil {
		return err
	}
	if length, err := unix.Write(descriptor, input); length != len(input) {
		return errors.Join(fmt.Errorf("the receive queue took %d of %d bytes", length, len(input)), err)
	}
	return setOption(descriptor, unix.TCP_REPAIR_QUEUE, sendQueue)
}

func completeRepair(descriptor int, segment *Segment, parameters Parameters, input []byte) error {
	options, sendWindow := []uint32{unix.TCPOPT_MAXSEG, uint32(parameters.MSS)}, uint32(segment.Window)
	if parameters.Options&optionWindowScale != 0 {
		sendScale, receiveScale := uint32(parameters.WindowScales&15), uint32(parameters.WindowScales>>4)
		options, sendWindow = append(options, unix.TCPOPT_WINDOW, sendScale|receiveScale<<16), sendWindow<<sendScale
	}
	if parameters.HasSACK() {
		options = append(options, unix.TCPOPT_SACK_PERMITTED, 0)
	}
	if segment.HasTimestamps {
		options = append(options, unix.TCPOPT_TIMESTAMP, 0)
	}
	if err := errors.Join(
		setStructure(descriptor, unix.TCP_REPAIR_OPTIONS, options...),
		// The lowest bit would select microseconds.
		setOption(descriptor, unix.TCP_TIMESTAMP, int(int32(segment.TimestampEcho+timestampMargin)&^1)),
		setStructure(descriptor, unix.TCP_REPAIR_WINDOW, segment.Sequence, sendWindow, max(sendWindow, receiveWindow), receiveWindow, segment.Sequence),
		queueInput(descriptor, input),
	); err != nil {
		return err
	}
	// This sends a window probe.
	return endRepairMode(descriptor, unix.TCP_REPAIR_OFF)
}
