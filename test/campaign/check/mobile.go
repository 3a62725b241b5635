package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// splitAtBackgrounds returns one session for each period in the foreground. After a return,
// it omits the segments that were still in the gateway, the skip of those that were missed, and skips that were reported before.
func splitAtBackgrounds(session *record.Session) []*record.Session {
	if len(session.Backgrounds) == 0 {
		return []*record.Session{session}
	}
	var foregrounds []*record.Session
	start := session.Start
	for index, background := range append(slices.Clone(session.Backgrounds), record.Interval{Start: session.End}) {
		foreground := *session
		foreground.Start, foreground.End, foreground.Events = start, background.Start, nil
		hasEdge, hasSegment, edges := index == 0, index == 0, map[string]bool{}
		for _, event := range session.Events {
			wasReported := event.Type == record.EventSkip && slices.ContainsFunc(session.Events, func(notice record.Event) bool {
				return notice.Type == record.EventSkipNotice && notice.Sequence == event.Sequence && notice.Time < foreground.Start
			})
			isEarlierMedia := wasReported || event.Type == record.EventSegment && !hasSegment && !edges[event.Edge] ||
				event.Type == record.EventSkip && !hasEdge || !hasSegment && event.Detail == record.SkipMissed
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
