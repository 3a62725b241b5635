package dataplane

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// probeLength bytes of data make Linux answer every probe. It answers empty ones only once in 500 ms.
	probeLength = 2
	// maxProbeRate, per second, keeps the answers within a receive queue.
	maxProbeRate, maxProbeBurst = 50_000, 100
	probeWindow                 = 64
)

// tcpProbe is a TCP header and the probe's data.
type tcpProbe struct {
	SourcePort, DestinationPort   uint16
	Sequence, Acknowledgment      uint32
	DataOffset, Flags             uint8
	Window, Checksum, UrgentIndex uint16
	Data                          [probeLength]byte
}

// ProbeConnections sends each client of server bytes that it already has. It answers with its present sequence numbers, from which
// a kernel without the connection makes a valid reset. A working connection is unaffected. A NAT drops a probe with arbitrary numbers.
func ProbeConnections(ctx context.Context, server netip.AddrPort, connections []Connection) error {
	socket, err := net.ListenIP("ip:tcp", &net.IPAddr{IP: server.Addr().AsSlice()})
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	// The socket receives a copy of each TCP packet, and holds each probe until its next hop is resolved.
	_, _ = socket.SetReadBuffer(0), socket.SetWriteBuffer(captureBufferSize)
	limiter := rate.NewLimiter(maxProbeRate, maxProbeBurst)
	for _, connection := range connections {
		if connection.Server == server.Addr() && limiter.Wait(ctx) == nil {
			// One unreachable client must not end the others' probes.
			_, _ = socket.WriteToIP(buildProbe(connection, server.Port()), &net.IPAddr{IP: connection.Client.Addr().AsSlice()})
		}
	}
	return nil
}

func buildProbe(connection Connection, serverPort uint16) []byte {
	probe := tcpProbe{
		SourcePort: serverPort, DestinationPort: connection.Client.Port(), Sequence: connection.ServerSequence - probeLength, Acknowledgment: connection.ClientSequence,
		DataOffset: tcpHeaderLength / 4 << 4, Flags: flagACK, Window: probeWindow,
	}
	// The pseudo-headers of IPv4 and IPv6 differ only in zeros and order, which do not change the sum.
	pseudoHeader := slices.Concat(connection.Server.AsSlice(), connection.Client.Addr().AsSlice(), []byte{0, unix.IPPROTO_TCP, 0, tcpHeaderLength + probeLength})
	data, _ := binary.Append(pseudoHeader, binary.BigEndian, &probe) // The type has a fixed size.
	var sum uint32
	for word := range slices.Chunk(data, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	probe.Checksum = ^uint16(sum + sum>>16)
	data, _ = binary.Append(nil, binary.BigEndian, &probe)
	return data
}
