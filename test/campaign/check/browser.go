package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// maxPictureStep is how far the picture may move beyond the elapsed time without a notice. hls.js closes smaller holes in its buffer by itself.
const maxPictureStep = 500 * time.Millisecond

// checkBrowser evaluates each period between two seeks as a live session or a replay.
func (c *checker) checkBrowser(session *record.Session) {
	c.checkWebTransportOrder(session)
	c.checkTracks(session)
	seeks := slices.Concat([]record.Event{{Time: session.Start}}, listEvents(session, record.EventPageSeek), []record.Event{{Time: session.End}})
	for index, seek := range seeks[:len(seeks)-1] {
		period := *session
		period.Start, period.End, period.ReplayOffset = seek.Time, seeks[index+1].Time, seek.Distance
		isOutside := func(event record.Event) bool { return event.Time < period.Start || event.Time > period.End }
		period.Events, period.Parts = slices.DeleteFunc(slices.Clone(session.Events), isOutside), slices.DeleteFunc(slices.Clone(session.Parts), isOutside)
		c.checkProgress(&period)
		c.checkBrowserPeriod(&period)
		if seek.Distance > 0 && len(period.Parts) > 0 {
			c.checkPageSeek(&period, seek)
		}
	}
}

// checkPageSeek requires that the first picture of period is at the position that seek asks for.
// If no rendition has media there, or a track has a gap without filler, it may start after those entries, with a notice.
func (c *checker) checkPageSeek(period *record.Session, seek record.Event) {
	starts, first := newPositions(c.timeline.acknowledgementsByChannel[period.Channel], c.run.SegmentDuration), period.Parts[0]
	expected := starts.getStart(seek.Sequence) + seek.Offset - seek.Distance
	target, isSaved := c.timeline.firstAcknowledgements[entryKey{period.Channel, starts.findSequence(expected - maxPictureStep)}]
	if !isSaved || first.Time-target.Time > c.run.Retention/2 {
		return
	}
	// The picture has played for first.Distance before its first sample.
	latest, tolerance := expected, first.Distance+maxPictureStep
	if notices := listEvents(period, record.EventJump, record.EventSkip); len(notices) > 0 && notices[0].Time <= first.Time {
		for sequence := starts.findSequence(expected); starts.getStart(sequence) <= latest+tolerance; sequence++ {
			if entry := (entryKey{period.Channel, sequence}); c.timeline.isEmpty(entry) || hasTrackGap(c.timeline.firstAcknowledgements[entry]) {
				latest = starts.getStart(sequence + 1)
			}
		}
	}
	c.CaseCounts[Seek]++
	if position := starts.getStart(first.Sequence) + first.Offset; position < expected-maxPictureStep || position > latest+tolerance {
		c.addViolation(Seek, first.Time, "%s: a seek by %v from segment %d missed its position by %v",
			describeSession(period), seek.Distance, seek.Sequence, position-expected)
	}
}

// hasTrackGap reports whether a track of upload has neither media nor filler.
func hasTrackGap(upload record.Upload) bool {
	return slices.ContainsFunc(upload.Tracks, func(track record.Track) bool {
		return track.Length == 0 && !track.IsFiller && !track.IsEmbedded && !track.IsDeferred
	})
}

// hasGap reports whether upload lacks the segment of any rendition or track.
func hasGap(upload record.Upload) bool {
	return slices.ContainsFunc(upload.Renditions, func(rendition record.Rendition) bool { return rendition.Length == 0 }) ||
		slices.ContainsFunc(upload.Tracks, func(track record.Track) bool {
			return (track.Length == 0 || track.IsFiller) && !track.IsEmbedded && !track.IsDeferred
		})
}

// checkTracks requires that the picture plays for at most maxSilence without the selected audio and subtitles.
func (c *checker) checkTracks(session *record.Session) {
	var missing time.Duration
	for _, sample := range session.Parts {
		if sample.Detail == record.TracksLoaded {
			c.CaseCounts[Tracks]++
		}
		if missing += sample.Distance; sample.Detail != record.TracksMissing {
			missing = 0
		} else if missing > maxSilence {
			c.addViolation(Tracks, sample.Time, "%s played for %v without its selected tracks, up to segment %d", describeSession(session), missing, sample.Sequence)
			return
		}
	}
}

// checkBrowserPeriod evaluates moves and skips on the segments that reach the page, and silence and lag on its picture.
func (c *checker) checkBrowserPeriod(session *record.Session) {
	c.checkFailover(session)
	c.checkBystander(session)
	c.checkRebalancing(session)
	c.checkContinuity(session)
	c.checkLiveLag(session)
	c.checkPicture(session)

	// The page reports a condition only once its picture has stopped.
	visible := *session
	visible.Events = listEvents(session, record.EventSkip, record.EventRetryAfter, record.EventLate, record.EventUnreachable, record.EventEnd)
	for _, sample := range session.Parts {
		visible.Events = append(visible.Events, record.Event{Time: sample.Time, Type: record.EventSegment})
	}
	slices.SortStableFunc(visible.Events, func(a, b record.Event) int { return cmp.Compare(a.Time, b.Time) })
	c.checkSilence(&visible)
}

// checkWebTransportOrder evaluates each WebTransport session of a page. Over HLS, hls.js requests a segment again after a seek or a change of rendition.
func (c *checker) checkWebTransportOrder(session *record.Session) {
	stream := *session
	stream.Events = nil
	for _, event := range append(slices.Clone(session.Events), record.Event{Type: record.EventRestart, Transport: record.TransportWebTransport}) {
		if event.Transport != record.TransportWebTransport {
			continue
		}
		if stream.Events = append(stream.Events, event); event.Type == record.EventRestart {
			c.checkOrder(&stream)
			stream.Events = nil
		}
	}
}

// checkPicture requires that the picture moves through the stream in order, unless the player reports a jump, a skip or a restart.
func (c *checker) checkPicture(session *record.Session) {
	starts := newPositions(c.timeline.acknowledgementsByChannel[session.Channel], c.run.SegmentDuration)
	notices := listEvents(session, record.EventJump, record.EventSkip, record.EventRestart)
	for index := 1; index < len(session.Parts); index++ {
		previous, next := session.Parts[index-1], session.Parts[index]
		c.CaseCounts[Picture]++
		step := starts.getStart(next.Sequence) + next.Offset - starts.getStart(previous.Sequence) - previous.Offset
		isReported := slices.ContainsFunc(notices, func(notice record.Event) bool {
			if notice.Type == record.EventSkip {
				return notice.Sequence <= next.Sequence && notice.LastSequence >= previous.Sequence
			}
			return notice.Time >= previous.Time-maxNoticeTime && notice.Time <= next.Time
		})
		if !isReported && (step < -maxPictureStep || step > next.Distance+maxPictureStep) {
			c.addViolation(Picture, next.Time, "%s: the picture moved by %v, from segment %d to %d, without a notice",
				describeSession(session), step.Round(time.Millisecond), previous.Sequence, next.Sequence)
		}
	}
}
