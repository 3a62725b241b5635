package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	maxRevocationTime = 5 * time.Second
	// minOverlapTime is how long two sessions must play together before one exceeds a limit of one.
	minOverlapTime      = 5 * time.Second
	maxSessionLimitTime = 15 * time.Second
	// maxRecordDelay exceeds the silence after which an edge ends a session on any transport.
	maxRecordDelay = 30 * time.Second
)

// checkRevocationLists requires that each list has every subject whose revocation was confirmed before it, under any fault.
func (c *checker) checkRevocationLists() {
	for _, list := range c.run.RevocationLists {
		for _, revocation := range c.run.Revocations {
			if !revocation.IsConfirmed || revocation.End > list.Time {
				continue
			}
			c.CaseCounts[RevocationList]++
			if !slices.Contains(list.Subjects, revocation.Subject) {
				c.addViolation(RevocationList, list.Time, "the list lacks %s, whose revocation was confirmed at %.2fs", revocation.Subject, revocation.End.Seconds())
			}
		}
	}
}

// checkRevocation requires that only a revoked subject is denied as revoked, and that it gets no segment from maxRevocationTime after the confirmation.
func (c *checker) checkRevocation(session *record.Session) {
	index := slices.IndexFunc(c.run.Revocations, func(revocation record.Revocation) bool { return revocation.Subject == session.Subject })
	denialTime, isDenied := findDenialTime(session, record.DenialRevoked)
	if isDenied && (index < 0 || denialTime < c.run.Revocations[index].Start) {
		c.addViolation(Revocation, denialTime, "%s of %s was denied before any revocation", describeSession(session), session.Subject)
	}
	if index < 0 || !c.run.Revocations[index].IsConfirmed {
		return
	}
	c.CaseCounts[Revocation]++
	deadline := c.run.Revocations[index].End + maxRevocationTime
	for _, segment := range listEvents(session, record.EventSegment) {
		period := record.Interval{Start: segment.Time - maxRevocationTime, End: segment.Time}
		if segment.Time > deadline && !c.mayLackRevocations(segment, period) {
			c.addTimeViolation(Revocation, period, segment.Time-deadline, "%s of the revoked %s received a segment from %s", describeSession(session), session.Subject, segment.Edge)
			return
		}
	}
	lastPeriod := record.Interval{Start: session.End - maxRevocationTime, End: session.End}
	if !isDenied && lastPeriod.Start > max(deadline, session.Start) && len(c.listFaults(lastPeriod)) == 0 {
		c.addViolation(Revocation, session.End, "%s of the revoked %s was never denied", describeSession(session), session.Subject)
	}
}

// mayLackRevocations reports whether the source of segment has restarted or was cut off within period, by a fault of its own or of several other nodes.
func (c *checker) mayLackRevocations(segment record.Event, period record.Interval) bool {
	faults := c.listFaults(period)
	return hasRepeatedRole(faults) || slices.ContainsFunc(faults, func(fault record.Fault) bool {
		return fault.Node == segment.Edge || fault.Node == segment.Machine || fault.Role == record.RoleSteering && segment.Edge == record.SourceSteering
	})
}

func findDenialTime(session *record.Session, reason string) (denialTime time.Duration, isDenied bool) {
	for _, denial := range listEvents(session, record.EventDenied) {
		if denial.Detail == reason {
			return denial.Time, true
		}
	}
	return 0, false
}

// checkSessionLimit requires that a limit of one session ends the newer of two within maxSessionLimitTime, and no other session.
func (c *checker) checkSessionLimit(session *record.Session) {
	denialTime, isDenied := findDenialTime(session, record.DenialSessionLimit)
	if session.MaxSessions == 0 && !isDenied {
		return
	}
	otherIndex := slices.IndexFunc(c.run.Sessions, func(other *record.Session) bool {
		return other != session && other.Subject == session.Subject && other.MaxSessions > 0 && other.GetOverlap(session.Interval) >= minOverlapTime
	})
	if otherIndex < 0 {
		if isDenied {
			c.addViolation(SessionLimit, denialTime, "%s of %s was denied without a concurrent session", describeSession(session), session.Subject)
		}
		return
	}
	other := c.run.Sessions[otherIndex]
	if session.Start < other.Start {
		c.CaseCounts[SessionLimit]++
		if isDenied && c.isUninterrupted(session, record.Interval{Start: other.Start - minOverlapTime, End: denialTime}) {
			c.addViolation(SessionLimit, denialTime, "%s of %s was denied instead of the newer session %d", describeSession(session), session.Subject, other.ID)
		}
		return
	}
	// A steering node counts the sessions, so a fault of one, or of an edge, can hide them.
	period := record.Interval{Start: session.Start, End: min(session.End, session.Start+maxSessionLimitTime)}
	if !c.isUninterrupted(session, period) || !c.isUninterrupted(other, period) || slices.ContainsFunc(c.listFaults(period), func(fault record.Fault) bool {
		return fault.Role == record.RoleSteering || isServedBy(session, fault.Node) || isServedBy(other, fault.Node)
	}) {
		return
	}
	c.CaseCounts[SessionLimit]++
	if segments := listEvents(session, record.EventSegment); len(segments) > 0 && segments[len(segments)-1].Time > period.End {
		c.addTimeViolation(SessionLimit, period, segments[len(segments)-1].Time-period.End,
			"%s of %s still received segments beside session %d", describeSession(session), session.Subject, other.ID)
	}
}

