package hlsplayer

import (
	"encoding/binary"
	"net"
	"syscall"
)

const (
	recordHeaderLength = 5
	// maxUnbatchedLength is what arrives in one or two packets, for which a low-water mark saves nothing.
	maxUnbatchedLength = 3000
)

// recordSocket wakes its reader only when the current TLS record is complete. TLS can return
// nothing of it before, so no timing changes, and a 16 KiB record costs one wake-up instead of twelve.
type recordSocket struct {
	net.Conn
	raw syscall.RawConn
	// header holds the received part of the next record's header, and missingLength is the rest of the current record.
	header        []byte
	missingLength int
	lowWaterMark  int
}

// wrapSocket returns a connection that is not a socket as it is.
func wrapSocket(connection net.Conn) net.Conn {
	socket, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		return connection
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	return &recordSocket{Conn: connection, raw: raw, lowWaterMark: 1}
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	lowWaterMark := 1
	if s.missingLength > maxUnbatchedLength {
		lowWaterMark = s.missingLength
	}
	if lowWaterMark != s.lowWaterMark {
		s.lowWaterMark = lowWaterMark
		// Both calls fail only for a closed socket, which the read reports.
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, lowWaterMark)
		})
	}
	length, err := s.Conn.Read(buffer)
	s.trackRecords(buffer[:length])
	return length, err
}

func (s *recordSocket) trackRecords(received []byte) {
	for len(received) > 0 {
		length := min(s.missingLength, len(received))
		if s.missingLength -= length; length == 0 {
			length = min(recordHeaderLength-len(s.header), len(received))
			s.header = append(s.header, received[:length]...)
		}
		if received = received[length:]; len(s.header) == recordHeaderLength {
			s.missingLength, s.header = int(binary.BigEndian.Uint16(s.header[recordHeaderLength-2:])), s.header[:0]
		}
	}
}
