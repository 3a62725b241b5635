package pacing

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
)

// TLSOverheadFactor covers the TLS, TCP and IP headers of 1500-byte packets.
const TLSOverheadFactor = 1.04

// LimitUnsentLength makes a TCP socket writable only while under half of length is unsent. The kernel sends those bytes unpaced.
func LimitUnsentLength(socket syscall.RawConn, length int) {
	rawsocket.SetOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, length) // viewerhttp.Listen logs a lack of support.
}
