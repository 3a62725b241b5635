package bench

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
)

const (
	partialFormatVersion = 1
	maxPartialSize       = 1 << 30
)

// Partial is the result of one machine.
type Partial struct {
	FormatVersion int `json:"format_version"`
	// Run is the same for all machines of a run.
	Run            RunIdentity           `json:"run"`
	MachineIndex   int                   `json:"machine_index"`
	Hardware       Hardware              `json:"hardware"`
	Viewers        *report.Result        `json:"viewers"`
	Samples        []Sample              `json:"samples"`
	Roles          map[string]RoleTotals `json:"roles"`
	Outages        []ObservedOutage      `json:"outages,omitempty"`
	Handoffs       HandoffCounts         `json:"handoffs"`
	InvalidReasons []string              `json:"invalid_reasons,omitempty"`
}

// RunIdentity holds what the machines of one run must agree on.
type RunIdentity struct {
	Version string         `json:"version"`
	Seed    uint64         `json:"seed"`
	Scale   scenario.Scale `json:"scale"`
	// ScenarioDigest is the hash of the expanded and scaled scenario.
	ScenarioDigest     string `json:"scenario_digest"`
	Settings           string `json:"settings,omitempty"`
	WarmUpStartUnixMs  int64  `json:"warm_up_start_unix_ms,omitempty"`
	MachineCount       int    `json:"machine_count"`
	ViewerMachineCount int    `json:"viewer_machine_count"`
	// IsRehearsal marks a result of Rehearse, which has no samples of servers.
	IsRehearsal bool `json:"rehearsal,omitempty"`
	// ObservesSaves marks a rehearsal that took its viewers' deliveries as saves. One of 0.5.0 did not, so it has no verdict on lag.
	ObservesSaves bool `json:"observes_saves,omitempty"`
}

// Hardware describes a machine.
type Hardware struct {
	Processor string `json:"processor"`
	// CoreCount counts the cores that the run was allowed to use.
	CoreCount int `json:"core_count"`
	// WakeInterval and TimerSlack are 0 unless the machine is dense or they were set.
	WakeInterval time.Duration `json:"wake_interval,omitempty"`
	TimerSlack   time.Duration `json:"timer_slack,omitempty"`
}

func (h Hardware) String() string {
	description := fmt.Sprintf("%d cores of %s", h.CoreCount, h.Processor)
	if h.WakeInterval > 0 || h.TimerSlack > 0 {
		description += fmt.Sprintf(", edge.wake_interval %v, timer slack %v", h.WakeInterval, h.TimerSlack)
	}
	return description
}

// ObservedOutage is an ExternalOutage that happened.
type ObservedOutage struct {
	MachineIndex int     `json:"machine_index"`
	StartSeconds float64 `json:"start_seconds"`
}

func (r *run) finishPartial() (*Partial, error) {
	for _, crash := range r.cluster.ListCrashes() {
		r.invalidateRun("%v", crash)
	}
	partial := &r.partial
	partial.FormatVersion, partial.MachineIndex, partial.Hardware = partialFormatVersion, r.Cluster.MachineIndex, readHardware()
	partial.Run = RunIdentity{
		Version: telemetry.GetVersion(), Seed: r.Scenario.Seed, Scale: r.Scenario.Scale,
		ScenarioDigest: computeScenarioDigest(r.Scenario), Settings: strings.Join(r.Cluster.Settings, " "),
		MachineCount: max(1, len(r.Cluster.Hosts)), ViewerMachineCount: r.Cluster.ViewerMachineCount,
	}
	if !r.WarmUpStart.IsZero() {
		partial.Run.WarmUpStartUnixMs = r.WarmUpStart.UnixMilli()
	}
	if r.router != nil {
		partial.Handoffs = HandoffCounts{Sent: r.router.sentCount.Load(), Received: r.router.receivedCount.Load()}
	}
	partial.Hardware.WakeInterval, partial.Hardware.TimerSlack = r.cluster.Config.Edge.WakeInterval, r.cluster.GetTimerSlack()
	var err error
	partial.Viewers, err = r.generator.Finish()
	return partial, err
}

func computeScenarioDigest(s *scenario.Scenario) string {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(s) // A Scenario holds only finite numbers and strings.
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}

func readHardware() Hardware {
	hardware := Hardware{Processor: runtime.GOARCH, CoreCount: runtime.GOMAXPROCS(0)}
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if processors, _ := filesystem.CPUInfo(); len(processors) > 0 && processors[0].ModelName != "" {
			hardware.Processor = processors[0].ModelName
		}
	}
	return hardware
}

// ReadPartial reads a file that holds the JSON form of a Partial.
func ReadPartial(path string) (*Partial, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var partial Partial
	if err := json.NewDecoder(io.LimitReader(file, maxPartialSize)).Decode(&partial); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if partial.FormatVersion != partialFormatVersion || partial.Viewers == nil {
		return nil, fmt.Errorf("%s is not a partial result of format_version %d", path, partialFormatVersion)
	}
	return &partial, nil
}
