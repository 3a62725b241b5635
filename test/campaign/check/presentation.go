package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// checkDASH requires that each segment has uploaded bytes, and that only gaps lie between it and its predecessor.
// An MPD has no sequence numbers, and a restarted encoder repeats its bytes, so a segment can match several entries.
func (c *checker) checkDASH(session *record.Session) {
	var previousSequences []uint64
	for _, event := range listEvents(session, record.EventSegment, record.EventRestart) {
		if event.Type == record.EventRestart {
			previousSequences = nil
			continue
		}
		var sequences []uint64
		for entry := range c.timeline.ladders {
			if entry.channel == session.Channel && slices.Contains(c.timeline.sentDigests[segmentKey{entry, c.timeline.findBitrate(session, event, entry.sequence)}], event.Digest) {
				sequences = append(sequences, entry.sequence)
			}
		}
		c.CaseCounts[DASH]++
		isSuccessor := func(previous uint64) bool {
			for sequence := previous + 1; !slices.Contains(sequences, sequence); sequence++ {
				saved := c.timeline.firstAcknowledgements[entryKey{session.Channel, sequence}]
				if sequence > slices.Max(sequences) || hasMedia(saved, c.timeline.findBitrate(session, event, sequence)) {
					return false
				}
			}
			return true
		}
		if len(sequences) == 0 {
			c.addViolation(DASH, event.Time, "%s: a segment has digest %s, which no publisher sent", describeSession(session), event.Digest)
		} else if len(previousSequences) > 0 && !slices.ContainsFunc(previousSequences, isSuccessor) {
			c.addViolation(DASH, event.Time, "%s: a segment of entry %v follows one of %v", describeSession(session), sequences, previousSequences)
		}
		previousSequences = sequences
	}
}

// checkRewind requires that a playlist with dvr lists that much media, unless its stream or the replay window is shorter, and that it marks no backlog as skipped.
func (c *checker) checkRewind(session *record.Session) {
	if session.RewindDuration == 0 {
		return
	}
	starts := newPositions(c.timeline.acknowledgementsByChannel[session.Channel], c.run.SegmentDuration)
	for _, event := range listEvents(session, record.EventWindow, record.EventSkip) {
		if event.Type == record.EventSkip {
			if !claimsNoMedia(event) && event.Detail != record.SkipWindow {
				c.addViolation(Rewind, event.Time, "%s skipped segment %d as %q", describeSession(session), event.Sequence, event.Detail)
			}
			continue
		}
		omitted, isSaved := c.timeline.firstAcknowledgements[entryKey{session.Channel, event.Sequence - 1}]
		if !isSaved || !hasMedia(omitted, 0) || event.Time-c.timeline.firstUploadTimes[entryKey{session.Channel, omitted.Sequence}] >= c.run.Retention {
			continue
		}
		c.CaseCounts[Rewind]++
		if duration := starts.getStart(event.LastSequence+1) - starts.getStart(event.Sequence); duration+omitted.Duration <= session.RewindDuration-maxTimestampError {
			c.addViolation(Rewind, event.Time, "%s got a playlist of %v, with segments %d to %d", describeSession(session), duration, event.Sequence, event.LastSequence)
		}
	}
}

// checkFillerTimes requires that saved filler has its predecessor's end as its timestamp, and that its successor's timestamp is its end, unless that restarts.
func (c *checker) checkFillerTimes() {
	for entry, saved := range c.timeline.firstAcknowledgements {
		previous := c.timeline.firstAcknowledgements[entryKey{entry.channel, entry.sequence - 1}]
		for index, rendition := range saved.Renditions[:min(len(saved.Renditions), len(previous.Renditions))] {
			timestamp, isKnown := c.run.StartTimestamps[rendition.Digest]
			previousTimestamp, isPreviousKnown := c.run.StartTimestamps[previous.Renditions[index].Digest]
			if !isKnown || !isPreviousKnown || !rendition.IsFiller && (!previous.Renditions[index].IsFiller || timestamp < previousTimestamp) {
				continue
			}
			c.CaseCounts[Filler]++
			if step := timestamp - previousTimestamp - previous.Duration; step.Abs() > maxTimestampError {
				c.addViolation(Filler, saved.Time, "rendition %d of %s %d begins %v after the end of its predecessor", index, entry.channel, entry.sequence, step.Round(time.Millisecond))
			}
		}
	}
}

// checkFillerMarks requires that filler is reported as a skip. A page plays it too, an MPD lists it like media, and the version before an upgrade has no mark.
func (c *checker) checkFillerMarks(session *record.Session) {
	if session.Host == record.HostBrowser || session.Host == record.HostWatch {
		return
	}
	for _, event := range listEvents(session, record.EventSegment, record.EventSkip) {
		for _, rendition := range c.timeline.ladders[entryKey{session.Channel, event.Sequence}] {
			if !rendition.IsFiller || rendition.Bitrate != c.timeline.findBitrate(session, event, event.Sequence) && event.Type == record.EventSegment {
				continue
			}
			c.CaseCounts[Filler]++
			if event.Digest == rendition.Digest {
				c.addViolation(Filler, event.Time, "%s received the filler of segment %d as media", describeSession(session), event.Sequence)
			}
			break
		}
	}
}
