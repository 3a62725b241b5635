package selection

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// sourceSegmentCount is the length of a source. Its changes are at least changeInterval segments apart, which exceeds maxEncoderSkew.
const sourceSegmentCount, changeInterval = 90, 20

// sourceSegment is 2 s of the source that all encoders share.
type sourceSegment struct {
	// endTime is when its last frame was produced.
	endTime, endTimestamp time.Duration
	// beginsInput makes every encoder restart.
	beginsInput, hasDiscontinuity bool
}

// drawSource returns a source that pauses, jumps, and is replaced by other inputs. It starts late enough for any step of a clock.
func (b *broadcast) drawSource() (source []sourceSegment) {
	next, changeIndex := sourceSegment{endTime: 100 * time.Second, endTimestamp: b.drawDuration(200 * time.Second)}, 16+b.random.IntN(changeInterval)
	for index := range sourceSegmentCount {
		next = sourceSegment{endTime: next.endTime + targetDuration, endTimestamp: next.endTimestamp + targetDuration}
		if index == changeIndex {
			switch changeIndex += changeInterval + b.random.IntN(changeInterval); b.random.IntN(4) {
			case 0:
				next.endTime += b.drawDuration(80 * time.Second)
			case 1:
				next.endTimestamp, next.hasDiscontinuity = next.endTimestamp+b.drawDuration(80*time.Second), true
			case 2:
				next.endTimestamp, next.hasDiscontinuity = next.endTimestamp-time.Minute-b.drawDuration(time.Hour), true
			case 3:
				next.endTime, next.endTimestamp, next.beginsInput = next.endTime+b.drawDuration(4*time.Second), -time.Duration(index)*time.Hour, true
			}
		}
		source = append(source, next)
	}
	return source
}

// addEncoder adds the sessions of one publisher. Its encoder restarts, stalls and sends bursts, and can begin with one.
func (b *broadcast) addEncoder(source []sourceSegment, publisherIndex int, isLocked bool) {
	skew, last := b.drawDuration(b.maxSkew), &record{}
	var key upload.CandidateKey
	var stallEnd time.Duration
	addRecord := func(kind upload.CandidateKind, index int, submitTime time.Duration) *record {
		key.Index++
		endTime := source[index].endTime + skew
		next := &record{content: interval{time.Duration(index) * targetDuration, time.Duration(index+1) * targetDuration}, publisherIndex: publisherIndex, submitTime: submitTime}
		next.Candidate = Candidate{CandidateKey: key, Kind: kind, Duration: targetDuration, TargetDuration: targetDuration, MinEnd: endTime, MaxEnd: submitTime}
		b.records = append(b.records, next)
		return next
	}
	isStopped, hasBurstAtStart := true, false
	for index := b.random.IntN(8); index < len(source); index++ {
		segment := source[index]
		if b.random.IntN(40) == 0 {
			stallEnd = segment.endTime + skew + b.drawDuration(12*time.Second)
		}
		submitTime := max(segment.endTime+skew, stallEnd, last.submitTime+time.Millisecond)
		if last.Index > 0 && submitTime > last.submitTime+targetDuration*3/2 {
			b.records = append(b.records, &record{publisherIndex: publisherIndex, submitTime: last.submitTime + targetDuration*3/2, Candidate: Candidate{CandidateKey: last.CandidateKey, Kind: upload.KindIdle}})
		}
		var continuedSession uint64
		if last.HasEndList = segment.beginsInput && b.random.IntN(2) == 0; isStopped || segment.beginsInput {
			key, isStopped, hasBurstAtStart = upload.CandidateKey{Session: uint64(len(b.records) + 1)}, false, true
			// The publisher fills a short restart whose timestamps continue.
			lastIndex := int(last.content.Start / targetDuration)
			if skippedCount := index - lastIndex - 1; last.Index > 0 && skippedCount <= 4 && segment.endTimestamp-source[lastIndex].endTimestamp == time.Duration(skippedCount+1)*targetDuration {
				for continuedSession = last.Session; skippedCount > 0; skippedCount-- {
					gap := addRecord(upload.KindGap, index-skippedCount, submitTime)
					gap.MinEnd = submitTime - time.Duration(skippedCount)*targetDuration
					gap.MaxEnd, gap.ContinuedSession, continuedSession = gap.MinEnd, continuedSession, 0
				}
			}
		}
		last = addRecord(upload.KindMedia, index, submitTime)
		last.HasEncoderSegment, last.HasDiscontinuity, last.HasTimestamp, last.EndTimestamp = true, segment.hasDiscontinuity, isLocked, segment.endTimestamp
		// A session's first segments are dated by their arrival.
		if hasBurstAtStart = hasBurstAtStart && submitTime > last.MinEnd; hasBurstAtStart {
			last.MinEnd = submitTime
		}
		if b.random.IntN(25) == 0 {
			index, isStopped = index+1+b.random.IntN(1+b.random.IntN(10)), true
		}
	}
	b.records = append(b.records, &record{publisherIndex: publisherIndex, submitTime: last.submitTime + targetDuration*3/2, Candidate: Candidate{CandidateKey: last.CandidateKey, Kind: upload.KindIdle}})
}

