package feed

import "time"

// maxDriftDivisor allows the clocks of two nodes to differ in rate by 1 part in
// 1,000, twice the most that NTP slews.
const maxDriftDivisor = 1000

// feedClock maps the send offsets of one feed to the local clock. The frame
// with the least delay defines the mapping, so a frame that waited in a buffer
// while this process was paused does not look new.
type feedClock struct {
	lastSendTime time.Time
	lastOffset   time.Duration
}

// estimateSendTime returns the local time at which a frame that was read at now
// would have arrived without queueing.
func (c *feedClock) estimateSendTime(now time.Time, sendOffset time.Duration) time.Time {
	interval := sendOffset - c.lastOffset
	sendTime := c.lastSendTime.Add(interval + interval/maxDriftDivisor)
	if c.lastSendTime.IsZero() || now.Before(sendTime) {
		sendTime = now
	}
	c.lastSendTime, c.lastOffset = sendTime, sendOffset
	return sendTime
}
