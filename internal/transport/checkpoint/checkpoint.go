// Package checkpoint describes an HTTPS connection so that another process can continue it (journal/connection-checkpoints.md).
//
// A record number must never seal two plaintexts. Three rules ensure that:
//  1. A record is a function of a Checkpoint: a Sender seals only its Outputs, at boundaries that depend on nothing else.
//  2. A process seals a record only after Log.Save has acknowledged a barrier that either lists it or is nil.
//  3. A Store lets one process go beyond the Outputs of a connection's last barrier, and only after its former process has exited.
package checkpoint

import (
	"net"
	"syscall"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

// Offsets counts the TCP payload bytes of each direction since the connection was opened, including the TLS handshake.
type Offsets struct{ Sent, Received uint64 }

// Checkpoint determines every byte that a connection sends before its next response. It holds secret keys.
type Checkpoint struct {
	// Offsets.Sent and SendKeys are the state before Outputs. Offsets.Received and Receiver are the state after Input.
	Offsets  Offsets
	SendKeys tlsrecord.Keys
	Receiver tlsrecord.ReceiverState
	// Outputs completes a response, if it is not empty. The connection closes after an alert. Only the last one can have a Body.
	Outputs []Output
	// Input is the plaintext of the requests that Outputs does not answer.
	Input []byte
	// Session is the state of the connection's handler.
	Session []byte
	// ContinuationCount counts the processes that have continued the connection since it last began a response.
	ContinuationCount uint8
}

// GetResponse returns the part of c that ContinueSender needs. It shares the memory of c. Any number of its copies may be sent.
func (c *Checkpoint) GetResponse() *Checkpoint {
	return &Checkpoint{Offsets: c.Offsets, SendKeys: c.SendKeys, Outputs: c.Outputs}
}

// Output is the content of consecutive records: Prefix, and then Body.
type Output struct {
	Type   tlsrecord.ContentType
	Prefix []byte
	Body   Body
	// FirstRecordLength is the most content of the first record, from 1 to tlsrecord.MaxContentLength.
	FirstRecordLength int
}

// Body is the bytes from Start to End of a file that every edge can get. Name includes the file's digest.
type Body struct {
	Name       string
	Start, End int
}

// Store keeps the checkpoints of a server's connections outside its process.
type Store interface {
	// OpenLog is called after the handshake, and at the start of a continuation. socket has been written and read up to
	// offsets, and stays so during the call.
	OpenLog(socket Socket, offsets Offsets) Log
}

// Socket is a TCP connection.
type Socket interface {
	syscall.Conn
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
}

// Log holds the latest checkpoint of one connection. Its calls are never concurrent.
type Log interface {
	// Save replaces the checkpoint, which it must not retain. A nil one means that the connection cannot be continued for now.
	// With isBarrier it returns nil only once no earlier checkpoint can ever be continued. An error resets the connection.
	Save(checkpoint *Checkpoint, isBarrier bool) error
	// Close ends the log of a connection that has closed. The kernel may still be sending the last Outputs.
	// A process that exits closes no log.
	Close()
}

// Continuation is a connection that another process has served.
type Continuation struct {
	Socket     *net.TCPConn
	Checkpoint *Checkpoint
	// Offsets is where the next write to and read from Socket start. The connection is reset unless Sent is within or
	// at the end of Checkpoint.Outputs, and Received is at most that of the Checkpoint.
	Offsets Offsets
	// CountedOffset ends the bytes that a former process has counted in advance, although Socket may not have sent them yet.
	CountedOffset uint64
}

// ResetOnClose makes the last close of socket send a reset, after which a player retries at once.
func ResetOnClose(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		tcprepair.SetCloseWithheld(raw, false)
		_ = raw.Control(func(descriptor uintptr) { // Only a closed socket fails.
			_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		})
	}
}