// isUninterrupted reports whether session took a segment every two segment durations of period, without an error that makes an HLS player join again.
func (c *checker) isUninterrupted(session *record.Session, period record.Interval) bool {
	isUninterrupted := session.End >= period.End
	c.forEachPause(session, func(pause record.Interval) {
		isUninterrupted = isUninterrupted && (pause.GetOverlap(period) == 0 || pause.End-pause.Start <= 2*c.run.SegmentDuration)
	}, record.EventSegment)
	return isUninterrupted && !slices.ContainsFunc(listEvents(session, record.EventRetryAfter, record.EventUnreachable), func(event record.Event) bool {
		return session.Transport == record.TransportHLS && event.Time >= period.Start && event.Time <= period.End
	})
}

func isServedBy(session *record.Session, node string) bool {
	return slices.ContainsFunc(session.Events, func(event record.Event) bool { return event.Edge == node || event.Machine == node })
}

// checkSessionLines requires that each record's lines are consecutive and add up, and that none follows its end.
// A subject's records must also cover the segments that it has received from edges, unless an edge has crashed meanwhile.
func (c *checker) checkSessionLines() {
	lastLines, billedBytes := map[string]record.SessionLine{}, map[string]int64{}
	for _, line := range c.run.SessionLines {
		previous := lastLines[line.RecordID]
		if line == previous {
			continue
		}
		c.CaseCounts[SessionLines]++
		if previous.Message == record.SessionEnded || line.Sequence != previous.Sequence+1 || line.BytesSent != previous.BytesSent+line.IntervalBytesSent {
			c.addViolation(SessionLines, c.run.SessionLinesTime, "line %+v follows %+v", line, previous)
		}
		lastLines[line.RecordID] = line
		billedBytes[line.Subject] += line.BytesSent - previous.BytesSent
	}
	for subject, receivedBytes := range c.sumReceivedBytes() {
		c.CaseCounts[Billing]++
		if billedBytes[subject] < receivedBytes {
			c.addViolation(Billing, c.run.SessionLinesTime, "the records of %s have %d bytes, but it received segments of %d", subject, billedBytes[subject], receivedBytes)
		}
	}
}

// sumReceivedBytes returns the length of the segments of each subject whose records must be complete. It omits
// a first segment, which steering may have sent, and a page, which can take a segment from its cache.
func (c *checker) sumReceivedBytes() map[string]int64 {
	lengths, byteCounts := map[string]int{}, map[string]int64{}
	for _, upload := range c.run.Uploads {
		for _, rendition := range upload.Renditions {
			lengths[rendition.Digest] = rendition.Length
		}
	}
	var incompleteSubjects []string
	for _, session := range c.run.Sessions {
		period := record.Interval{Start: session.Start, End: session.End + maxRecordDelay}
		if session.Subject == "" || session.Host == record.HostBrowser || period.End > c.run.SessionLinesTime || slices.ContainsFunc(c.listFaults(period), func(fault record.Fault) bool {
			return fault.Role == record.RoleEdge && fault.Kind.EndsProcess() && fault.Kind != record.FaultTerminate
		}) {
			incompleteSubjects = append(incompleteSubjects, session.Subject)
		}
		for index, segment := range listEvents(session, record.EventSegment) {
			if index > 0 && segment.Edge != record.SourceSteering {
				byteCounts[session.Subject] += int64(lengths[segment.Digest])
			}
		}
	}
	for _, subject := range incompleteSubjects {
		delete(byteCounts, subject)
	}
	return byteCounts
}
