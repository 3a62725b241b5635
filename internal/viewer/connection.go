package viewer

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// ticket is the content of an accepted join reply.
type ticket struct {
	sealed     []byte
	secret     [auth.SecretSize]byte
	candidates []wire.Candidate
}

// connection is one session: first a handshake with the candidates of a ticket,
// then the transfers from the edge that admitted it.
type connection struct {
	id wire.SessionID
	// edge is the zero value until a candidate answers.
	edge      wire.Candidate
	lastHeard time.Duration
	// probeCount is the number of probes since the edge fell silent.
	probeCount int
	// symbolWaitEnd is when a transfer that has had no symbol counts as blocked, or NoDeadline.
	symbolWaitEnd time.Duration
	transfers     [wire.TransferSlotCount]transfer
	queue         queueEstimator
	meter         linkmeter.Meter
	// firstSlot is the slot of the first symbol received, or -1.
	firstSlot int

	// handshake is nil once an edge has admitted the session.
	handshake *handshake
	ticket    ticket
	sealer    wire.Sealer
	// isHeld delays the handshake while the current edge may still answer its probes.
	isHeld bool

	edgeNoncePrefix uint64
	// statusCounter is the nonce counter of the newest status, and statusTime its arrival.
	statusCounter uint32
	statusTime    time.Duration
	nextSendTime  time.Duration
	lastFeedback  time.Duration
	lastProbe     time.Duration
	// skipHoldTime delays skips after a move, so that playback resumes at the next segment.
	skipHoldTime time.Duration
	// moveTime is when a requested move starts even if a transfer is unfinished.
	moveTime        time.Duration
	isMoveRequested bool
	// isReplay says that the edge may have admitted the session as a replay, which it sheds first.
	isReplay     bool
	corruptCount int
}

func newConnection(id wire.SessionID, ticket ticket) *connection {
	var prefix [8]byte
	_, _ = rand.Read(prefix[:]) // It never returns an error.
	return &connection{
		id: id, ticket: ticket, sealer: wire.NewSealer(ticket.secret, binary.BigEndian.Uint64(prefix[:])),
		handshake: new(handshake), firstSlot: -1, symbolWaitEnd: NoDeadline,
	}
}

// acceptsAddress reports whether address is the selected edge, or may still become it.
func (c *connection) acceptsAddress(address netip.AddrPort) bool {
	return c.edge.Address == address || !c.edge.Address.IsValid()
}

func (c *connection) releaseBuffers(host Host) {
	for index := range c.transfers {
		c.transfers[index].finish(host, wire.TransferNone)
	}
}

// releaseConnection frees the connection that *slot points to, if any.
func (v *Viewer) releaseConnection(slot **connection) {
	if c := *slot; c != nil {
		c.releaseBuffers(v.host)
		v.host.ReleaseSessionID(c.id)
		*slot = nil
	}
}

// maxBlockCount is the number of blocks in the longest segment.
const maxBlockCount = media.MaxSegmentLength/(fec.MaxSourceCount*fec.MaxSymbolSize) + 1

// scratch is the memory for sealing and opening control messages. It is pooled
// so that it costs neither an allocation per message nor space per viewer.
type scratch struct {
	datagram     [wire.MaxDatagramSize]byte
	feedback     wire.Feedback
	announcement wire.Announcement
	missing      [wire.TransferSlotCount][maxBlockCount]uint8
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

func (s *scratch) release() { scratchPool.Put(s) }
