package tcppath

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// relayVersion begins a stream, and the address of the forwarder's prefix follows. Then each frame follows its 32-bit length.
	relayVersion      = 1
	streamBufferSize  = 256 << 10
	reconnectInterval = 200 * time.Millisecond
)

// stream carries frames between a Forwarder and the relay of another machine.
type stream struct {
	queue chan frame
	// isBroken is set while the other machine does not answer. Its packets are then lost on the path, not by the emulation.
	isBroken atomic.Bool
}

func newStream() *stream { return &stream{queue: make(chan frame, deviceQueueLength)} }

// sendFrame queues a copy of packets, and returns false if the stream is too slow.
func (s *stream) sendFrame(packets frame) (isSent bool) {
	select {
	case s.queue <- slices.Clone(packets):
		return true
	default:
		return s.isBroken.Load()
	}
}

func (s *stream) connectRepeatedly(ctx context.Context, relay netip.AddrPort, prefix netip.Prefix, handle func(frame)) {
	for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, reconnectInterval) {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp4", relay.String()); err == nil {
			s.isBroken.Store(false)
			_, _ = connection.Write(append([]byte{relayVersion}, prefix.Addr().AsSlice()...)) // A failure also ends the exchange.
			_ = s.exchangeFrames(ctx, connection, handle)                                     // Every error means that the machine has an outage.
		}
		s.isBroken.Store(true)
	}
}

// exchangeFrames closes connection when it fails or ctx is done.
func (s *stream) exchangeFrames(ctx context.Context, connection net.Conn, handle func(frame)) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { connection.Close() })
	group.Go(func() error { return s.writeFrames(ctx, bufio.NewWriterSize(connection, streamBufferSize)) })
	group.Go(func() error { return readFrames(bufio.NewReaderSize(connection, streamBufferSize), handle) })
	return group.Wait()
}

func (s *stream) writeFrames(ctx context.Context, writer *bufio.Writer) (err error) {
	for err == nil {
		select {
		case packets := <-s.queue:
			_, _ = writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(packets)))) // The next write repeats an error.
			if _, err = writer.Write(packets); err == nil && len(s.queue) == 0 {
				err = writer.Flush()
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func readFrames(reader io.Reader, handle func(frame)) error {
	for {
		var length uint32
		if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
			return err
		}
		if length > maxFrameLength {
			return fmt.Errorf("frame length must be at most %d, got %d", maxFrameLength, length)
		}
		received := make(frame, length)
		if _, err := io.ReadFull(reader, received); err != nil {
			return err
		}
		handle(received)
	}
}

// ServeRelay connects the forwarders on the machines of peers to this machine's servers, until ctx is done. It accepts
// only TCP packets from a viewer's address to one of servers. It needs CAP_NET_ADMIN, and returns if it lacks that.
func ServeRelay(ctx context.Context, listener net.Listener, peers []netip.Addr, servers []netip.AddrPort, tunesServers bool) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	relayCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(relayCtx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return errors.Join(context.Cause(relayCtx), err)
		}
		if !slices.Contains(peers, connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()) {
			connection.Close()
			continue
		}
		connections.Go(func() {
			if err := relayFrames(relayCtx, connection, servers, tunesServers); errors.Is(err, os.ErrPermission) {
				cancel(err)
			}
		})
	}
}

func relayFrames(ctx context.Context, connection net.Conn, servers []netip.AddrPort, tunesServers bool) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	var header [5]byte
	if _, err := io.ReadFull(connection, header[:]); err != nil {
		return err
	}
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte(header[1:])), 32-hostBitCount)
	if header[0] != relayVersion || !viewerRange.Contains(prefix.Addr()) {
		return fmt.Errorf("a stream must have version %d and a prefix in %s, got %d and %s", relayVersion, viewerRange, header[0], prefix)
	}
	serverDevice, err := openServerDevice(prefix, tunesServers)
	if err != nil {
		return err
	}
	file, remote := os.NewFile(uintptr(serverDevice.descriptor), "tun"), newStream()
	defer file.Close()
	defer serverDevice.removeTuning()
	go func() {
		buffer := make([]byte, maxFrameLength)
		for length, err := file.Read(buffer); err == nil; length, err = file.Read(buffer) {
			remote.sendFrame(buffer[:length])
		}
	}()
	return remote.exchangeFrames(ctx, connection, func(received frame) {
		if received.isTCP() && prefix.Contains(received.getSource().Addr()) && slices.Contains(servers, received.getDestination()) {
			_, _ = file.Write(received) // A failed write is a lost packet.
		}
	})
}
