package tcppath

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Offsets in a frame: a virtio-net header, an IPv4 header without options, and a TCP header.
const (
	offloadTypeOffset, offloadHeaderLengthOffset, segmentSizeOffset = 1, 2, 4

	ipOffset                                         = 10
	ipLengthOffset, protocolOffset, ipChecksumOffset = ipOffset + 2, ipOffset + 9, ipOffset + 10
	sourceOffset, destinationOffset                  = ipOffset + 12, ipOffset + 16

	tcpOffset                                       = ipOffset + 20
	sequenceOffset, tcpLengthOffset, tcpFlagsOffset = tcpOffset + 4, tcpOffset + 12, tcpOffset + 13

	minFrameLength = tcpOffset + 20
	maxFrameLength = ipOffset + 1<<16

	ipv4WithoutOptions = 0x45
	// lastPacketFlags is FIN and PSH.
	lastPacketFlags = 0x01 | 0x08
)

// frame is one TCP packet or, with segmentation offload, consecutive packets of one connection
// behind one header. The kernel leaves its TCP checksum unfinished, and then does not verify it.
type frame []byte

func (f frame) isTCP() bool {
	return len(f) >= minFrameLength && f[ipOffset] == ipv4WithoutOptions && f[protocolOffset] == unix.IPPROTO_TCP && f.getHeaderLength() <= len(f)
}

func (f frame) getSource() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(f[sourceOffset:])), binary.BigEndian.Uint16(f[tcpOffset:]))
}

func (f frame) getDestination() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(f[destinationOffset:])), binary.BigEndian.Uint16(f[tcpOffset+2:]))
}

func (f frame) getHeaderLength() int { return tcpOffset + 4*int(f[tcpLengthOffset]>>4) }

// getSegmentSize returns the payload length of each packet but the last.
func (f frame) getSegmentSize() int {
	if size := int(binary.NativeEndian.Uint16(f[segmentSizeOffset:])); f[offloadTypeOffset] != unix.VIRTIO_NET_HDR_GSO_NONE && size > 0 {
		return size
	}
	return maxFrameLength
}

// appendPacketLengths appends the IP length of each packet.
func (f frame) appendPacketLengths(lengths []int) []int {
	headerLength, segmentSize := f.getHeaderLength(), f.getSegmentSize()
	remaining := len(f) - headerLength
	for ; remaining > segmentSize; remaining -= segmentSize {
		lengths = append(lengths, headerLength-ipOffset+segmentSize)
	}
	return append(lengths, headerLength-ipOffset+remaining)
}

// extractPackets returns a frame of count packets from the one with firstIndex. It is f itself, or is built in scratch.
func (f frame) extractPackets(scratch []byte, firstIndex, count int) frame {
	headerLength, segmentSize := f.getHeaderLength(), f.getSegmentSize()
	start := headerLength + firstIndex*segmentSize
	end := min(start+count*segmentSize, len(f))
	if firstIndex == 0 && end == len(f) {
		return f
	}
	part := frame(append(append(scratch[:0], f[:headerLength]...), f[start:end]...))
	binary.NativeEndian.PutUint16(part[offloadHeaderLengthOffset:], uint16(headerLength-ipOffset))
	if count == 1 {
		part[offloadTypeOffset] = unix.VIRTIO_NET_HDR_GSO_NONE
	}
	if end < len(f) {
		part[tcpFlagsOffset] &^= lastPacketFlags
	}
	binary.BigEndian.PutUint32(part[sequenceOffset:], binary.BigEndian.Uint32(f[sequenceOffset:])+uint32(firstIndex*segmentSize))
	part.setIPLength()
	return part
}

func (f frame) setIPLength() {
	binary.BigEndian.PutUint16(f[ipLengthOffset:], uint16(len(f)-ipOffset))
	binary.BigEndian.PutUint16(f[ipChecksumOffset:], 0)
	var sum uint32
	for offset := ipOffset; offset < tcpOffset; offset += 2 {
		sum += uint32(binary.BigEndian.Uint16(f[offset:]))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(f[ipChecksumOffset:], ^uint16(sum+sum>>16))
}
