package redundancy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	// endDelay is the default --end-delay and one target duration.
	endDelay = 12 * time.Second
	// tolerance is the longest interval that can be missing without counting as a skip.
	tolerance = 100 * time.Millisecond
	// maxLateness bounds the time from the save of media to its entry, and maxLiveLateness does so without an outage.
	maxLateness     = 10 * time.Second
	maxLiveLateness = 5 * time.Second
)

func (b *broadcast) checkResult() error {
	return cmp.Or(b.checkAccounting(), b.checkOrder(), b.checkLoss(), b.checkLateness(), b.checkEnds())
}

func (b *broadcast) hasOutage() bool {
	return len(slices.Concat(b.outages[:]...)) > 0 || b.downtimes != [3]interval{}
}

// getUnknownSkew returns the error of the source times around content. Shared timestamps have none.
func (b *broadcast) getUnknownSkew(content interval) time.Duration {
	if b.isLocked {
		return 0
	}
	skew := b.maxSkew
	for _, sent := range b.listAccepted() {
		// A publisher that was down cannot know how late the first rendition or backlog is that it then receives.
		var delay time.Duration
		if !sent.isAccepted[0] {
			delay = sent.lateness
		}
		previous, isInBacklog := sent.run.segments[max(0, sent.sequence-1)], sent.sendTime > sent.content.end+sent.run.skew
		if isInBacklog && !previous.isAccepted[0] {
			delay = max(delay, sent.sendTime-sent.run.segments[max(0, sent.sequence-2)].content.end)
		}
		if content.end >= sent.content.start-delay && content.start <= sent.content.end+delay+segmentDuration {
			skew = max(skew, b.maxSkew+delay)
		}
	}
	return skew
}

// listAccepted returns the segments that ingest has confirmed to their encoders.
func (b *broadcast) listAccepted() (segments []*segment) {
	for _, source := range b.runs {
		segments = append(segments, source.segments...)
	}
	return slices.DeleteFunc(segments, func(sent *segment) bool { return sent.isAccepted == [2]bool{} })
}

func listMedia(entries []entry) []entry {
	return slices.DeleteFunc(slices.Clone(entries), func(saved entry) bool { return saved.getSegment() == nil })
}

// checkAccounting expects each accepted segment at the origin, in at most one entry, and there whole and unmixed.
func (b *broadcast) checkAccounting() error {
	for _, sent := range b.listAccepted() {
		if sent.saveTime == 0 {
			return fmt.Errorf("accounting: %v was never uploaded", sent)
		}
	}
	isSaved := map[*segment]bool{}
	for _, saved := range listMedia(slices.Concat(b.entries, b.missed)) {
		source := saved.getSegment()
		if isSaved[source] {
			return fmt.Errorf("accounting: %v has two entries", source)
		}
		isSaved[source] = true
		for index, other := range saved.segments {
			if other != source && (other != nil || source.isAccepted[index]) {
				return fmt.Errorf("mixture: the entry of %v has %v as rendition %d", source, other, index)
			}
		}
	}
	return nil
}

// isPunctual reports whether the origin has had the segment, without a fault, within a second of its last picture.
func (s *segment) isPunctual() bool {
	return s.saveTime > 0 && s.saveTime < s.content.end+s.run.skew+time.Second && !s.hasDiscontinuityTag
}

