package check

import (
	"path"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// maxTimestampError exceeds the rounding of a playlist's durations, and is half of the encoders' frame interval.
const maxTimestampError = 50 * time.Millisecond

func (c *checker) hasPublisherFault(period record.Interval, matches func(record.FaultKind) bool) bool {
	return slices.ContainsFunc(c.listFaults(period), func(fault record.Fault) bool { return fault.Role == record.RolePublisher && matches(fault.Kind) })
}

func (t *timeline) isAcknowledged(entry entryKey, digest string) bool {
	return slices.Contains(t.savedDigests[entry], digest)
}

// checkRepeatedUploads requires that a running publisher never has to send an acknowledged segment again.
// A synthetic one generates the same bytes, so no readback would show that the origin had lost it.
func (c *checker) checkRepeatedUploads() {
	restartsPublisher := func(kind record.FaultKind) bool { return kind.EndsProcess() || kind == record.FaultUpgrade }
	for _, upload := range c.run.Uploads {
		saved := c.timeline.firstAcknowledgements[entryKey{upload.Channel, upload.Sequence}]
		isRepeated := !upload.IsAcknowledged && upload.Time > saved.Time && hasMedia(saved, 0) && slices.Equal(upload.Renditions, saved.Renditions)
		if isRepeated && !c.hasPublisherFault(record.Interval{Start: saved.Time, End: upload.Time}, restartsPublisher) {
			c.addViolation(Durability, upload.Time, "%s %d was uploaded again after its acknowledgement at %.2fs", upload.Channel, upload.Sequence, saved.Time.Seconds())
		}
	}
}

// checkUnnumberedUploads requires a quorum for a held candidate. A channel has one encoder at a time,
// so the origin must append all of its media, unless the publisher has sent that again from an old disk.
func (c *checker) checkUnnumberedUploads() {
	for _, upload := range c.run.UnnumberedUploads {
		firstIndex := slices.IndexFunc(c.run.Uploads, func(other record.Upload) bool { return other.Candidate == upload.Candidate })
		if upload.State == "held" && firstIndex >= 0 {
			if period := (record.Interval{Start: c.run.Uploads[firstIndex].Time - maxRecordingDelay, End: upload.Time}); c.countStoppedReplicas(period) >= 2 {
				c.addViolation(Quorum, upload.Time, "candidate %s of %s was acknowledged under faults %v", upload.Candidate, upload.Channel, c.listFaults(period))
			}
		}
		segments := listEncoderSegments(upload)
		if upload.State != "held" && len(segments) > 0 && !slices.ContainsFunc(c.run.Uploads, func(other record.Upload) bool {
			return other.IsAcknowledged && other.Channel == upload.Channel && slices.Contains(other.ListSegments(), segments[0])
		}) {
			c.addViolation(Ingest, upload.Time, "candidate %s of %s is %s, and no entry has its media", upload.Candidate, upload.Channel, upload.State)
		}
	}
}

// listEncoderSegments returns the renditions and tracks of upload that are not gaps, filler, deferred or empty subtitles.
func listEncoderSegments(upload record.Upload) []record.Rendition {
	upload.Tracks = slices.DeleteFunc(slices.Clone(upload.Tracks), func(track record.Track) bool { return !track.HasMedia() })
	return upload.ListSegments()
}

// listStartTimestamps returns the encoder's timestamp of each saved rendition of entry that a readback has parsed.
func (c *checker) listStartTimestamps(entry entryKey) (timestamps []time.Duration) {
	for _, digest := range c.timeline.savedDigests[entry] {
		if timestamp, isKnown := c.run.StartTimestamps[digest]; isKnown {
			timestamps = append(timestamps, timestamp)
		}
	}
	return timestamps
}

// checkIngest evaluates what the publishers made of the encoders' files, by the timestamps within those.
func (c *checker) checkIngest() {
	for entry, saved := range c.timeline.firstAcknowledgements {
		previousEntry := entryKey{entry.channel, entry.sequence - 1}
		previous, hasPrevious := c.timeline.firstAcknowledgements[previousEntry]
		if hasPrevious && saved.Duration != endEntryDuration {
			c.checkGaps(entry, saved)
		}
		timestamps, previousTimestamps := c.listStartTimestamps(entry), c.listStartTimestamps(previousEntry)
		if len(timestamps) == 0 {
			continue
		}
		c.CaseCounts[Ingest]++
		if slices.Max(timestamps)-slices.Min(timestamps) > maxTimestampError {
			c.addViolation(Ingest, saved.Time, "the renditions of %s %d begin at %v", entry.channel, entry.sequence, timestamps)
		}
		// A restarted encoder begins near 0.
		if len(previousTimestamps) == 0 || timestamps[0] < previousTimestamps[0] {
			continue
		}
		if step := timestamps[0] - previousTimestamps[0] - previous.Duration; step.Abs() > maxTimestampError {
			c.addViolation(Ingest, saved.Time, "%s %d begins %v after the end of its predecessor, without a gap", entry.channel, entry.sequence, step)
		}
	}
}

// checkGaps requires that an entry has every rendition, unless its publisher was faulty since its spool was last empty.
func (c *checker) checkGaps(entry entryKey, saved record.Upload) {
	// A late rendition is saved by a second upload, which the record may end before.
	_, hasSuccessors := c.timeline.firstAcknowledgements[entryKey{entry.channel, entry.sequence + maxLagSegments}]
	if !hasSuccessors || !slices.ContainsFunc(saved.Renditions, func(rendition record.Rendition) bool {
		return !slices.ContainsFunc(c.timeline.sentDigests[segmentKey{entry, rendition.Bitrate}], func(digest string) bool { return c.timeline.isAcknowledged(entry, digest) })
	}) {
		return
	}
	cause, fillerDuration := c.timeline.findPause(entry)
	period := record.Interval{Start: c.timeline.findIdleTime(cause) - maxRecoveryTime, End: saved.Time}
	if fillerDuration > period.End-period.Start {
		c.addViolation(Ingest, saved.Time, "%s %d ends %v of filler for a pause of at most %v", entry.channel, entry.sequence, fillerDuration, period.End-period.Start)
	} else if !c.hasPublisherFault(period, func(record.FaultKind) bool { return true }) {
		// The encoders abandon an upload after one segment duration.
		c.addTimeViolation(Ingest, period, c.run.SegmentDuration, "%s %d has a gap without a fault of its publisher", entry.channel, entry.sequence)
	}
}

// findPause returns the last entry of the previous encoder and the filler's duration since, if entry is filler that precedes all media
// of its encoder. That stands for the pause of a restart, whose cause can precede its upload by any time. Otherwise it returns entry and 0.
func (t *timeline) findPause(entry entryKey) (last entryKey, fillerDuration time.Duration) {
	session := path.Dir(t.firstAcknowledgements[entry].Candidate)
	for last = entry; ; last.sequence-- {
		saved, isSaved := t.firstAcknowledgements[last]
		if isSaved && path.Dir(saved.Candidate) != session {
			return last, fillerDuration
		}
		if !isSaved || hasMedia(saved, 0) || !saved.Renditions[0].IsFiller {
			return entry, 0
		}
		fillerDuration += saved.Duration
	}
}

// findIdleTime returns the last time before the upload of entry at which its channel had no backlog.
func (t *timeline) findIdleTime(entry entryKey) time.Duration {
	for ; ; entry.sequence-- {
		previous, isSaved := t.firstAcknowledgements[entryKey{entry.channel, entry.sequence - 1}]
		if !isSaved || t.firstUploadTimes[entry]-previous.Time >= minIdleTime {
			return previous.Time
		}
	}
}
