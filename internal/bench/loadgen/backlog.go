package loadgen

import "time"

// backlog is a first-in, first-out list of playing viewers that are due to run.
type backlog struct{ first, last *emulatedViewer }

func (b *backlog) isEmpty() bool { return b.first == nil }

// getAge returns how long the first viewer has been due at now.
func (b *backlog) getAge(now time.Duration) time.Duration {
	if b.isEmpty() {
		return 0
	}
	return now - b.first.dueSince
}

func (b *backlog) pushViewer(added *emulatedViewer, now time.Duration) {
	added.dueSince, added.nextInBacklog = now, nil
	if b.isEmpty() {
		b.first = added
	} else {
		b.last.nextInBacklog = added
	}
	b.last = added
}

func (b *backlog) popViewer() *emulatedViewer {
	first := b.first
	b.first, first.nextInBacklog = first.nextInBacklog, nil
	return first
}