// checkOrder expects a discontinuity and a fault at each change of encoder, and at most one repeated segment.
func (b *broadcast) checkOrder() error {
	var end time.Duration
	entries := listMedia(b.entries)
	for index, saved := range entries {
		next, limit := saved.getSegment(), time.Duration(0)
		if !b.isLocked {
			limit = next.content.end - next.content.start + b.getUnknownSkew(next.content)
		}
		if !b.isLocked && b.hasOutage() {
			// An outage can withhold the part of a burst that shows how old the segment is.
			limit += next.sendTime - next.content.end - next.run.skew
		}
		if end-next.content.start > limit {
			return fmt.Errorf("repetition: %v follows content up to %v", next, end)
		}
		if end = max(end, next.content.end); index > 0 {
			if err := b.checkSuccession(entries[index-1], saved); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *broadcast) checkSuccession(previousEntry, nextEntry entry) error {
	switch previous, next := previousEntry.getSegment(), nextEntry.getSegment(); {
	case previous.run == next.run && next.sequence <= previous.sequence:
		return fmt.Errorf("order: %v follows %v", next, previous)
	case previous.run == next.run:
	case previousEntry.discontinuity == nextEntry.discontinuity && !b.isLocked:
		return fmt.Errorf("discontinuity: %v follows %v without one", next, previous)
	case previous.sequence+1 < len(previous.run.segments) && previous.run.segments[previous.sequence+1].isPunctual():
		return fmt.Errorf("stability: %v replaces an encoder without a fault", next)
	}
	return nil
}

// measureMissing returns the longest part of content that no entry has.
func measureMissing(content interval, entries []entry) (missing time.Duration) {
	var present []interval
	for _, saved := range entries {
		if source := saved.getSegment(); source != nil && source.content.end > content.start && source.content.start < content.end {
			present = append(present, source.content)
		}
	}
	slices.SortFunc(present, func(x, y interval) int { return cmp.Compare(x.start, y.start) })
	for _, next := range present {
		missing, content.start = max(missing, next.start-content.start), max(content.start, next.end)
	}
	return max(missing, content.end-content.start)
}

// getPassedTime returns up to which content the timeline was final before instant.
func (b *broadcast) getPassedTime(instant time.Duration) (passedTime time.Duration) {
	for index, saved := range b.entries {
		switch source := saved.getSegment(); {
		case saved.appendTime >= instant:
		case source != nil:
			passedTime = max(passedTime, source.content.end)
		case saved.isEnd:
			passedTime += segmentDuration
		default:
			// An encoder's gaps reach up to its next segment, and never beyond the present.
			if later := listMedia(b.entries[index:]); len(later) > 0 {
				passedTime = max(passedTime, min(later[0].getSegment().content.start, saved.appendTime))
			}
		}
	}
	return passedTime
}

// checkLoss permits missing content only if it was not saved in time, and is among the missed media.
func (b *broadcast) checkLoss() error {
	for _, sent := range b.listAccepted() {
		switch limit := tolerance + b.getUnknownSkew(sent.content); {
		case measureMissing(sent.content, slices.Concat(b.entries, b.missed, b.copies)) > 0:
			return fmt.Errorf("silent loss: %v is neither in the channel nor among the missed media", sent)
		case measureMissing(sent.content, b.entries) <= limit:
		case measureMissing(sent.content, slices.Concat(b.entries, b.missed)) > limit:
			return fmt.Errorf("silent loss: %v raises no alarm", sent)
		case measureMissing(interval{max(sent.content.start, b.getPassedTime(sent.saveTime)), sent.content.end}, b.entries) > limit:
			return fmt.Errorf("loss: %v was saved before the timeline passed it", sent)
		case b.encoderCount == 1:
			return fmt.Errorf("loss with one encoder: %v", sent)
		// The origin cannot wait for an encoder that it does not know to be running.
		case b.maxSkew == 0 && sent.isPunctual() && sent.sequence > 0 && sent.run.segments[sent.sequence-1].isPunctual() &&
			b.getPassedTime(sent.run.segments[sent.sequence-1].saveTime) <= sent.content.start:
			return fmt.Errorf("early skip: %v was punctual", sent)
		}
	}
	return nil
}

// checkLateness bounds the time for which the timeline stands still although its next media is saved.
func (b *broadcast) checkLateness() error {
	limit, previousTime, accepted := maxLiveLateness, time.Duration(0), b.listAccepted()
	if b.hasOutage() {
		limit = maxLateness
	}
	for _, saved := range b.entries {
		if next := saved.getSegment(); next != nil {
			waitStart := max(next.saveTime, previousTime)
			for _, other := range accepted {
				// The upload of another encoder's backlog is progress too.
				if other.run != next.run && other.saveTime > other.sendTime+segmentDuration && other.content.end < next.content.end && other.saveTime <= saved.appendTime {
					waitStart = max(waitStart, other.saveTime)
				}
			}
			if saved.appendTime-waitStart > limit {
				return fmt.Errorf("lateness: %v has waited for %v", next, saved.appendTime-waitStart)
			}
		}
		previousTime = saved.appendTime
	}
	return nil
}

// isContinued reports whether another run has a matching segment that goes beyond the last of stopped, and begins within endDelay. margin narrows both limits.
func (b *broadcast) isContinued(stopped *run, margin time.Duration, matches func(*segment) bool) bool {
	stopTime := stopped.getLast().content.end
	return slices.ContainsFunc(b.runs, func(other *run) bool {
		return other != stopped && slices.ContainsFunc(other.segments, func(next *segment) bool {
			return next.content.end > stopTime+margin && next.content.start < stopTime+endDelay-margin && matches(next)
		})
	})
}

func (r *run) getLast() *segment { return r.segments[len(r.segments)-1] }

// checkEnds expects an end exactly where the last encoder has stopped cleanly, and none has continued within endDelay.
func (b *broadcast) checkEnds() error {
	stoppedRuns := slices.DeleteFunc(slices.Clone(b.runs), func(next *run) bool { return !next.stopsCleanly || next.getLast().isAccepted == [2]bool{} })
	hasEnded := map[*run]bool{}
	var contentEnd time.Duration
	for _, end := range b.entries {
		if source := end.getSegment(); source != nil {
			contentEnd = source.content.end
		}
		isJustified := !end.isEnd
		for _, stopped := range stoppedRuns {
			requestTime := stopped.getLast().sendTime + endDelay
			isKnown := func(next *segment) bool {
				return next.saveTime > 0 && (next.saveTime < end.appendTime || !b.hasOutage() && next.sendTime < requestTime-time.Second)
			}
			isDue := end.isEnd && requestTime <= end.appendTime && stopped.getLast().content.start <= contentEnd
			if isDue && !hasEnded[stopped] && !b.isContinued(stopped, b.maxSkew+tolerance, isKnown) {
				isJustified, hasEnded[stopped] = true, true
			}
		}
		if !isJustified {
			return fmt.Errorf("early end: no encoder has stopped last at %v", end.appendTime)
		}
	}
	for _, stopped := range stoppedRuns {
		if !hasEnded[stopped] && !b.hasOutage() && !b.isContinued(stopped, -b.maxSkew-time.Second, func(*segment) bool { return true }) {
			return fmt.Errorf("missing end: after %v", stopped.getLast())
		}
	}
	if count := len(b.entries); count > 0 && b.entries[count-1].getSegment() != nil && slices.Contains(stoppedRuns, b.entries[count-1].getSegment().run) {
		return fmt.Errorf("missing end: after the last entry, %v", b.entries[count-1].getSegment())
	}
	return nil
}

func (b *broadcast) formatResult() string {
	var text strings.Builder
	fmt.Fprintf(&text, "locked %t, outages %v, downtimes %v\n", b.isLocked, b.outages, b.downtimes)
	for _, source := range b.runs {
		fmt.Fprintf(&text, "run %d on publisher %d, skew %v, stops cleanly %t:", source.id, source.publisherIndex, source.skew, source.stopsCleanly)
		for _, sent := range source.segments {
			fmt.Fprintf(&text, " %d=%.1f@%.1f", sent.sequence, sent.content.end.Seconds(), sent.saveTime.Seconds())
		}
		text.WriteString("\n")
	}
	for _, entries := range [][]entry{b.entries, b.missed, b.copies} {
		for _, saved := range entries {
			label := map[bool]string{false: "gap", true: "end"}[saved.isEnd]
			if source := saved.getSegment(); source != nil {
				label = fmt.Sprintf("%d:%d=%.1f", source.run.id, source.sequence, source.content.end.Seconds())
			}
			fmt.Fprintf(&text, "%s@%.1f ", label, saved.appendTime.Seconds())
		}
		text.WriteString("\n")
	}
	return text.String()
}

func (i interval) String() string {
	return fmt.Sprintf("%.1f-%.1f", i.start.Seconds(), i.end.Seconds())
}

// newTakeover returns a primary that sends 5 segments and dies, and a standby that sends 10 and ends the stream.
func newTakeover() *broadcast {
	b := &broadcast{random: drawBroadcast(0).random, encoderCount: 2}
	for id, segmentCount := range []int{5, 10} {
		added := &run{id: id, publisherIndex: id, skew: time.Duration(1-id) * time.Millisecond, stopsCleanly: id == 1}
		for index := id; index < segmentCount; index++ {
			content := interval{time.Duration(index) * segmentDuration, time.Duration(index+1) * segmentDuration}
			added.segments = append(added.segments, &segment{run: added, sequence: index - id, content: content, sendTime: content.end + added.skew})
		}
		b.runs = append(b.runs, added)
	}
	return b
}

func TestOracleFindsEachViolation(t *testing.T) {
	for expected, damageResult := range map[string]func(b *broadcast){
		"was never uploaded": func(b *broadcast) { b.runs[1].segments[0].saveTime = 0 },
		"has two entries":    func(b *broadcast) { b.missed = b.entries[:1] },
		"mixture":            func(b *broadcast) { b.entries[1].segments[1] = b.runs[1].segments[0] },
		"repetition":         func(b *broadcast) { b.entries[5].segments = [2]*segment{b.runs[1].segments[2], b.runs[1].segments[2]} },
		"discontinuity":      func(b *broadcast) { b.entries[5].discontinuity = b.entries[4].discontinuity },
		"stability": func(b *broadcast) {
			b.entries[4].segments, b.entries[4].discontinuity = [2]*segment{b.runs[1].segments[3], b.runs[1].segments[3]}, b.entries[5].discontinuity
		},
		"silent loss": func(b *broadcast) { b.entries = slices.Delete(b.entries, 6, 7) },
		"was saved before": func(b *broadcast) {
			b.missed, b.entries = b.entries[6:7], slices.Concat(b.entries[:6], b.entries[7:])
		},
		"lateness":    func(b *broadcast) { b.entries[9].appendTime += 6 * time.Second },
		"early end":   func(b *broadcast) { b.runs[0].stopsCleanly, b.runs[1].stopsCleanly = true, false },
		"missing end": func(b *broadcast) { b.entries = b.entries[:10] },
	} {
		b := newTakeover()
		synctest.Test(t, b.simulate)
		testutil.RequireSuccess(t, b.checkResult())
		b.copies = nil
		damageResult(b)
		if err := b.checkResult(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
}
