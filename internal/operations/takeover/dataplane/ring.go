package dataplane

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A ring holds 12,000 packets, or those of ringBlockCount delays. A frame's length only has to divide that of a block.
const ringBlockCount, minRingBlockLength, ringFrameLength = 64, 32 << 10, 2 << 10

// ringBlock is struct tpacket_block_desc, followed by its packets.
type ringBlock []byte

func (b ringBlock) getHeader() *unix.TpacketHdrV1 {
	return (*unix.TpacketHdrV1)(unsafe.Pointer(&b[unsafe.Offsetof(unix.TpacketBlockDesc{}.Hdr)]))
}

func (b ringBlock) isComplete() bool {
	return atomic.LoadUint32(&b.getHeader().Block_status)&unix.TP_STATUS_USER != 0
}

// takePackets returns the block to the kernel afterwards.
func (b ringBlock) takePackets(handle func(data []byte)) {
	header := b.getHeader()
	for index, offset := uint32(0), header.Offset_to_first_pkt; index < header.Num_pkts; index++ {
		frame := (*unix.Tpacket3Hdr)(unsafe.Pointer(&b[offset]))
		handle(b[offset+uint32(frame.Net):][:frame.Snaplen])
		offset += frame.Next_offset
	}
	atomic.StoreUint32(&header.Block_status, unix.TP_STATUS_KERNEL)
}

// mapRing takes an RCU grace period, and discards the packets that the socket has received so far.
func mapRing(descriptor, blockLength int, maxDelay time.Duration) ([]byte, error) {
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3),
		unix.SetsockoptTpacketReq3(descriptor, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
			Block_size: uint32(blockLength), Block_nr: ringBlockCount, Frame_size: ringFrameLength, Frame_nr: uint32(ringBlockCount * blockLength / ringFrameLength),
			Retire_blk_tov: uint32(maxDelay.Milliseconds()),
		}),
	); err != nil {
		return nil, os.NewSyscallError("setsockopt of PACKET_RX_RING", err)
	}
	ring, err := unix.Mmap(descriptor, 0, ringBlockCount*blockLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return ring, os.NewSyscallError("mmap", err)
}

// ReadConnections calls handle with the connections of the packets that have arrived, at most maxDelay after each. It returns nil after Close.
// The kernel collects them in shared memory, so a packet costs neither a system call nor a wake-up. handle must not retain connections.
func (c *Capture) ReadConnections(maxDelay time.Duration, handle func(connections []Connection)) (err error) {
	socket, _ := c.file.SyscallConn() // It fails only for a nil file.
	var ring []byte
	blockLength := max(minRingBlockLength, os.Getpagesize())
	if socket.Control(func(descriptor uintptr) { ring, err = mapRing(int(descriptor), blockLength, maxDelay) }) != nil || err != nil {
		return err
	}
	var packet Packet
	var connections []Connection
	block, index := ringBlock(ring[:blockLength]), 0
	isComplete := func(uintptr) bool { return block.isComplete() }
	for socket.Read(isComplete) == nil {
		for count := 0; count < ringBlockCount && block.isComplete(); count++ {
			block.takePackets(func(data []byte) {
				if packet.parseHeaders(data) {
					connections = append(connections, packet.GetConnection())
				}
			})
			index = (index + 1) % ringBlockCount
			block = ring[index*blockLength:][:blockLength]
		}
		handle(connections)
		connections = connections[:0]
	}
	return os.NewSyscallError("munmap", unix.Munmap(ring))
}
