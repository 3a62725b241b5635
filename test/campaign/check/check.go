// Package check evaluates a campaign's record against the promises. It imports nothing of the product.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// The names of the checks. docs/guarantees.md defines each.
const (
	Durability  = "durability"
	Quorum      = "quorum"
	Integrity   = "integrity"
	Ingest      = "ingest"
	Order       = "order"
	Absence     = "absence"
	Health      = "health"
	Capacity    = "capacity"
	Egress      = "egress"
	SilentStall = "silent_stall"
	Failover    = "failover"
	Bystander   = "bystander"
	Rebalancing = "rebalancing"
	LiveLag     = "live_lag"
	Continuity  = "continuity"
	Progress    = "progress"
	Resources   = "resources"
	Audio       = "audio"
	Speed       = "speed"
	Token       = "token"
	Seek        = "seek"
	Picture     = "picture"
	Tracks      = "tracks"
	Upgrade     = "upgrade"
	OneHolder   = "one_holder"
	Takeover    = "takeover"
	Vacancy     = "vacancy"

	Revocation     = "revocation"
	RevocationList = "revocation_list"
	SessionLimit   = "session_limit"
	SessionLines   = "session_lines"
	Billing        = "billing"
	DASH           = "dash"
	Rewind         = "dvr"
	Filler         = "filler"
)

// Violation is one breach of a promise.
type Violation struct {
	Check   string
	Time    time.Duration
	Message string
	// Excess is the smallest delay of a process that would explain the violation, or 0 if none would.
	Excess time.Duration
	// SchedulingDelay is the delay that the probe measured in the same period.
	SchedulingDelay time.Duration
}

// IsTimeBound reports whether an overloaded machine could cause the violation.
func (v Violation) IsTimeBound() bool { return v.Excess > 0 }

// IsExplainedByScheduling reports whether the machine was measured to stall for long enough to cause the violation.
func (v Violation) IsExplainedByScheduling() bool {
	return v.IsTimeBound() && v.SchedulingDelay >= v.Excess
}

func (v Violation) String() string {
	text := fmt.Sprintf("%s at %.2fs: %s", v.Check, v.Time.Seconds(), v.Message)
	if v.IsTimeBound() {
		text += fmt.Sprintf(" (excess %v, scheduling delay %v)", v.Excess.Round(time.Millisecond), v.SchedulingDelay.Round(time.Millisecond))
	}
	return text
}

// Result is the outcome of all checks.
type Result struct {
	Violations []Violation
	// CaseCounts says how many cases each check evaluated.
	CaseCounts map[string]int
	// HostCaseCounts holds the same for the sessions of each name that listHostGroups returns.
	HostCaseCounts map[string]map[string]int
	// DelayedShare is the share of the run during which the machine delayed the recording process.
	DelayedShare  float64
	faultCount    int
	sessionCount  int
	failoverTimes []time.Duration
}

// FormatSummary returns the size of the run, one line for each check, and one for each host.
func (r *Result) FormatSummary() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d faults, %d sessions", r.faultCount, r.sessionCount)
	if len(r.failoverTimes) > 0 {
		fmt.Fprintf(&text, ", slowest failover %v", slices.Max(r.failoverTimes).Round(time.Millisecond))
	}
	fmt.Fprintf(&text, ", recorder delayed for %.1f%% of the run", 100*r.DelayedShare)
	for _, name := range slices.Sorted(maps.Keys(r.CaseCounts)) {
		var violationCount, inconclusiveCount int
		for _, violation := range r.Violations {
			if violation.Check == name && violation.IsExplainedByScheduling() {
				inconclusiveCount++
			} else if violation.Check == name {
				violationCount++
			}
		}
		fmt.Fprintf(&text, "\n%-15s %7d cases, %d violations, %d inconclusive", name, r.CaseCounts[name], violationCount, inconclusiveCount)
	}
	return text.String() + r.formatHostCases()
}

type checker struct {
	*Result
	run      *record.Record
	timeline *timeline
	// digests holds the first digest with which each segment was acknowledged or delivered.
	digests map[segmentKey]string
}

// CheckRecord runs every check.
func CheckRecord(run *record.Record) *Result {
	run = convertFillerToGaps(run)
	c := &checker{
		Result: &Result{CaseCounts: map[string]int{}, faultCount: len(run.Faults), sessionCount: len(run.Sessions), DelayedShare: computeDelayedShare(run)},
		run:    run, timeline: newTimeline(run.Uploads), digests: map[segmentKey]string{},
	}
	c.HostCaseCounts = map[string]map[string]int{}
	c.checkHealth()
	c.checkEndDelays()
	c.checkDurability()
	c.checkRepeatedUploads()
	c.checkIngest()
	c.checkUnnumberedUploads()
	c.checkQuorum()
	c.checkAcknowledgements()
	c.checkCapacity()
	c.checkEgress()
	c.checkResources()
	c.checkUpgrade()
	c.checkHolders()
	c.checkTakeovers()
	c.checkVacancies()
	c.checkRevocationLists()
	c.checkSessionLines()
	c.checkFillerTimes()
	for _, session := range run.Sessions {
		c.checkSession(session)
	}
	slices.SortStableFunc(c.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
	return c.Result
}

func computeDelayedShare(run *record.Record) float64 {
	var delayedTime, runTime time.Duration
	for _, delay := range run.SchedulingDelays {
		delayedTime += delay.End - delay.Start
	}
	for _, session := range run.Sessions {
		runTime = max(runTime, session.End)
	}
	return float64(delayedTime) / float64(max(runTime, 1))
}

func (c *checker) addViolation(name string, at time.Duration, format string, arguments ...any) {
	c.addTimeViolation(name, record.Interval{Start: at, End: at}, 0, format, arguments...)
}

// addTimeViolation adds a violation that a delay of excess within period would explain.
func (c *checker) addTimeViolation(name string, period record.Interval, excess time.Duration, format string, arguments ...any) {
	violation := Violation{Check: name, Time: period.End, Message: fmt.Sprintf(format, arguments...), Excess: excess}
	for _, delay := range c.run.SchedulingDelays {
		violation.SchedulingDelay += delay.GetOverlap(period)
	}
	c.Violations = append(c.Violations, violation)
}

func describeSession(session *record.Session) string {
	return fmt.Sprintf("session %d (%s, %s, replay %v, lossy %t)",
		session.ID, session.Channel, strings.Join(listHostGroups(session), " "), session.ReplayOffset.Round(time.Second), session.IsLossy)
}

// listFaults returns the faults that were active at some time in period.
func (c *checker) listFaults(period record.Interval) (faults []record.Fault) {
	for index := range c.run.Faults {
		if fault := &c.run.Faults[index]; fault.GetOverlap(period) > 0 {
			faults = append(faults, *fault)
		}
	}
	return faults
}

func (c *checker) isOverloaded(period record.Interval) bool {
	return slices.ContainsFunc(c.run.Overloads, func(overload record.Interval) bool { return overload.GetOverlap(period) > 0 })
}

// listEvents returns the session's events that have one of types.
func listEvents(session *record.Session, types ...record.EventType) []record.Event {
	return slices.DeleteFunc(slices.Clone(session.Events), func(event record.Event) bool { return !slices.Contains(types, event.Type) })
}
