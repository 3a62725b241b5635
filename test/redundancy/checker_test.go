package redundancy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// clip is the pictures of one entry or candidate.
type clip struct {
	name, encoder string
	frames        []int
	arrivalTime   time.Time
	// isCopy marks missed media that the origin has reported as covered, and for which it raises no alarm.
	isCopy bool
}

func (c clip) getLastFrame() int { return c.frames[len(c.frames)-1] }

// getFeedStart returns when the feed would have begun if the clip had arrived without any delay.
func (c clip) getFeedStart() time.Time {
	return c.arrivalTime.Add(-time.Duration(c.getLastFrame()) * frameDuration)
}

// recording is what the origin has saved, and what it has acknowledged to the publishers.
type recording struct {
	isLocked                      bool
	channel, missed, acknowledged []clip
}

// getClockStart returns the earliest getFeedStart of the clips that the encoder process of described has sent up to it.
// No publisher can see that much delay. The difference between those of two processes is their skew.
func (r *recording) getClockStart(described clip) time.Time {
	start := described.getFeedStart()
	for _, sent := range r.acknowledged {
		if sent.encoder == described.encoder && !sent.arrivalTime.After(described.arrivalTime) && sent.getFeedStart().Before(start) {
			start = sent.getFeedStart()
		}
	}
	return start
}

// countSkewFrames returns by how many frames the origin can have misjudged the time between two clips.
func (r *recording) countSkewFrames(a, b clip) int {
	if r.isLocked {
		return 0
	}
	return int((r.getClockStart(a).Sub(r.getClockStart(b)).Abs() + tolerance) / frameDuration)
}

func countFrames(clips []clip) map[int]int {
	counts := map[int]int{}
	for _, counted := range clips {
		for _, frame := range counted.frames {
			counts[frame]++
		}
	}
	return counts
}

func (r *recording) listViolations() []error {
	return slices.Concat(r.checkOrder(), r.checkLoss(), r.checkMissed())
}

// checkOrder permits a repetition only at a change between unlocked encoders, of one segment, the skew and the width of its interval.
func (r *recording) checkOrder() (errs []error) {
	for index, next := range r.channel[1:] {
		previous, maxRepeatedCount := r.channel[index], 0
		if !r.isLocked && next.encoder != previous.encoder {
			maxRepeatedCount = len(next.frames) + r.countSkewFrames(previous, next) + int(next.getFeedStart().Sub(r.getClockStart(next))/frameDuration)
		}
		if repeatedCount := previous.getLastFrame() + 1 - next.frames[0]; repeatedCount > maxRepeatedCount || !slices.IsSorted(next.frames) {
			errs = append(errs, fmt.Errorf("repetition: %s has the frames %d to %d, after frame %d", next.name, next.frames[0], next.getLastFrame(), previous.getLastFrame()))
		}
	}
	return errs
}

// checkLoss permits only the loss of the skew before the first entry.
func (r *recording) checkLoss() (errs []error) {
	savedCounts := countFrames(slices.Concat(r.channel, r.missed))
	for _, sent := range r.acknowledged {
		lostFrames := slices.DeleteFunc(slices.Clone(sent.frames), func(frame int) bool { return savedCounts[frame] > 0 })
		if first := r.channel[0]; len(lostFrames) > 0 && (lostFrames[0] < first.frames[0]-r.countSkewFrames(first, sent) || slices.Max(lostFrames) >= first.frames[0]) {
			errs = append(errs, fmt.Errorf("loss: the frames %d to %d of %s are not saved", lostFrames[0], slices.Max(lostFrames), sent.name))
		}
	}
	return errs
}

// checkMissed requires that each missed entry of locked encoders that raises the alarm has a frame that was not saved before.
func (r *recording) checkMissed() (errs []error) {
	for index, missed := range r.missed {
		savedCounts := countFrames(slices.Concat(r.channel, r.missed[:index]))
		if r.isLocked && !missed.isCopy && !slices.ContainsFunc(missed.frames, func(frame int) bool { return savedCounts[frame] == 0 }) {
			errs = append(errs, fmt.Errorf("duplicate: %s has only the saved frames %d to %d", missed.name, missed.frames[0], missed.getLastFrame()))
		}
	}
	return errs
}

func (r *recording) formatSummary() string {
	changeCount, repeatedCount, lostCount := 0, 0, 0
	for index, next := range r.channel[1:] {
		if next.encoder != r.channel[index].encoder {
			changeCount++
		}
	}
	channelCounts, savedCounts, acknowledgedCounts := countFrames(r.channel), countFrames(slices.Concat(r.channel, r.missed)), countFrames(r.acknowledged)
	for frame := range acknowledgedCounts {
		repeatedCount, lostCount = repeatedCount+max(0, channelCounts[frame]-1), lostCount+max(0, 1-savedCounts[frame])
	}
	return fmt.Sprintf("%d acknowledged frames, %d changes of encoder: %d frames in the channel, %d only in missed media, %d repeated, %d lost",
		len(acknowledgedCounts), changeCount, len(channelCounts), len(savedCounts)-len(channelCounts), repeatedCount, lostCount)
}

func TestCheckerFindsEachViolation(t *testing.T) {
	newClip := func(encoder string, firstFrame int) clip {
		created := clip{encoder: encoder, arrivalTime: time.Unix(0, 0).Add(time.Duration(firstFrame) * frameDuration)}
		for offset := range int(segmentDuration / frameDuration) {
			created.frames = append(created.frames, firstFrame+offset)
		}
		return created
	}
	a0, a50, a100, b49, b60, b100 := newClip("a", 0), newClip("a", 50), newClip("a", 100), newClip("b", 49), newClip("b", 60), newClip("b", 100)
	earlyB10 := newClip("b", 10)
	earlyB10.arrivalTime = a0.arrivalTime
	for name, testCase := range map[string]struct {
		recording
		expected string
	}{
		"exact takeover":             {recording{true, []clip{a0, b100}, []clip{a50}, []clip{a0, a50}}, "[]"},
		"repeated frame":             {recording{true, []clip{a0, b49}, nil, []clip{a0}}, "[repetition"},
		"lost frames":                {recording{true, []clip{a0, b60}, nil, []clip{a0, a50}}, "[loss"},
		"needless missed entry":      {recording{true, []clip{a0, a50}, []clip{a50}, []clip{a0}}, "[duplicate"},
		"unlocked, within the skew":  {recording{false, []clip{a0, b60}, nil, []clip{a0, earlyB10}}, "[loss"},
		"unlocked, without a skew":   {recording{false, []clip{a0, b60, a100}, nil, []clip{a0, a50}}, "[loss"},
		"unlocked, two repeated":     {recording{false, []clip{a100, b49}, nil, []clip{a100}}, "[repetition"},
		"unlocked, one segment lost": {recording{false, []clip{a0, b100}, nil, []clip{a0, a50}}, "[loss"},
	} {
		if actual := fmt.Sprint(testCase.listViolations()); !strings.HasPrefix(actual, testCase.expected) {
			t.Errorf("%s: expected %q, got %s", name, testCase.expected, actual)
		}
	}
}
