package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	endEntryDuration = time.Millisecond
	// minEndDelay is half of --end-delay, because ingest can hold the last segment for some seconds.
	minEndDelay = 5 * time.Second
	// minIdleTime between an acknowledgement and the next upload shows that the spool had no backlog.
	minIdleTime = time.Second
)

// checkEndDelays requires that no channel ends just after a segment. The uploads of a backlog do not show when their segments arrived.
func (c *checker) checkEndDelays() {
	for key, end := range c.timeline.firstAcknowledgements {
		if end.Duration != endEntryDuration {
			continue
		}
		endTime, lastTime := c.timeline.firstUploadTimes[key], c.timeline.firstUploadTimes[entryKey{key.channel, key.sequence - 1}]
		idleStart := c.timeline.firstAcknowledgements[entryKey{key.channel, key.sequence - 2}].Time
		if lastTime-idleStart >= minIdleTime && endTime-idleStart < minEndDelay {
			c.addViolation(Health, endTime, "%s ended %v after segment %d", key.channel, endTime-lastTime, key.sequence-1)
		}
	}
}

// findRestartTime returns the first save after an end of which the viewer was told during pause or just before it or, without such an end, pause.Start.
func (c *checker) findRestartTime(session *record.Session, pause record.Interval) time.Duration {
	for _, end := range listEvents(session, record.EventEnd) {
		if end.Time < pause.Start-maxNoticeTime || end.Time > pause.Start+maxSilence {
			continue
		}
		for _, saved := range c.timeline.acknowledgementsByChannel[session.Channel] {
			if saved.Time > end.Time && saved.Duration != endEntryDuration {
				return saved.Time
			}
		}
		return pause.End
	}
	return pause.Start
}

// checkEnd requires that a viewer is told of the channel's end only if a publisher has sent one that follows the viewer's segments.
func (c *checker) checkEnd(session *record.Session) {
	for _, end := range listEvents(session, record.EventEnd) {
		var lastSequence uint64
		for _, segment := range listEvents(session, record.EventSegment) {
			if segment.Time <= end.Time {
				lastSequence = segment.Sequence
			}
		}
		c.CaseCounts[Absence]++
		if !slices.ContainsFunc(c.run.Uploads, func(upload record.Upload) bool {
			isEnd := upload.Channel == session.Channel && upload.Duration == endEntryDuration
			return isEnd && upload.Sequence > lastSequence && upload.Time <= end.Time+c.run.SegmentDuration
		}) {
			c.addViolation(Absence, end.Time, "%s was told of an end after segment %d, which no publisher sent", describeSession(session), lastSequence)
		}
	}
}
