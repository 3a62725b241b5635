package remux

import "time"

// CueIndex finds the cue that another repeats, in constant time. The zero value is empty.
type CueIndex struct {
	cues []Cue
	// indexes has the cues with each key. Cues that repeat no other differ by over repeatTolerance, so few share one.
	indexes map[cueKey][]int
}

// cueKey is the payload without its timing, and the times in units of repeatTolerance.
type cueKey struct {
	text       string
	start, end time.Duration
}

func newCueKey(cue Cue) cueKey {
	return cueKey{cue.replaceTiming(""), cue.Start / repeatTolerance, cue.End / repeatTolerance}
}

// AddCue gives cue the next index, from 0 on.
func (x *CueIndex) AddCue(cue Cue) {
	if x.indexes == nil {
		x.indexes = make(map[cueKey][]int)
	}
	key := newCueKey(cue)
	x.indexes[key], x.cues = append(x.indexes[key], len(x.cues)), append(x.cues, cue)
}

// FindRepeat returns the index of a cue that cue is a repeat of, or -1.
func (x *CueIndex) FindRepeat(cue Cue) int {
	key := newCueKey(cue)
	for start := key.start - 1; start <= key.start+1; start++ {
		for end := key.end - 1; end <= key.end+1; end++ {
			for _, index := range x.indexes[cueKey{key.text, start, end}] {
				if x.cues[index].IsRepeatOf(cue) {
					return index
				}
			}
		}
	}
	return -1
}
