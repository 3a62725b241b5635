package viewer

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// computePlayedPosition returns the timeline position of a player that has obeyed the events up to now.
func (s *simulation) computePlayedPosition(now time.Duration) (position time.Duration) {
	var end time.Duration
	for _, event := range s.events {
		isMedia := event.Kind == EventSegment || event.Kind == EventSkip && event.SkipReason == SkipGap
		if event.Time > now || !isMedia && event.Kind != EventJump {
			continue
		}
		segment := s.segments[event.Sequence-1]
		start := segment.Start + event.StartOffset
		switch {
		case !isMedia:
			position, end = start+now-event.Time, max(end, start)
		case event.PlayAt <= now:
			position = start + time.Duration(float64(now-event.PlayAt)*event.Speed)
		case end == 0:
			position = start
		default:
			position = min(position, start)
		}
		if isMedia {
			end = segment.Start + segment.Duration
		}
	}
	return min(position, end)
}

// measureCurrentLagExcess returns the longest time for which the lag is over three target durations of the newest segment.
func (s *simulation) measureCurrentLagExcess(since time.Duration) (longest time.Duration) {
	withinLimitTime := since
	for now := since; now < s.now; now += 50 * millisecond {
		newest := s.segments[s.getNewestSequence(now)-1]
		if newest.Start+newest.Duration-s.computePlayedPosition(now) <= media.MaxLiveLagSegments*newest.TargetDuration {
			withinLimitTime = now
		}
		longest = max(longest, now-withinLimitTime)
	}
	return longest
}

func TestLagFollowsChangesOfTargetDuration(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const longSequence = 54
	runInEachMode(t, func(t *testing.T, create func(seed uint64) *simulation) {
		for _, longDuration := range []time.Duration{4 * second, 10 * second, 30 * second} {
			// raisedCount entries have longDuration as their target duration.
			for _, raisedCount := range []uint64{1, 2, 16} {
				for _, joinDelay := range []time.Duration{0, 7*second + longDuration, 25*second + longDuration} {
					s := create(1)
					s.getDurations = func(sequence uint64) (duration, targetDuration time.Duration) {
						switch {
						case sequence == longSequence:
							return longDuration, longDuration
						case sequence > longSequence && sequence < longSequence+raisedCount:
							return segmentDuration, longDuration
						default:
							return segmentDuration, segmentDuration
						}
					}
					s.getSaveTime = func(sequence uint64) time.Duration {
						if sequence >= longSequence {
							return time.Duration(sequence-1)*segmentDuration + longDuration
						}
						return time.Duration(sequence) * segmentDuration
					}
					s.now += joinDelay
					s.start()
					s.runFor(100 * second)
					if excess := s.measureCurrentLagExcess(startTime + joinDelay + second); excess > lagTolerance {
						t.Errorf("longDuration %s, raisedCount %d, joinDelay %s: lag was over the limit for %s:%s",
							longDuration, raisedCount, joinDelay, excess, formatEvents(s.events))
					}
				}
			}
		}
	})
}

// An encrypted segment cannot be cut, so one that spans an outage has a target duration of its own.
func TestOneLongSegmentDoesNotRescaleThePlayhead(t *testing.T) {
	t.Parallel()
	const longSequence, longDuration = 54, 7 * second
	runInEachMode(t, func(t *testing.T, create func(uint64) *simulation) {
		s := create(1)
		s.delaySavesFrom(longSequence, longDuration-segmentDuration)
		s.restartSequence = 0
		s.getDurations = func(sequence uint64) (time.Duration, time.Duration) {
			if sequence == longSequence {
				return longDuration, longDuration
			}
			return segmentDuration, segmentDuration
		}
		s.start()
		s.runFor(s.getSaveTime(longSequence) + rebufferDelay*segmentDuration/1000 + 50*millisecond - s.now)
		if sequence, _, speed := s.viewer.GetPlayhead(s.now); sequence != longSequence || speed == 0 {
			t.Errorf("segment %d plays at speed %v, expected the long one to play", sequence, speed)
		}
		stall := s.getTotalStall()
		if s.runFor(20 * second); s.getTotalStall() != stall {
			t.Errorf("a stall of %s followed", s.getTotalStall()-stall)
		}
		s.finish()
	})
}
