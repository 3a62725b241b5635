package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// splitAtBackgrounds returns one session for each period in the foreground. After a return,
// it omits the segments that were still in the gateway, and the skip of those that were missed or have left its playlist.
func splitAtBackgrounds(session *record.Session) []*record.Session {
	if len(session.Backgrounds) == 0 {
		return []*record.Session{session}
	}
	var foregrounds []*record.Session
	start, events := session.Start, backdateHeldSkips(session)
	for index, background := range append(slices.Clone(session.Backgrounds), record.Interval{Start: session.End}) {
		foreground := *session
		foreground.Start, foreground.End, foreground.Events = start, background.Start, nil
		hasEdge, hasSegment, edges := index == 0, index == 0, map[string]bool{}
		for _, event := range events {
			isEarlierMedia := event.Type == record.EventSegment && !hasSegment && !edges[event.Edge] ||
				event.Type == record.EventSkip && !hasEdge || !hasSegment && (event.Detail == record.SkipMissed || event.Detail == record.SkipWindow)
			if event.Time >= foreground.Start && event.Time <= foreground.End && !isEarlierMedia {
				foreground.Events = append(foreground.Events, event)
				edges[event.Edge] = edges[event.Edge] || event.Type == record.EventEdge
				hasEdge, hasSegment = hasEdge || event.Type == record.EventEdge, hasSegment || event.Type == record.EventSegment
			}
		}
		foregrounds, start = append(foregrounds, &foreground), background.End
	}
	return foregrounds
}

// backdateHeldSkips returns the events of session. A playlist lists a skip only with the next segment. If a background
// began between the skip's notice and that segment, the skip gets the time of its notice, at which every check then evaluates it.
func backdateHeldSkips(session *record.Session) []record.Event {
	events := slices.Clone(session.Events)
	for _, notice := range listEvents(session, record.EventSkipNotice) {
		index := slices.IndexFunc(events, func(skip record.Event) bool {
			return skip.Type == record.EventSkip && skip.Sequence == notice.Sequence && skip.LastSequence == notice.LastSequence
		})
		nextIndex := slices.IndexFunc(session.Backgrounds, func(background record.Interval) bool { return background.End > notice.Time })
		if index < 0 || nextIndex < 0 {
			continue
		}
		if start := session.Backgrounds[nextIndex].Start; notice.Time <= start && start < events[index].Time {
			events[index].Time = notice.Time
		}
	}
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}

// checkTokens requires that the application's callback replaced each token that expired at least maxRecoveryTime after the
// first admission. A viewer learns the remaining lifetime from its ticket, because its own clock may be wrong.
func (c *checker) checkTokens(session *record.Session) {
	admissions := listEvents(session, record.EventEdge)
	for index, expiry := range session.TokenExpiries {
		if len(admissions) == 0 || expiry < admissions[0].Time+maxRecoveryTime || expiry > session.End {
			continue
		}
		c.CaseCounts[Token]++
		// The successor's request is dated by its own expiry.
		if index+1 == len(session.TokenExpiries) || session.TokenExpiries[index+1]-record.ShortTokenLifetime > expiry {
			c.addViolation(Token, expiry, "%s did not ask for another token before its token expired", describeSession(session))
		}
	}
}

// checkSeeks requires that a video player which seeks as the mobile API asks stays near the end of the gateway's playlist, which
// omits skipped segments. A player that starts each segment on arrival is up to maxLagSegments ahead of the viewer's own playhead.
func (c *checker) checkSeeks(session *record.Session) {
	if session.Host != record.HostMobile {
		return
	}
	starts := newPositions(c.timeline.acknowledgementsByChannel[session.Channel], c.run.SegmentDuration)
	var bufferEndTime time.Duration
	for _, event := range listEvents(session, record.EventSegment, record.EventJump) {
		if bufferEndTime = max(bufferEndTime, event.Time); event.Type == record.EventSegment {
			bufferEndTime += starts.getStart(event.Sequence+1) - starts.getStart(event.Sequence)
			continue
		}
		c.CaseCounts[Seek]++
		if bufferEndTime -= event.Distance; event.Time-bufferEndTime > maxLagSegments*c.run.SegmentDuration {
			c.addViolation(Seek, event.Time, "%s was asked to seek %v beyond its playlist", describeSession(session), event.Time-bufferEndTime)
		}
	}
}
