package selection

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

var (
	seedCount = flag.Uint64("seeds", 1000, "number of seeds of each randomized test")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomChangesOfTheSource, which logs its decisions if seeds is 1")
)

const (
	targetDuration = 2 * time.Second
	endDelay       = 12 * time.Second
	clockStep      = 500 * time.Millisecond
	maxUploadDelay = 100 * time.Millisecond
	// maxLateness bounds the time from the save of media to its decision, and maxLiveLateness does so without a network outage.
	maxLateness     = 10 * time.Second
	maxLiveLateness = 5 * time.Second
	runDuration     = 400 * time.Second
)

type interval struct{ Start, End time.Duration }

// record is a Candidate with the facts that only the oracle knows.
type record struct {
	Candidate
	// content is the true time of its pictures.
	content              interval
	publisherIndex       int
	submitTime, saveTime time.Duration
	decisionTime         time.Duration
	decision             *Decision
	isDelayed, isFirst   bool
}

type broadcast struct {
	random       *rand.Rand
	records      []*record
	encoderCount int
	outages      [3][]interval
	// maxSkew bounds the difference between the encoders' delays, of which no publisher knows.
	maxSkew time.Duration
	// duration, if longer, replaces runDuration.
	duration time.Duration
	// stops holds the last record of each session that is not Idle.
	stops []*record
}

func (b *broadcast) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(limit) + 1)).Truncate(time.Millisecond)
}

// drawBroadcast returns up to 3 encoders on up to 3 publishers, with restarts, gaps, stalls, short segments and network outages.
func drawBroadcast(seed uint64) *broadcast {
	b := &broadcast{random: rand.New(rand.NewPCG(seed, 0)), maxSkew: time.Duration(seed%2) * 900 * time.Millisecond}
	for range b.random.IntN(4) {
		start, publisherIndex := b.drawDuration(100*time.Second), b.random.IntN(4)
		end := start + b.drawDuration(90*time.Second>>b.random.IntN(4))
		for index := range b.outages {
			if publisherIndex == index || publisherIndex == len(b.outages) {
				b.outages[index] = append(b.outages[index], interval{start, end + b.drawDuration(2500*time.Millisecond)})
			}
		}
	}
	b.encoderCount = 1 + b.random.IntN(3)
	for range b.encoderCount {
		publisherIndex, start := b.random.IntN(3), time.Second+b.drawDuration(20*time.Second>>b.random.IntN(5))
		for start < 100*time.Second {
			// In a third of the seeds, the encoders start with equal segment boundaries.
			if seed%3 == 0 {
				start = start.Truncate(targetDuration) + targetDuration
			}
			start = b.addSession(publisherIndex, start) + b.drawDuration(40*time.Second>>b.random.IntN(6))
		}
	}
	b.scheduleUploads()
	return b
}

// scheduleUploads gives each record a distinct saveTime, in the order of its publisher's spool.
func (b *broadcast) scheduleUploads() {
	var previousTimes [3]time.Duration
	for index, next := range slices.SortedStableFunc(slices.Values(b.records), func(x, y *record) int { return cmp.Compare(x.submitTime, y.submitTime) }) {
		saveTime, outages := max(next.submitTime, previousTimes[next.publisherIndex])+b.drawDuration(maxUploadDelay), b.outages[next.publisherIndex]
		for range outages {
			for _, outage := range outages {
				if saveTime >= outage.Start && saveTime < outage.End {
					saveTime = outage.End
				}
			}
		}
		previousTimes[next.publisherIndex], next.saveTime = saveTime, saveTime+time.Duration(index+1)
		next.SpoolDelay, next.isDelayed = saveTime-next.submitTime, saveTime > next.MinEnd+leaseMargin
	}
}

