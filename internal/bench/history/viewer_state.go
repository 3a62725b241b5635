package history

import (
	"cmp"
	"time"
)

const (
	// FailoverLimit is the longest time from an edge's death to its viewers' next segment.
	FailoverLimit = 5 * time.Second
	// maxFlightTime is how long after an edge's outage its last datagrams can still attach a viewer.
	maxFlightTime = 500 * time.Millisecond
)

// ViewerState is the state that follows from one viewer's events. Its size does
// not grow with their number. The zero value is ready for a KindJoin.
type ViewerState struct {
	Profile
	JoinTime time.Duration
	// LastEdge is the viewer's current or most recent edge, or NoEdge before the first.
	LastEdge int
	// SegmentCount counts the delivered segments. The latest had Bitrate.
	SegmentCount int
	Bitrate      int64
	// IsPlaying is set once the viewer holds enough to start playback, which it did at PlayingSince.
	IsPlaying    bool
	PlayingSince time.Duration
	Reference    int64

	// edge is the current edge or NoEdge. The viewer certainly held a slot there
	// from edgeSince to edgeConfirmedAt.
	edge                       int
	edgeSince, edgeConfirmedAt time.Duration
	player                     player
	failover                   Failover
	lastOutage                 *Fault
	// partialSequence is the segment of which parts have arrived, or 0.
	partialSequence uint64
	// bufferedUntil is the media time at which the latest part or segment ends.
	bufferedUntil time.Duration
	// lastSegmentTime is the time of the latest segment or, before the first, of the start of playback.
	lastSegmentTime time.Duration
	// wasRefused is set if a refusal came after the latest event that showed an edge.
	wasRefused bool
}

// Failover is one viewer's recovery from the outage of its edge.
type Failover struct {
	Fault *Fault
	Edge  int
	// IsResumed is false if the viewer left before its next segment.
	IsResumed bool
	// FirstSkipped is the first sequence number skipped between the fault and that segment, or 0.
	FirstSkipped uint64
	// WasRefused is set if the viewer got a refusal in that time.
	WasRefused bool
	// WaitsForRegion is Run.WaitsForRegion at the fault.
	WaitsForRegion bool
}

// Step is one event with its consequences. Apply reuses its memory.
type Step struct {
	Event   *Event
	Session *ViewerState
	// Intervals covers the playhead from the viewer's previous event to this one.
	Intervals []Interval
	// HeldEdge is the edge that the viewer has had since HeldEdgeSince and
	// throughout Intervals, or NoEdge.
	HeldEdge      int
	HeldEdgeSince time.Duration
	// MovedFrom is the viewer's former edge if the event shows another one, and otherwise NoEdge.
	MovedFrom int
	// IsRebalancing is set if a playing viewer left MovedFrom for its own gain.
	IsRebalancing bool
	// FormerEdge is Session.LastEdge before the event.
	FormerEdge int
	// IsStart is set if the event lets playback start.
	IsStart bool
	// IsFirstAttach is set if the event is the first that shows an edge.
	IsFirstAttach bool
	// Failover has a Fault if the event ends a failover.
	Failover Failover
}

// Apply advances the session by event and describes the consequences in step.
func (s *ViewerState) Apply(run *Run, event *Event, step *Step) {
	*step = Step{Event: event, Session: s, Intervals: step.Intervals[:0], MovedFrom: NoEdge}
	if event.Kind == KindJoin {
		*s = ViewerState{Profile: event.Profile, JoinTime: event.Time, edge: NoEdge, LastEdge: NoEdge}
	}
	step.FormerEdge = s.LastEdge
	s.detectOutage(run, event.Time)
	s.updateEdge(run, step)
	step.IsRebalancing = step.MovedFrom != NoEdge && s.IsPlaying && s.isRebalancing(run, step)
	s.wasRefused = s.edge == NoEdge && (s.wasRefused || event.Kind == KindRetryAfter)
	s.updatePlayer(run.Scenario.Channels[s.Channel].SegmentDuration, step)
	s.updateFailover(step)
}

