package viewerhttp

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

var dupLength = int64(tcptuning.Knob("DUP", joinLength))
var lossyLength = int64(tcptuning.Knob("LOSSY", 0))

const (
	// joinLength covers a connection's handshake and first playlists, and ends within its first segment.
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

// duplicationState has a connection's first joinLength bytes sent twice. Each of
// its first flights has so few packets that only a timeout would repair a loss.
type duplicationState struct {
	metrics       *tuningMetrics
	initialWindow uint32
	writtenLength atomic.Int64
}

func (c *viewerConnection) startDuplication(metrics *tuningMetrics) {
	c.duplication.metrics, c.duplication.initialWindow = metrics, c.getTCPInfo().Snd_cwnd
	if dupLength > 1 {
		c.setPriority(tcptuning.DuplicatePriority)
	}
}

// limitDuplication precedes each write of length bytes.
func (c *viewerConnection) limitDuplication(length int) {
	state := &c.duplication
	total := state.writtenLength.Add(int64(length))
	isPassing := func(limit int64) bool { return total >= limit && total-int64(length) < limit }
	if isPassing(lossyLength) {
		c.setPriority(0)
	}
	if !isPassing(dupLength) {
		return
	}
	info := c.getTCPInfo()
	if isLossy := info.Dsack_dups+uint32(tcptuning.Knob("SLACK", 1)) < info.Delivered; !isLossy || lossyLength == 0 {
		c.setPriority(0)
	}
	state.metrics.all.Inc()
	if state.initialWindow > defaultInitialWindow {
		state.metrics.largeWindow.Inc()
	}
	// The viewer reports each copy with a DSACK.
	if info.Dsack_dups > info.Total_retrans {
		state.metrics.duplicated.Inc()
	}
}

func (c *viewerConnection) setPriority(priority int) {
	_ = c.socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, priority) // fails only above tcptuning.DuplicatePriority
	})
}