// addSession returns the time at which the encoder process stops.
func (b *broadcast) addSession(publisherIndex int, position time.Duration) time.Duration {
	id, skew, last := uint64(len(b.stops)+1), b.drawDuration(b.maxSkew), &record{}
	addRecord := func(kind upload.CandidateKind, duration, submitTime time.Duration) *record {
		next := &record{content: interval{position - duration, position}, publisherIndex: publisherIndex, submitTime: submitTime + skew, isFirst: last.Index == 0}
		next.Candidate = Candidate{
			CandidateKey: upload.CandidateKey{Session: id, Index: last.Index + 1}, Kind: kind, Duration: duration, TargetDuration: targetDuration,
			MinEnd: position + skew, MaxEnd: position + skew, HasEncoderSegment: kind == upload.KindMedia,
		}
		b.records, last = append(b.records, next), next
		return next
	}
	for range 1 + b.random.IntN(40) {
		kind, duration := upload.KindMedia, targetDuration
		switch b.random.IntN(40) {
		case 0, 1:
			duration = 200*time.Millisecond + b.drawDuration(1800*time.Millisecond)
		case 2:
			kind = upload.KindGap
		case 3:
			// Only the segment after a dropout reveals it, as gaps or as a jump.
			count, hasGaps := 1+b.random.IntN(6), b.random.IntN(2) == 0
			if resumeTime := position + time.Duration(count)*duration; last.Index > 0 {
				addRecord(upload.KindIdle, 0, position+targetDuration*3/2)
				for position < resumeTime {
					if position += duration; hasGaps {
						addRecord(upload.KindGap, duration, resumeTime+duration)
					}
				}
			}
		case 4:
			// After a stall, the encoder sends its backlog at once.
			if resumeTime := position + time.Duration(2+b.random.IntN(5))*duration; last.Index > 0 {
				addRecord(upload.KindIdle, 0, position+targetDuration*3/2)
				for position+duration < resumeTime {
					position += duration
					addRecord(upload.KindMedia, duration, resumeTime).MaxEnd = resumeTime + skew
				}
			}
		}
		position += duration
		addRecord(kind, duration, position)
	}
	stop := last
	if addRecord(upload.KindIdle, 0, position+targetDuration*3/2); b.random.IntN(2) == 0 {
		stop = addRecord(upload.KindEnd, 0, position+endDelay)
		stop.EndDelay = endDelay
	}
	b.stops = append(b.stops, stop)
	return position
}

func applyUpload(selector *Selector, clock time.Duration, next *record) {
	candidate, publisherID := next.Candidate, uint64(next.publisherIndex)
	candidate.PublisherID, candidate.LatestEnd = publisherID, next.saveTime-candidate.SpoolDelay
	if selector.RecordSpoolDelay(clock, candidate.SpoolDelay); candidate.Kind == upload.KindIdle {
		selector.MarkIdle(candidate.CandidateKey)
	} else if !selector.HasSaved(candidate.CandidateKey) {
		selector.SaveCandidate(clock, candidate).PublisherID = publisherID
	}
}

// applyCommands repeats a tenth of the uploads. If restoreTime is positive, it replaces the Selector by its snapshot then.
func (b *broadcast) applyCommands(restoreTime time.Duration) (decisions []Decision, times []time.Duration) {
	type command struct {
		time   time.Duration
		record *record
	}
	var commands []command
	for clock := clockStep; clock < max(runDuration, b.duration); clock += clockStep {
		commands = append(commands, command{time: clock})
	}
	for index, next := range b.records {
		if commands = append(commands, command{next.saveTime, next}); index%10 == 0 {
			commands = append(commands, command{next.saveTime + time.Duration(1+index%7)*time.Second, next})
		}
	}
	slices.SortStableFunc(commands, func(x, y command) int { return cmp.Compare(x.time, y.time) })
	selector := &Selector{IsVersion7: true, IsVersion8: true, IsVersion9: true}
	for _, next := range commands {
		if next.time == restoreTime {
			snapshot, encodeErr := json.Marshal(selector)
			selector = &Selector{}
			if err := errors.Join(encodeErr, json.Unmarshal(snapshot, selector)); err != nil {
				panic(err)
			}
		}
		clock := next.time.Truncate(clockStep)
		if next.record != nil {
			applyUpload(selector, clock, next.record)
		}
		decisions = append(decisions, selector.AdvanceTimeline(clock)...)
		for len(times) < len(decisions) {
			times = append(times, next.time)
		}
	}
	return decisions, times
}

