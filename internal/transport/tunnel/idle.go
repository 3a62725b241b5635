package tunnel

import (
	"net"
	"time"
)

// idleStream fails reads and writes once no write has completed for timeout.
type idleStream struct {
	net.Conn
	timeout time.Duration
}

func (s *idleStream) Write(data []byte) (int, error) {
	length, err := s.Conn.Write(data)
	if err != nil {
		return length, err
	}
	return length, s.extendDeadline()
}

func (s *idleStream) extendDeadline() error { return s.SetDeadline(time.Now().Add(s.timeout)) }