// drawChangingBroadcast returns 2 or 3 encoders of one source, with outages and delays of their uplinks.
// Without shared timestamps, a publisher can also restart in its outage, with another clock.
func drawChangingBroadcast(seed uint64, isLocked bool) *broadcast {
	b := &broadcast{random: rand.New(rand.NewPCG(seed, 2)), maxSkew: []time.Duration{0, 900 * time.Millisecond, 15 * time.Second}[seed%3], duration: 700 * time.Second}
	source := b.drawSource()
	for publisherIndex := range 2 + b.random.IntN(2) {
		if start := 100*time.Second + b.drawDuration(200*time.Second); b.random.IntN(3) == 0 {
			b.outages[publisherIndex] = []interval{{start, start + b.drawDuration(90*time.Second)}}
		}
		b.addEncoder(source, publisherIndex, isLocked)
	}
	b.scheduleUploads()
	for publisherIndex, outages := range b.outages {
		uplinkDelay, clockError := b.drawDuration(time.Second), b.drawDuration(180*time.Second)-90*time.Second
		hasRestarted := len(outages) > 0 && !isLocked && b.random.IntN(2) == 0
		for _, next := range b.records {
			if next.publisherIndex != publisherIndex {
				continue
			}
			// The ages lack the time in transit.
			ageError := uplinkDelay
			if next.HasRestoredAges = hasRestarted && next.submitTime < outages[0].End && next.saveTime >= outages[0].End; next.HasRestoredAges {
				step := min(clockError, next.SpoolDelay)
				ageError, next.SpoolDelay = ageError+step, next.SpoolDelay-step
			}
			next.saveTime, next.MinEnd, next.MaxEnd = next.saveTime+uplinkDelay, next.MinEnd+ageError, next.MaxEnd+ageError
		}
	}
	// A burst at a session's start adds to its delay.
	b.maxSkew += 13 * time.Second
	return b
}

// checkChangingBroadcast expects that no frame is discarded. With shared timestamps, the timeline also has ascending frames,
// and a segment raises the alarm exactly if the timeline lacks it.
func (b *broadcast) checkChangingBroadcast() error {
	decisions, _ := b.applyCommands(200*time.Second + b.drawDuration(time.Minute).Truncate(clockStep))
	var entries []*record
	for _, decision := range decisions {
		next := b.records[slices.IndexFunc(b.records, func(r *record) bool { return r.CandidateKey == decision.CandidateKey })]
		if next.decision = &decision; decision.State == upload.StateAppended && next.Kind == upload.KindMedia {
			entries = append(entries, next)
		}
	}
	if err := b.checkDiscarded(); err != nil || !entries[0].HasTimestamp {
		return err
	}
	for index, next := range entries[1:] {
		if next.content.Start < entries[index].content.End {
			return fmt.Errorf("repetition: %v follows %v", next.content, entries[index].content)
		}
	}
	for _, next := range b.records {
		if next.Kind == upload.KindMedia && (measureMissing(next.content, entries) > 0) != (next.decision.State == upload.StateMissed) {
			return fmt.Errorf("alarm: %v of session %d is %s", next.content, next.Session, next.decision.State)
		}
	}
	return nil
}

func (b *broadcast) formatDecisions() string {
	var text strings.Builder
	for _, next := range slices.SortedStableFunc(slices.Values(b.records), func(x, y *record) int { return cmp.Compare(x.saveTime, y.saveTime) }) {
		decision := cmp.Or(next.decision, &Decision{})
		fmt.Fprintf(&text, "%.1f: publisher %d, session %d, kind %d, content %v, timestamp %v, end %v, offset %v, drift %v: %s, copy %t\n", next.saveTime.Seconds(), next.publisherIndex, next.Session,
			next.Kind, next.content.End, next.EndTimestamp, decision.MinEnd.Round(time.Millisecond), decision.TimestampOffset.Round(time.Millisecond), decision.Drift.Round(time.Millisecond), decision.State, decision.NeedsCopy)
	}
	return text.String()
}

func TestRandomChangesOfTheSource(t *testing.T) {
	for name, isLocked := range map[string]bool{"locked": true, "unlocked": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				b := drawChangingBroadcast(seed, isLocked)
				if err := b.checkChangingBroadcast(); err != nil && *seedCount == 1 {
					t.Errorf("seed %d: %v\n%s", seed, err, b.formatDecisions())
				} else if err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
