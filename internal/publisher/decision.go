package publisher

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// decisionInterval is the period at which an eventReporter asks for the state of held candidates.
	decisionInterval = 200 * time.Millisecond
	// decisionTimeout bounds the delay of the next upload by that request.
	decisionTimeout = 500 * time.Millisecond
	// maxTrackedCount bounds the held and the appended candidates of an eventReporter.
	maxTrackedCount = 1024

	reasonCovered = "the channel already has that time"
)

// eventReporter emits the events of one channel. It belongs to uploadRecords, and no upload depends on it.
type eventReporter struct {
	origin *originClient
	// onEvent is nil if nobody reads the events.
	onEvent func(Event)
	// held has the EventHeld of each candidate whose final state is not known.
	held []Event
	// appended has the latest acknowledgements, for the Sequence of their late uploads.
	appended []Event
	// isStandby is true if the origin has not appended the latest candidate that it has decided on.
	isStandby bool
}

func (r *eventReporter) emitEvent(eventType EventType, event Event) {
	if event.Type, event.Time = eventType, time.Now(); eventType == EventUpload {
		event.Time = event.StartedAt
	}
	if r.onEvent != nil {
		r.onEvent(event)
	}
}

// reportUploads sets the event of each record of batch, whose entries are about to be sent. The channel is known to reach lastSequence.
func (r *eventReporter) reportUploads(batch []*record, entries []upload.Entry, lastSequence uint64) {
	for _, event := range slices.Concat(r.held, r.appended[max(0, len(r.appended)-1):]) {
		lastSequence = max(lastSequence, event.Sequence)
	}
	for index, stored := range batch {
		event := newEvent(&entries[index])
		switch {
		case stored.isIdle:
			continue
		case event.Session != 0 && stored.Entry.IsLate:
			event.Sequence = r.findSequence(event)
		case event.Session != 0 && !r.isStandby:
			lastSequence++
			event.Sequence = lastSequence
		}
		if stored.event == nil || stored.event.Session != event.Session {
			event.StartedAt, stored.event = time.Now(), &event
			r.emitEvent(EventUpload, event)
		}
	}
}

// findSequence returns that of the candidate whose gaps late fills, or 0.
func (r *eventReporter) findSequence(late Event) uint64 {
	for _, event := range slices.Concat(r.appended, r.held) {
		if event.Session == late.Session && event.Index == late.Index {
			return event.Sequence
		}
	}
	return 0
}

// reportDecision takes the EventUpload or the EventHeld of a saved candidate.
func (r *eventReporter) reportDecision(event Event, decision upload.Decision) {
	if r.onEvent == nil {
		return
	}
	if decision.State == upload.StateHeld {
		r.held = appendBounded(r.held, event)
		r.emitEvent(EventHeld, event)
		return
	}
	switch event.Sequence, r.isStandby = decision.Sequence, decision.State != upload.StateAppended && !event.IsEnd; decision.State {
	case upload.StateAppended:
		r.appended = appendBounded(r.appended, Event{Session: event.Session, Index: event.Index, Sequence: event.Sequence})
		r.emitEvent(EventAcknowledged, event)
	case upload.StateMissed:
		r.emitEvent(EventMissed, event)
	default:
		event.Reason = reasonCovered
		r.emitEvent(EventRefused, event)
	}
}

func appendBounded(events []Event, event Event) []Event {
	return append(events[max(0, len(events)+1-maxTrackedCount):], event)
}

// updateHeld reports the held candidates of channel on which the origin has decided since.
// It first passes the sequence number of each to learnSequence.
func (r *eventReporter) updateHeld(ctx context.Context, channel string, learnSequence func(context.Context, uint64)) {
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	var stillHeld []Event
	for events := range slices.Chunk(r.held, upload.MaxEntryCount) {
		// The client logs a failure, and the next call asks again.
		decisions, err := r.origin.fetchDecisions(ctx, channel, events)
		for index, event := range events {
			if err != nil || decisions[index].State == upload.StateHeld || decisions[index].State == upload.StateUnknown {
				stillHeld = append(stillHeld, event)
			} else {
				learnSequence(ctx, decisions[index].Sequence)
				r.reportDecision(event, decisions[index])
			}
		}
	}
	r.held = stillHeld
}
