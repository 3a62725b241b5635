package loadgen

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// shardBufferSize is the sum of a shard's receive buffers: 100 ms at 5 Gbit/s.
	shardBufferSize = 64 << 20
	// maxPortCount bounds the cost of polling empty sockets to a few percent of a
	// core, and maxTotalPortCount the descriptors and buffers of all shards.
	maxPortCount      = 128
	maxTotalPortCount = 512
	// maxBatchSize bounds one iteration, so that a shard that is behind still starts joins and sends on time.
	maxBatchSize = 32
	minBatchSize = 8
)

// port is one socket of a shard, which many viewers share.
type port struct {
	socket    *udp.Socket
	receiver  *udp.Receiver
	sender    *udp.Sender
	batchSize int
}

// openPorts opens sockets on address, each asking for bufferSize bytes, until their
// buffers add up to shardBufferSize. Without CAP_NET_ADMIN the kernel grants at most
// net.core.rmem_max, often 208 KiB, and one such socket overflows in a millisecond.
func openPorts(address netip.Addr, bufferSize, shardCount int) ([]*port, error) {
	var ports []*port
	for total := 0; total < shardBufferSize && len(ports) < min(maxPortCount, max(1, maxTotalPortCount/shardCount)); {
		socket, err := udp.Listen(netip.AddrPortFrom(address, 0),
			udp.Options{ReceiveBufferSize: bufferSize, SendBufferSize: bufferSize, GRO: true, Timestamps: true, LocalAddresses: true})
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open a viewer socket on %s: %w", address, err), closePorts(ports))
		}
		total += socket.GetStats().ReceiveBufferSize
		ports = append(ports, &port{socket: socket, sender: socket.NewSender()})
	}
	for _, port := range ports {
		port.batchSize = max(minBatchSize, maxBatchSize/len(ports))
		port.receiver = port.socket.NewReceiver(port.batchSize, udp.MaxMessageLength)
	}
	return ports, nil
}

func closePorts(ports []*port) (err error) {
	for _, port := range ports {
		err = errors.Join(err, port.socket.Close())
	}
	return err
}