func (b *broadcast) checkDecisions() error {
	decisions, times := b.applyCommands(0)
	if restored, _ := b.applyCommands(b.drawDuration(2 * time.Minute).Truncate(clockStep)); !reflect.DeepEqual(decisions, restored) {
		return errors.New("determinism: a restored snapshot changes the decisions")
	}
	var entries []*record
	for index, decision := range decisions {
		decided := b.records[slices.IndexFunc(b.records, func(r *record) bool { return r.Session == decision.Session && r.Index == decision.Index })]
		if decided.decision != nil {
			return fmt.Errorf("accounting: %+v has two decisions", decided.Candidate)
		}
		if decided.decision, decided.decisionTime = &decision, times[index]; decision.State == upload.StateAppended {
			entries = append(entries, decided)
		}
	}
	for _, next := range b.records {
		if next.Kind != upload.KindIdle && next.decision == nil {
			return fmt.Errorf("accounting: %+v has no decision", next.Candidate)
		}
	}
	return cmp.Or(b.checkDiscarded(), b.checkOrder(entries), b.checkLoss(entries), b.checkLateness(entries), b.checkEnds(entries))
}

func (b *broadcast) hasOutage() bool { return len(slices.Concat(b.outages[:]...)) > 0 }

// checkOrder expects a discontinuity and a fault at each change of session, and at most one repeated segment.
func (b *broadcast) checkOrder(entries []*record) error {
	var end time.Duration
	for index, entry := range entries {
		limit := entry.Duration + b.maxSkew
		if b.hasOutage() {
			// An outage can withhold the part of a burst that would have narrowed the interval.
			limit += entry.MaxEnd - entry.MinEnd
		}
		if entry.Kind == upload.KindMedia && end-entry.content.Start > limit {
			return fmt.Errorf("repetition: %+v follows content up to %v", entry.Candidate, end)
		}
		if end = max(end, entry.content.End); index == 0 {
			continue
		}
		previous := entries[index-1]
		if isChange := previous.Session != entry.Session; isChange != entry.decision.IsDiscontinuity || !isChange && entry.Index <= previous.Index {
			return fmt.Errorf("order: %+v follows %+v", entry.Candidate, previous.Candidate)
		} else if isChange && previous.Kind == upload.KindMedia {
			if successor := b.records[slices.Index(b.records, previous)+1]; successor.Kind == upload.KindMedia && !successor.isDelayed && !successor.HasStoppedTrack {
				return fmt.Errorf("stability: %+v replaces a session without a fault", entry.Candidate)
			}
		}
	}
	return nil
}

// checkDiscarded expects every frame in the timeline or its missed media, whatever the estimates.
func (b *broadcast) checkDiscarded() error {
	var saved []*record
	for _, next := range b.records {
		if decision := next.decision; decision != nil && (decision.State != upload.StateCovered || decision.NeedsCopy) {
			saved = append(saved, next)
		}
	}
	for _, next := range b.records {
		if next.Kind == upload.KindMedia && measureMissing(next.content, saved) > 0 {
			return fmt.Errorf("discarded: %v of %+v", next.content, next.decision)
		}
	}
	return nil
}

// checkLoss permits missing content only if the outcome reports it, and it was not saved in time.
func (b *broadcast) checkLoss(entries []*record) error {
	for index, next := range b.records {
		if next.Kind != upload.KindMedia || measureMissing(next.content, entries) <= tolerance+b.maxSkew {
			continue
		}
		unpassed := next.content
		for _, entry := range entries {
			if entry.decisionTime < next.saveTime {
				unpassed.Start = max(unpassed.Start, entry.content.End)
				if entry.Kind == upload.KindEnd {
					unpassed.Start = max(unpassed.Start, entry.content.End+targetDuration)
				}
			}
		}
		if measureMissing(unpassed, entries) > tolerance+b.maxSkew {
			return fmt.Errorf("loss: %+v was saved before the timeline passed it", next.Candidate)
		}
		if next.decision.State == upload.StateCovered {
			return fmt.Errorf("silent loss: %+v counts as covered", next.Candidate)
		}
		// The origin cannot wait for a session that it does not know to be running.
		isAnnounced := !next.isFirst && b.records[index-1].Kind != upload.KindIdle
		if isAnnounced && !next.isDelayed && b.maxSkew == 0 && b.records[index-1].saveTime < findSkipTime(next.content, entries) {
			return fmt.Errorf("early skip: %+v was punctual", next.Candidate)
		}
		if b.encoderCount == 1 {
			return fmt.Errorf("loss with one encoder: %+v", next.Candidate)
		}
	}
	return nil
}

