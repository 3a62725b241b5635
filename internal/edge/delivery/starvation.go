package delivery

import "time"

const (
	// wakeTolerance is the lateness of a wake-up that costs no budget, because the pacer keeps that much credit.
	wakeTolerance = 12 * time.Millisecond
	// An engine is starved once it has lost starvedExcess more than half of the time. A single pause must be twice as long.
	starvedExcess = 200 * time.Millisecond
)

// starvationMeter finds a process that seldom gets a core. It is not busy and answers most probes
// in time, but it cannot make up for the budget that it has missed. See journal/who-moves.md.
type starvationMeter struct {
	// stepTime is the engine's latest step. The transfers that it left queued were due at dueTime, which is 0 without any.
	stepTime, dueTime time.Duration
	excess            time.Duration
}

// recordStep follows a step at now. dueTime is the next value of that field.
func (m *starvationMeter) recordStep(now, dueTime time.Duration) {
	var lostDuration time.Duration
	if m.dueTime != 0 {
		lostDuration = max(0, now-m.dueTime-wakeTolerance)
	}
	*m = starvationMeter{now, dueTime, min(max(0, m.excess+lostDuration-(now-m.stepTime)/2), 2*starvedExcess)}
}

func (m *starvationMeter) isStarved() bool { return m.excess > starvedExcess }
