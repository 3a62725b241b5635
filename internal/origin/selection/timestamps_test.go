package selection

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const frameDuration = 40 * time.Millisecond

// drawLockedBroadcast returns 2 or 3 encoders of one input, with equal segment boundaries and unknown delays.
// A process is killed, or stops with a short segment. In half of the seeds the input's timestamps wrap.
func drawLockedBroadcast(seed uint64) *broadcast {
	b := &broadcast{random: rand.New(rand.NewPCG(seed, 1)), maxSkew: []time.Duration{0, 900 * time.Millisecond, 20 * time.Second}[seed%3]}
	firstTimestamp := wrapPeriod - b.drawDuration(200*time.Second)
	for publisherIndex := range 2 + b.random.IntN(2) {
		if start := b.drawDuration(100 * time.Second); seed%4 == 0 {
			b.outages[publisherIndex] = []interval{{start, start + b.drawDuration(30*time.Second)}}
		}
		skew := b.drawDuration(b.maxSkew)
		for position := b.drawDuration(10 * time.Second); position < 100*time.Second; position += b.drawDuration(20 * time.Second) {
			position = position.Truncate(targetDuration) + targetDuration
			key := upload.CandidateKey{Session: uint64(len(b.records) + 1)}
			timestampOffset, segmentCount := (firstTimestamp+position)%wrapPeriod-position, uint64(1+b.random.IntN(20))
			for key.Index = 1; key.Index <= segmentCount; key.Index++ {
				duration := targetDuration
				if key.Index == segmentCount && seed%4 != 0 && b.random.IntN(2) == 0 {
					duration = frameDuration + b.drawDuration(targetDuration-2*frameDuration).Truncate(frameDuration)
				}
				position += duration
				b.records = append(b.records, &record{content: interval{position - duration, position}, publisherIndex: publisherIndex, submitTime: position + skew, Candidate: Candidate{
					CandidateKey: key, Duration: duration, TargetDuration: targetDuration, MinEnd: position + skew, MaxEnd: position + skew,
					AudioLag: b.drawDuration(frameDuration), HasEncoderSegment: true, HasTimestamp: true, EndTimestamp: position + timestampOffset,
				}})
			}
			b.records = append(b.records, &record{publisherIndex: publisherIndex, submitTime: position + skew + targetDuration*3/2, Candidate: Candidate{CandidateKey: key, Kind: upload.KindIdle}})
		}
	}
	b.scheduleUploads()
	return b
}

// checkFrames expects ascending frames in the timeline, and every other frame in a missed candidate that has a frame which the timeline lacks.
func (b *broadcast) checkFrames() error {
	decisions, times := b.applyCommands(b.drawDuration(time.Minute).Truncate(clockStep))
	var entries []*record
	for index, decision := range decisions {
		next := b.records[slices.IndexFunc(b.records, func(r *record) bool { return r.CandidateKey == decision.CandidateKey })]
		if next.decision, next.decisionTime = &decision, times[index]; decision.State != upload.StateAppended {
			continue
		}
		if count := len(entries); count > 0 && next.content.Start < entries[count-1].content.End {
			return fmt.Errorf("repetition: %+v follows %v", next.Candidate, entries[count-1].content)
		}
		entries = append(entries, next)
	}
	for _, next := range b.records {
		if next.Kind == upload.KindMedia && (measureMissing(next.content, entries) > 0) != (cmp.Or(next.decision, &Decision{}).State == upload.StateMissed) {
			return fmt.Errorf("loss: %+v lacks %s, and has the decision %+v", next.Candidate, measureMissing(next.content, entries), next.decision)
		}
	}
	return nil
}

func TestRandomBroadcastsWithSharedTimestamps(t *testing.T) {
	for seed := range *seedCount {
		if err := drawLockedBroadcast(seed).checkFrames(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// drawClips returns clips that follow each other on up to 3 publishers. Each begins at timestamp 0 and ends with EXT-X-ENDLIST.
func drawClips(seed uint64) *broadcast {
	b, position := &broadcast{random: rand.New(rand.NewPCG(seed, 2))}, targetDuration
	for clipIndex := range 2 + b.random.IntN(3) {
		key, publisherIndex, segmentCount := upload.CandidateKey{Session: uint64(clipIndex + 1)}, b.random.IntN(3), uint64(2+b.random.IntN(12))
		for key.Index = 1; key.Index <= segmentCount; key.Index++ {
			position += targetDuration
			b.records = append(b.records, &record{content: interval{position - targetDuration, position}, publisherIndex: publisherIndex, submitTime: position, Candidate: Candidate{
				CandidateKey: key, Duration: targetDuration, TargetDuration: targetDuration, MinEnd: position, MaxEnd: position,
				HasEncoderSegment: true, HasTimestamp: true, EndTimestamp: time.Duration(key.Index) * targetDuration, HasEndList: key.Index == segmentCount,
			}})
		}
		b.records = append(b.records, &record{publisherIndex: publisherIndex, submitTime: position + targetDuration*3/2, Candidate: Candidate{CandidateKey: key, Kind: upload.KindIdle}})
		position += b.drawDuration(8 * time.Second >> b.random.IntN(8))
	}
	b.scheduleUploads()
	return b
}

func TestRandomClipsWithEqualTimestampsAreAllAppended(t *testing.T) {
	for seed := range *seedCount {
		b := drawClips(seed)
		if err := b.checkFrames(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		} else if index := slices.IndexFunc(b.records, func(r *record) bool { return r.Kind == upload.KindMedia && r.decision.State != upload.StateAppended }); index >= 0 {
			t.Errorf("seed %d: expected all segments to be appended, got %+v", seed, b.records[index].decision)
		}
	}
}

func TestConvertTimestampKeepsThePhase(t *testing.T) {
	convertTimestamp := func(timestamp int64, timeScale uint32) time.Duration {
		end, _ := upload.FindEndTimestamp([]media.Rendition{{Length: 1, FirstTimestamp: timestamp, TimeScale: timeScale}}, 0)
		return end
	}
	for _, timestamp := range []int64{45_000, 45_000 + 1<<33, 45_000 - 1<<33, 45_000 + 1<<62} {
		difference := convertTimestamp(timestamp, 90_000) - convertTimestamp(6400, 12_800)
		if phase := difference - difference.Round(wrapPeriod); phase.Abs() > 10*time.Microsecond {
			t.Errorf("timestamp %d: expected whole periods from 0.5 s, got a remainder of %s", timestamp, phase)
		}
	}
}
