package hls

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxPlayheadParameter passes replayClock.maxPlayhead to the edge of a redirect.
const maxPlayheadParameter = "max_playhead"

// replayClock estimates the playhead of a replay in Chromium's own player, which plays only the last three of the entries
// that a reload adds. It advances in real time, but stops in the last listed entry, because a paused player sends no reload.
type replayClock struct {
	mutex sync.Mutex
	// maxPlayhead is the middle of the last entry that a playlist has listed, or 0 if that is unknown.
	maxPlayhead time.Duration
	// stoppedDuration is the total time that the clock has spent at maxPlayhead, or before the first segment.
	stoppedDuration time.Duration
	// hasLapsed is set for the playlists of a rendition and of a track when the session resumes after a lapse, until limitReload has seen that.
	hasLapsed [2]atomic.Bool
	// wasRedirected is set with hasLapsed if another edge has listed the next entries, so that this edge's last playlist is no position to continue from.
	wasRedirected [2]atomic.Bool
}

// getPlayhead returns the media time of a player that would be at uninterruptedPlayhead if it had never paused.
func (c *replayClock) getPlayhead(uninterruptedPlayhead time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.maxPlayhead != 0 {
		c.stoppedDuration = max(c.stoppedDuration, uninterruptedPlayhead-c.maxPlayhead)
	}
	return uninterruptedPlayhead - c.stoppedDuration
}

func (c *replayClock) recordLapse() {
	c.hasLapsed[0].Store(true)
	c.hasLapsed[1].Store(true)
}

func (c *replayClock) recordRedirect() {
	c.recordLapse()
	c.wasRedirected[0].Store(true)
	c.wasRedirected[1].Store(true)
}

func (c *replayClock) recordListing(last *media.Entry) {
	c.raiseMaxPlayhead(last.Start + last.Duration/2)
}

func (c *replayClock) raiseMaxPlayhead(position time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxPlayhead = max(c.maxPlayhead, position)
}

func (c *replayClock) raiseStoppedDuration(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stoppedDuration = max(c.stoppedDuration, duration)
}

func (c *replayClock) getMaxPlayhead() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxPlayhead
}

// loadMaxPlayhead applies the parameter of a redirect.
func (r *mediaRequest) loadMaxPlayhead() {
	if maxPlayhead, err := time.ParseDuration(r.URL.Query().Get(maxPlayheadParameter)); err == nil {
		r.session.replayClock.raiseMaxPlayhead(maxPlayhead)
	}
}

// getReplayPlayhead returns the playhead of a replay that has started at position.
func (r *mediaRequest) getReplayPlayhead(position time.Duration) time.Duration {
	r.loadMaxPlayhead()
	return r.session.replayClock.getPlayhead(position + r.session.getJoinAge())
}

// pausedReplayCount is how many removed sessions a pausedReplayTable keeps at least. It keeps at most twice as many.
const pausedReplayCount = 10_000

// pausedReplayTable keeps replayClock.maxPlayhead of the sessions that were removed last. The zero value is empty.
type pausedReplayTable struct {
	newer, older map[sessionKey]time.Duration
}

func (t *pausedReplayTable) getMaxPlayhead(key sessionKey) time.Duration {
	return max(t.newer[key], t.older[key])
}

func (t *pausedReplayTable) setMaxPlayhead(key sessionKey, position time.Duration) {
	if t.newer == nil || len(t.newer) >= pausedReplayCount {
		t.newer, t.older = map[sessionKey]time.Duration{}, t.newer
	}
	t.newer[key] = position
}
