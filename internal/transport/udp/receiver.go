package udp

import (
	"encoding/binary"
	"iter"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receiveControlLength holds a timestamp, a GRO segment size, a local address and a traffic class, with their headers.
const receiveControlLength = 120

// Message is one datagram or, with Options.GRO, several from the same sender.
type Message struct {
	// Data is never empty, and is valid until the Receiver's next call to Poll.
	Data []byte
	From netip.AddrPort
	// To is the local address at which the message arrived, if Options.LocalAddresses is set and the socket has several.
	To netip.Addr
	// SegmentSize is the length of each datagram in Data; the last may be shorter.
	SegmentSize int
	// ReceivedAt is the kernel's wall clock on arrival, if Options.Timestamps is set.
	ReceivedAt time.Time
	// IsMarked says that a router has signaled congestion with ECN, if Options.CongestionMarks is set.
	IsMarked bool
}

// SplitDatagrams iterates over the datagrams in m.Data.
func (m *Message) SplitDatagrams() iter.Seq[[]byte] { return slices.Chunk(m.Data, m.SegmentSize) }

// Receiver reads batches of messages from a Socket. It is not safe for concurrent use.
type Receiver struct {
	socket   *Socket
	headers  []messageHeader
	slots    []receiveSlot
	messages []Message
}

type receiveSlot struct {
	control [receiveControlLength]byte
	vector  unix.Iovec
	buffer  []byte
	source  socketAddress
}

// NewReceiver allocates batchSize buffers of bufferSize bytes. Longer messages are discarded and counted.
func (s *Socket) NewReceiver(batchSize, bufferSize int) *Receiver {
	r := &Receiver{
		socket:   s,
		headers:  make([]messageHeader, batchSize),
		slots:    make([]receiveSlot, batchSize),
		messages: make([]Message, 0, batchSize),
	}
	buffers := make([]byte, batchSize*bufferSize)
	for index := range r.slots {
		slot, header := &r.slots[index], &r.headers[index]
		slot.buffer = buffers[index*bufferSize:][:bufferSize:bufferSize]
		slot.vector = makeVector(slot.buffer)
		header.Name, header.Iov, header.Control = &slot.source[0], &slot.vector, &slot.control[0]
		header.SetIovlen(1)
		resetReceiveHeader(header)
	}
	return r
}

// NewSecondaryReceiver is NewReceiver for the queue of Options.SecondaryFirstByte, which must have been set.
func (s *Socket) NewSecondaryReceiver(batchSize, bufferSize int) *Receiver {
	return s.secondary.NewReceiver(batchSize, bufferSize)
}

// Poll returns the queued messages, up to the batch size, and never blocks.
func (r *Receiver) Poll() ([]Message, error) { return r.PollAtMost(len(r.headers)) }

// PollAtMost is Poll for up to maxCount messages. maxCount must be from 1 to the batch size.
func (r *Receiver) PollAtMost(maxCount int) ([]Message, error) {
	count, errno := r.socket.transferMessages(unix.SYS_RECVMMSG, r.headers[:maxCount], 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return nil, nil
	case errno == unix.EBADF:
		return nil, net.ErrClosed
	case errno != 0 && r.socket.hasErrorQueue:
		// The error is that of an ICMP message, and the next call returns the datagrams.
		return nil, nil
	case errno != 0:
		return nil, os.NewSyscallError("recvmmsg", errno)
	}
	messages := r.messages[:0]
	for index := range count {
		slot, header := &r.slots[index], &r.headers[index]
		if header.Flags&unix.MSG_TRUNC != 0 {
			r.socket.truncatedMessages.Add(1)
		} else if length := int(header.length); length > 0 {
			messages = append(messages, Message{Data: slot.buffer[:length], From: slot.source.decodeAddress(), SegmentSize: length})
			messages[len(messages)-1].parseControl(slot.control[:header.Controllen])
		}
		resetReceiveHeader(header)
	}
	return messages, nil
}

// Receive is Poll preceded by Socket.Wait if nothing is queued. It returns no
// messages when deadline passes or after Socket.Interrupt.
func (r *Receiver) Receive(deadline time.Time) ([]Message, error) {
	if messages, err := r.Poll(); len(messages) > 0 || err != nil {
		return messages, err
	}
	if err := r.socket.Wait(deadline); err != nil {
		return nil, err
	}
	return r.Poll()
}

// resetReceiveHeader restores the lengths that the kernel overwrites.
func resetReceiveHeader(header *messageHeader) {
	header.Namelen = unix.SizeofSockaddrInet6
	header.SetControllen(receiveControlLength)
}

func (m *Message) parseControl(control []byte) {
	for len(control) > 0 {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			return
		}
		switch {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			m.SegmentSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			m.ReceivedAt = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		case header.Level == unix.SOL_IP && header.Type == unix.IP_TOS:
			m.IsMarked = data[0]&ecnMask == ecnCongested
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_TCLASS:
			m.IsMarked = binary.NativeEndian.Uint32(data)&ecnMask == ecnCongested
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO:
			m.To = netip.AddrFrom4([4]byte(data[localAddressOffset:]))
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO:
			m.To = netip.AddrFrom16([16]byte(data)).Unmap()
		}
		control = remainder
	}
}

func makeVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	return vector
}