// GetLastSegmentTime returns the time of the latest segment or, before the first, of the start of playback.
func (s *ViewerState) GetLastSegmentTime() time.Duration { return s.lastSegmentTime }

func (s *ViewerState) detectOutage(run *Run, now time.Duration) {
	if s.edge == NoEdge {
		return
	}
	for _, fault := range run.ListNodeFaults(s.edge) {
		isNew := s.lastOutage == nil || fault.At > s.lastOutage.At
		if isNew && fault.IsOutage() && fault.Overlaps(s.edgeSince, now) && fault.At > s.edgeSince-maxFlightTime {
			s.startFailover(run, fault)
		}
	}
}

// startFailover restarts the clock of a failover in progress, unless that one is already over the limit.
func (s *ViewerState) startFailover(run *Run, outage *Fault) {
	s.lastOutage = outage
	if earlier := s.failover.Fault; earlier == nil || !earlier.IsDeath() || outage.At-earlier.At <= FailoverLimit {
		s.failover = Failover{Fault: outage, Edge: s.edge, WaitsForRegion: run.WaitsForRegion(&s.Profile, s.edge, outage.At, outage.At)}
	}
}

func (s *ViewerState) updateEdge(run *Run, step *Step) {
	event := step.Event
	edge := event.Edge
	switch event.Kind {
	case KindRetryAfter, KindUnreachable, KindFailed:
		// A viewer names its failed edge until another one admits it.
		edge = NoEdge
	case KindLeave:
		edge = NoEdge
		if s.failover.Fault == nil {
			s.edgeConfirmedAt = event.Time
		}
	default:
	}
	step.HeldEdge, step.HeldEdgeSince = s.edge, s.edgeSince
	if edge != s.edge || event.Kind == KindAttached {
		s.changeEdge(run, step, edge)
		if event.Kind != KindLeave {
			step.HeldEdge = NoEdge
		}
	}
	if s.edge != NoEdge && event.Reference != s.Reference {
		run.changeEdgeLoad(s.edge, event.Time, 0, event.Reference-s.Reference)
	}
	s.Reference, s.edgeConfirmedAt = event.Reference, event.Time
}

func (s *ViewerState) changeEdge(run *Run, step *Step, edge int) {
	if s.edge != NoEdge {
		// A failed edge's load lasts until the fault. Before it, the edge still counts in its region's capacity.
		loadEnd := s.edgeConfirmedAt
		if fault := s.failover.Fault; fault != nil && s.failover.Edge == s.edge {
			loadEnd = max(loadEnd, fault.At)
		}
		run.changeEdgeLoad(s.edge, s.edgeConfirmedAt, -1, 0)
		run.changeEdgeLoad(s.edge, loadEnd, 0, -s.Reference)
	}
	s.edge, s.edgeSince = edge, step.Event.Time
	if edge == NoEdge {
		return
	}
	run.changeEdgeLoad(edge, s.edgeSince, 1, s.Reference)
	step.IsFirstAttach = s.LastEdge == NoEdge
	if edge != s.LastEdge {
		step.MovedFrom, s.LastEdge = s.LastEdge, edge
	}
}

func (s *ViewerState) updateFailover(step *Step) {
	event, failover := step.Event, &s.failover
	if failover.Fault == nil {
		return
	}
	switch event.Kind {
	case KindSkip:
		failover.FirstSkipped = cmp.Or(failover.FirstSkipped, event.Sequence)
	case KindRetryAfter:
		failover.WasRefused = true
	case KindSegment:
		// A segment that was in flight from the failed edge is no recovery.
		failover.IsResumed = event.Edge != failover.Edge || event.Time >= failover.Fault.GetEnd()
	default:
	}
	if failover.IsResumed || event.Kind == KindLeave {
		step.Failover, s.failover = *failover, Failover{}
	}
}
