package viewerhttp

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// MinRadioRTT is the shortest round trip over a mobile network. On a shorter path, TCP repairs a loss before a player notices it.
const MinRadioRTT = 30 * time.Millisecond

const (
	// joinLength covers a connection's handshake and first playlists.
	joinLength = 12 << 10
	// defaultInitialWindow is that of RFC 6928, in packets.
	defaultInitialWindow = 10
)

// tuningMetrics shows the effect of `spillway tune`, whose settings a node has no capability to read.
type tuningMetrics struct{ all, largeWindow, duplicated prometheus.Counter }

func newTuningMetrics(registerer prometheus.Registerer) *tuningMetrics {
	factory := promauto.With(registerer)
	tuned := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "spillway_https_tuned_connections_total", Help: "Those of spillway_https_media_connections_total that had a setting of spillway tune.",
	}, []string{"setting"})
	return &tuningMetrics{
		all:         factory.NewCounter(prometheus.CounterOpts{Name: "spillway_https_media_connections_total", Help: "Viewers' HTTPS connections that have sent more than a handshake and playlists."}),
		largeWindow: tuned.WithLabelValues("initial_window"), duplicated: tuned.WithLabelValues("duplication"),
	}
}

// duplicationState has the first bytes of a join sent twice, because each of their flights has so few packets that
// only a timeout would repair a loss (journal/hls-join.md). An edge does so only on a long path.
type duplicationState struct {
	metrics       *tuningMetrics
	initialWindow uint32
	writtenLength atomic.Int64
	// firstSegment is nil unless the connection is a join on a long path.
	firstSegment *firstSegmentWriter
	// isMetered is set if the Meter is charged for the copies of the first joinLength bytes, which the kernel does not count.
	isMetered bool
}

func (c *viewerConnection) startDuplication(metrics *tuningMetrics) {
	info := c.getTCPInfo()
	c.duplication.metrics, c.duplication.initialWindow = metrics, info.Snd_cwnd
	isLongPath := time.Duration(info.Rtt)*time.Microsecond >= MinRadioRTT
	if c.duplication.isMetered = c.meter != nil && isLongPath; c.handshake != nil && isLongPath {
		c.startFirstSegment(time.Duration(info.Rtt) * time.Microsecond)
	} else if c.handshake != nil || c.duplication.isMetered {
		c.setPriority(tcptuning.DuplicatePriority)
	}
}

// limitDuplication precedes each write of length bytes.
func (c *viewerConnection) limitDuplication(length int) {
	state := &c.duplication
	total := state.writtenLength.Add(int64(length))
	if state.isMetered && total < joinLength {
		c.meter.chargeCopy(length)
	}
	if state.firstSegment == nil && total >= joinLength && total-int64(length) < joinLength {
		c.endDuplication()
		c.countTuning()
	}
}

// countTuning follows the first playlists. The viewer has reported each copy of the handshake with a DSACK.
func (c *viewerConnection) countTuning() {
	state, info := &c.duplication, c.getTCPInfo()
	state.metrics.all.Inc()
	if state.initialWindow > defaultInitialWindow {
		state.metrics.largeWindow.Inc()
	}
	if info.Dsack_dups > info.Total_retrans {
		state.metrics.duplicated.Inc()
	}
}

// endDuplication keeps the priority of tcprepair.SetCloseWithheld.
func (c *viewerConnection) endDuplication() {
	_ = c.socket.Control(func(descriptor uintptr) {
		if priority, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY); priority == tcptuning.DuplicatePriority {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, 0)
		}
	})
}

func (c *viewerConnection) setPriority(priority int) {
	rawsocket.SetOption(c.socket, unix.SOL_SOCKET, unix.SO_PRIORITY, priority) // It fails only for a closed socket.
}
