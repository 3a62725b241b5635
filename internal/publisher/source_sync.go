package publisher

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A sync of the source that lasts over slowSyncDuration can delay a punctual encoder beyond its idle timeout.
	slowSyncDuration = 500 * time.Millisecond
	// maxSyncPostponement bounds how long such syncs postpone an idle record.
	maxSyncPostponement = 10 * time.Second
)

// sourceSync is a sync behind which the uploads of a channel's encoders can wait. endTime is zero while it runs.
type sourceSync struct{ startTime, endTime time.Time }

func (s *sourceSync) isSlow() bool {
	return cmp.Or(s.endTime, time.Now()).Sub(s.startTime) > slowSyncDuration
}

// hasExpired reports whether s has ended, and no upload can still be late because of it.
func (s *sourceSync) hasExpired() bool {
	return !s.endTime.IsZero() && (!s.isSlow() || time.Since(s.endTime) > backlogTimeout)
}

// BeginSourceSync announces a sync of the source of channel, after which the caller must call endSync.
// If it is slow, no session becomes idle until backlogTimeout after its end, or until the channel's next segment.
func (p *Publisher) BeginSourceSync(channel string) (endSync func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &sourceSync{startTime: time.Now()}
	if queue := p.channels[channel]; queue != nil {
		queue.sourceSyncs = append(slices.DeleteFunc(queue.sourceSyncs, (*sourceSync).hasExpired), added)
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		added.endTime = time.Now()
	}
}

// isSourceBlocked reports whether the next segment of source can be waiting behind a sync. The caller holds the mutex.
func (q *channelQueue) isSourceBlocked(source *encoderSession) bool {
	return time.Since(source.SubmitTime) < maxSyncPostponement &&
		slices.ContainsFunc(q.sourceSyncs, func(s *sourceSync) bool { return s.isSlow() && !s.hasExpired() })
}
