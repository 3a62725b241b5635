package config

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
)

// maxWorkerCount bounds EdgeSettings.Workers.
const maxWorkerCount = 256

// MaxWakeInterval keeps the bytes of one wake-up within an uplink queue of 50 ms.
const MaxWakeInterval = 36 * time.Millisecond

// RepairMode selects the repair symbols that an edge sends before a viewer asks
// for them. Every mode also sends what feedback reports as missing.
// journal/repair-share.md compares them.
type RepairMode string

const (
	// RepairTail protects the blocks of a transfer's last round trip, for the viewer's own loss.
	RepairTail RepairMode = "tail"
	// RepairSized protects every block for the viewer's own loss. It is a baseline that costs more than RepairTail.
	RepairSized RepairMode = "sized"
	// RepairFixed adds 20% to every block, whatever the loss. It is a baseline.
	RepairFixed RepairMode = "fixed"
	// RepairFeedback sends no repair in advance. It has the least overhead, and is off because
	// most lossy joins then take another round trip. Use it where bytes cost more than join time: see journal/repair-share.md.
	RepairFeedback RepairMode = "feedback"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (m *RepairMode) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(m, text, RepairTail, RepairSized, RepairFixed, RepairFeedback)
}

// SendMethod selects how an edge passes symbols to the kernel. journal/zero-copy.md compares the methods.
type SendMethod string

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (m *SendMethod) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(m, text, "auto", "zerocopy", "splice", "copy")
}

// EdgeSettings is the `edge` section, which applies to every edge node.
type EdgeSettings struct {
	// Workers is the number of UDP sockets, each with its own thread. 0 means one per 5 Gbps of capacity,
	// up to the number of cores. A change takes effect at the next start.
	Workers int `yaml:"workers"`
	// WakeInterval, if not 0, is the only period at which a worker with viewers wakes. It saves most of the
	// CPU of an edge with few viewers, and is off because it adds half of itself to each join. Set it when
	// dozens of edges share one core, as in a benchmark: see journal/idle-cost.md.
	// A change takes effect at the next start.
	WakeInterval time.Duration `yaml:"wake_interval"`
	// SendMethod is auto, which chooses between zerocopy and splice, or one of those, or copy. Set copy only
	// for a driver that mishandles shared pages: it costs half as much again. A change takes effect at the next start.
	SendMethod SendMethod `yaml:"send_method"`
	// DrainTimeout is how long viewers have to move after SIGTERM.
	DrainTimeout time.Duration `yaml:"drain_timeout"`
	// Repair is tail, or one of the baselines sized, fixed and feedback.
	Repair RepairMode `yaml:"repair"`
	// SharedBudget counts repair against each viewer's share and the edge's capacity, and lowers that capacity
	// when the uplink is congested. Turn it off only to reproduce a repair spiral: see journal/shared-budget.md.
	SharedBudget bool `yaml:"shared_budget"`
	// CPUBudget lowers the limits to what the CPU allows. Turn it off only to measure a saturated core: see journal/hls-throughput.md.
	CPUBudget bool `yaml:"cpu_budget"`
	// Cache holds the segments that the edge's viewers receive.
	Cache CacheSettings `yaml:"cache"`
	// SessionLog controls the record of each session.
	SessionLog SessionLogSettings `yaml:"session_log"`
}

func newDefaultEdgeSettings() EdgeSettings {
	return EdgeSettings{
		SendMethod: "auto", DrainTimeout: 10 * time.Second, Repair: RepairTail, SharedBudget: true, CPUBudget: true,
		Cache: newDefaultEdgeCacheSettings(), SessionLog: newDefaultSessionLogSettings(),
	}
}

func (s *EdgeSettings) validate() error {
	return cmp.Or(
		strictyaml.Require(s.Workers >= 0 && s.Workers <= maxWorkerCount, "workers", fmt.Sprintf("from 0 to %d", maxWorkerCount), s.Workers),
		strictyaml.Require(s.WakeInterval >= 0 && s.WakeInterval <= MaxWakeInterval, "wake_interval", fmt.Sprint("from 0s to ", MaxWakeInterval), s.WakeInterval),
		strictyaml.Require(s.DrainTimeout >= 0, "drain_timeout", "at least 0s", s.DrainTimeout),
		strictyaml.Prefix("cache", s.Cache.validate()),
		strictyaml.Prefix("session_log", s.SessionLog.validate()),
	)
}
