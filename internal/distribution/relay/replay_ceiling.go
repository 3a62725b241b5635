package relay

import (
	"math"
	"sync"
	"time"
)

const (
	// A late replay fetch halves the ceiling, at most once in ceilingCutInterval, in which the viewers step down.
	ceilingCutInterval = time.Second
	// The ceiling is back at its former value after ceilingRecoveryTime. It then rises ever faster, so a short fault lowers no replay for long.
	ceilingRecoveryTime = 6 * time.Second
	// requestMemory covers the interval between one viewer's segments.
	requestMemory = 4 * time.Second
)

// bitrateCeiling is the highest bitrate whose replay segments are likely to arrive in time. Bitrates are
// nominal, in bit/s. The zero value is no limit. It is safe for concurrent use.
type bitrateCeiling struct {
	mutex sync.Mutex
	// cutBitrate applied at cutTime. highestBitrate is that of the recent requests, and was last requested at highestTime.
	cutBitrate, highestBitrate float64
	cutTime, highestTime       time.Time
}

func (c *bitrateCeiling) recordRequest(now time.Time, bitrate int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if float64(bitrate) >= c.highestBitrate || now.Sub(c.highestTime) > requestMemory {
		c.highestBitrate, c.highestTime = float64(bitrate), now
	}
}

// recordLateFetch excludes the highest rendition in use, whichever was late, but none that is below half of bitrate.
func (c *bitrateCeiling) recordLateFetch(now time.Time, bitrate int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.computeBitrate(now)
	if lowered := max(min(c.highestBitrate, current), float64(bitrate)) / 2; lowered < current && now.Sub(c.cutTime) >= ceilingCutInterval {
		c.cutBitrate, c.cutTime = lowered, now
	}
}

func (c *bitrateCeiling) computeBitrate(now time.Time) float64 {
	if c.cutBitrate == 0 {
		return math.Inf(1)
	}
	recoveryFraction := now.Sub(c.cutTime).Seconds() / ceilingRecoveryTime.Seconds()
	return c.cutBitrate * math.Exp2(recoveryFraction*recoveryFraction)
}

// GetMaxReplayBitrate returns the highest nominal bitrate, in bit/s, that the feed has room for in a replay that is not cached. It can be infinite.
func (r *Relay) GetMaxReplayBitrate(now time.Time) float64 {
	r.replayCeiling.mutex.Lock()
	defer r.replayCeiling.mutex.Unlock()
	return r.replayCeiling.computeBitrate(now)
}