// findSkipTime returns the time of the decision that has first left a part of content without media.
func findSkipTime(content interval, entries []*record) time.Duration {
	for index, entry := range entries {
		if measureMissing(interval{content.Start, min(content.End, entry.content.End)}, entries[:index+1]) > tolerance {
			return entry.decisionTime
		}
	}
	return runDuration
}

// measureMissing returns the longest part of content that no entry has.
func measureMissing(content interval, entries []*record) (missing time.Duration) {
	var present []interval
	for _, entry := range entries {
		if entry.Kind == upload.KindMedia && entry.content.End > content.Start && entry.content.Start < content.End {
			present = append(present, entry.content)
		}
	}
	slices.SortFunc(present, func(x, y interval) int { return cmp.Compare(x.Start, y.Start) })
	for _, next := range present {
		missing, content.Start = max(missing, next.Start-content.Start), max(content.Start, next.End)
	}
	return max(missing, content.End-content.Start)
}

// checkLateness bounds the time for which the timeline stands still although its next media is saved.
func (b *broadcast) checkLateness(entries []*record) error {
	limit, previousTime := map[bool]time.Duration{true: maxLateness, false: maxLiveLateness}[b.hasOutage()], time.Duration(0)
	for _, entry := range entries {
		waitStart := max(entry.saveTime, previousTime)
		for _, other := range b.records {
			// The upload of another session's backlog is progress too.
			if other.Session != entry.Session && other.SpoolDelay > targetDuration && other.MinEnd < entry.MinEnd && other.saveTime <= entry.decisionTime {
				waitStart = max(waitStart, other.saveTime)
			}
		}
		if previousTime = entry.decisionTime; entry.Kind == upload.KindMedia && entry.decisionTime-waitStart > limit {
			return fmt.Errorf("lateness: %+v has waited for %v", entry.Candidate, entry.decisionTime-waitStart)
		}
	}
	return nil
}

// checkEnds expects an end exactly where the last encoder has stopped cleanly, and none has continued within endDelay.
func (b *broadcast) checkEnds(entries []*record) error {
	for _, stop := range b.stops {
		if stop.Kind != upload.KindEnd {
			continue
		}
		isContinued := func(margin time.Duration, isKnown func(*record) bool) bool {
			return slices.ContainsFunc(b.records, func(r *record) bool {
				return r.Session != stop.Session && r.content.End > stop.content.End+margin && r.content.Start < stop.content.End+endDelay-margin && isKnown(r)
			})
		}
		isEarlierMedia := func(r *record) bool {
			return r.Kind == upload.KindMedia && (r.saveTime < stop.decisionTime || !b.hasOutage() && r.submitTime < stop.submitTime-leaseMargin)
		}
		switch isAppended := stop.decision.State == upload.StateAppended; {
		case isAppended && isContinued(b.maxSkew, isEarlierMedia):
			return fmt.Errorf("early end: %+v", stop.Candidate)
		case !isAppended && !b.hasOutage() && !isContinued(-b.maxSkew-time.Second, func(r *record) bool { return r.Kind <= upload.KindGap }):
			return fmt.Errorf("missing end: %+v", stop.Candidate)
		}
	}
	last := entries[len(entries)-1]
	if b.stops[last.Session-1].Kind == upload.KindEnd && last.Kind != upload.KindEnd {
		return fmt.Errorf("missing final end: %+v", last.Candidate)
	}
	return nil
}

func TestRandomBroadcasts(t *testing.T) {
	for seed := range *seedCount {
		if err := drawBroadcast(seed).checkDecisions(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
