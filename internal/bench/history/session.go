package history

import "time"

// maxFlightTime is how long after an edge's outage its last datagrams can still attach a viewer.
const maxFlightTime = 500 * time.Millisecond

// Session is the state that follows from one viewer's events. Its size does
// not grow with their number. The zero value is ready for a KindJoin.
type Session struct {
	Profile
	JoinTime time.Duration
	// Edge is the current edge or NoEdge, and has been since EdgeSince.
	Edge      int
	EdgeSince time.Duration
	// SegmentCount counts the delivered segments; the first came at PlayingSince.
	SegmentCount int
	PlayingSince time.Duration
	Reference    int64

	// lastEdge is the most recent edge; lastEventTime is the time of the previous event.
	lastEdge      int
	lastEventTime time.Duration
	player        player
	failover      Failover
	lastOutage    *Fault
}

// Failover is one viewer's recovery from the outage of its edge.
type Failover struct {
	Fault *Fault
	Edge  int
	// IsResumed is false if the viewer left before its next segment.
	IsResumed bool
	// HasSkipped and WasRefused describe the time between the fault and that segment.
	HasSkipped, WasRefused bool
}

// Step is one event with its consequences. Apply reuses its memory.
type Step struct {
	Event   *Event
	Session *Session
	// Intervals covers the playhead from the viewer's previous event to this one.
	Intervals []Interval
	// MovedFrom is the viewer's former edge if the event shows another one, and otherwise NoEdge.
	MovedFrom int
	// IsFirstAttach is set if the event is the first that shows an edge.
	IsFirstAttach bool
	// Failover has a Fault if the event ends a failover.
	Failover Failover
}

// Apply advances the session by event and describes the consequences in step.
func (s *Session) Apply(run *Run, event *Event, step *Step) {
	*step = Step{Event: event, Session: s, Intervals: step.Intervals[:0], MovedFrom: NoEdge}
	if event.Kind == KindJoin {
		*s = Session{Profile: event.Profile, JoinTime: event.Time, Edge: NoEdge, lastEdge: NoEdge}
	}
	s.detectOutage(run, event.Time)
	s.updateEdge(run, step)
	s.updatePlayer(run.Scenario.Channels[s.Channel].SegmentDuration, step)
	s.updateFailover(step)
	s.lastEventTime = event.Time
}

func (s *Session) detectOutage(run *Run, now time.Duration) {
	if s.Edge == NoEdge {
		return
	}
	for _, fault := range run.ListNodeFaults(s.Edge) {
		isNew := s.lastOutage == nil || fault.At > s.lastOutage.At
		if isNew && fault.IsOutage() && fault.Overlaps(s.EdgeSince, now) && fault.At > s.EdgeSince-maxFlightTime {
			s.failover, s.lastOutage = Failover{Fault: fault, Edge: s.Edge}, fault
		}
	}
}

func (s *Session) updateEdge(run *Run, step *Step) {
	event := step.Event
	if event.Edge != s.Edge {
		s.changeEdge(run, step)
	}
	reference := event.Reference
	switch {
	case s.Edge == NoEdge:
	case event.Kind == KindLeave:
		run.changeEdgeLoad(s.Edge, event.Time, -1, -s.Reference)
	case reference != s.Reference:
		run.changeEdgeLoad(s.Edge, event.Time, 0, reference-s.Reference)
	}
	s.Reference = reference
}

func (s *Session) changeEdge(run *Run, step *Step) {
	if s.Edge != NoEdge {
		// The former edge may have freed the slot at any time after the previous event.
		run.changeEdgeLoad(s.Edge, s.lastEventTime, -1, -s.Reference)
	}
	s.Edge, s.EdgeSince = step.Event.Edge, step.Event.Time
	if s.Edge == NoEdge {
		return
	}
	run.changeEdgeLoad(s.Edge, s.EdgeSince, 1, s.Reference)
	step.IsFirstAttach = s.lastEdge == NoEdge
	if s.Edge != s.lastEdge {
		step.MovedFrom, s.lastEdge = s.lastEdge, s.Edge
	}
}

func (s *Session) updatePlayer(segmentDuration time.Duration, step *Step) {
	event := step.Event
	segmentStart := (time.Duration(event.Sequence) - 1) * segmentDuration
	position := segmentStart + event.StartOffset
	if s.SegmentCount == 0 {
		if event.Kind != KindSegment {
			return
		}
		s.PlayingSince = event.Time
		s.player = player{clock: event.Time, position: position}
	}
	step.Intervals = s.player.advance(event.Time, step.Intervals)
	switch event.Kind {
	case KindSegment:
		s.SegmentCount++
		s.player.buffer = append(s.player.buffer, span{position, segmentStart + segmentDuration, event.PlayAt, event.Bitrate})
	case KindSkip:
		end := time.Duration(event.LastSequence) * segmentDuration
		s.player.buffer = append(s.player.buffer, span{start: end, end: end, notBefore: noHold})
	case KindJump:
		step.Intervals = s.player.jump(position, step.Intervals)
	default:
	}
}

func (s *Session) updateFailover(step *Step) {
	event, failover := step.Event, &s.failover
	if failover.Fault == nil {
		return
	}
	switch event.Kind {
	case KindSkip:
		failover.HasSkipped = true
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
