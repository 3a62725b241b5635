package resumption

import (
	"net"
	"net/netip"
	"sync"
	"syscall"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// A response of up to maxAtomicLength bytes enters the kernel in one write, so the death of the process cannot cut it.
const maxAtomicLength = 16 << 10

type frameBuffer [lengthSize + maxFrameLength]byte

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// connectionLog implements checkpoint.Log.
type connectionLog struct {
	resumer *Resumer
	server  netip.Addr
	// origin is the position of the byte at offset 0.
	origin     position
	parameters tcprepair.Parameters
	// isReadable is set if the kernel has stated origin and parameters.
	isReadable bool
	socket     syscall.RawConn
	// A response that starts before inheritedOffset is from the edge's former process.
	inheritedOffset uint64
	// isCloseWithheld is the last argument of tcprepair.SetCloseWithheld.
	isCloseWithheld bool
}

func getAddressAndPort(address net.Addr) netip.AddrPort {
	result := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(result.Addr().Unmap(), result.Port())
}

// OpenLog implements checkpoint.Store.
func (r *Resumer) OpenLog(socket checkpoint.Socket, offsets checkpoint.Offsets) checkpoint.Log {
	server := getAddressAndPort(socket.LocalAddr())
	log := &connectionLog{resumer: r, server: server.Addr(), origin: position{Connection: newConnectionKey(server, getAddressAndPort(socket.RemoteAddr()))}}
	log.socket, _ = socket.SyscallConn() // It fails only for a nil connection.
	log.inheritedOffset = offsets.Sent
	var err error
	log.origin.Sequence, log.parameters, err = tcprepair.ReadState(log.socket)
	if log.origin.Sequence -= uint32(offsets.Sent); err != nil {
		r.reportError("cannot read the state of a connection, so a takeover will reset it", err)
	}
	log.isReadable = err == nil
	return log
}

// Save implements checkpoint.Log. It never fails.
func (l *connectionLog) Save(saved *checkpoint.Checkpoint, isBarrier bool) error {
	if isBarrier {
		l.setCloseWithheld(saved != nil && l.copyResponse(saved) > maxAtomicLength)
	}
	return nil
}

// Close keeps the copies, because the kernel may still be sending the response.
func (l *connectionLog) Close() { l.setCloseWithheld(false) }

func (l *connectionLog) setCloseWithheld(isWithheld bool) {
	if l.isCloseWithheld != isWithheld {
		l.isCloseWithheld = isWithheld
		tcprepair.SetCloseWithheld(l.socket, isWithheld)
	}
}

// copyResponse returns 0 if no replica has a copy. It omits a response that fits one packet, because a client has all of it or none.
func (l *connectionLog) copyResponse(saved *checkpoint.Checkpoint) (wireLength uint32) {
	if wireLength = uint32(saved.GetEndOffset() - saved.Offsets.Sent); wireLength <= uint32(l.parameters.MSS) {
		return 0
	}
	if saved.Offsets.Sent < l.inheritedOffset {
		return wireLength // The former process has sent the copies, and a new one has no link yet.
	}
	header := responseHeader{position{l.origin.Connection, l.origin.Sequence + uint32(saved.Offsets.Sent)}, wireLength, l.parameters}
	buffer := frameBuffers.Get().(*frameBuffer)
	defer frameBuffers.Put(buffer)
	if !l.isReadable || !sendFrame(encodeResponse(buffer[:0], &header, saved), (*l.resumer.routes.Load())[l.server]) {
		l.resumer.uncopiedResponses.Inc()
		return 0
	}
	l.resumer.copiedResponses.Inc()
	return wireLength
}

// encodeResponse appends a frame to data. It returns nil for a response whose text is too long.
func encodeResponse(data []byte, header *responseHeader, saved *checkpoint.Checkpoint) []byte {
	for _, output := range saved.Outputs {
		if len(output.Prefix) > maxFrameLength {
			return nil
		}
	}
	stripped := saved.GetResponse()
	stripped.Session = saved.Session
	return appendFrame(data, header, stripped.Encode)
}

// sendFrame writes frame to the first link that works, so that it leaves the machine before the response does.
func sendFrame(frame []byte, links []*replicaLink) (hasCopy bool) {
	for _, replica := range links {
		hasCopy = frame != nil && replica.addFrame(frame, !hasCopy) || hasCopy
	}
	return hasCopy
}
