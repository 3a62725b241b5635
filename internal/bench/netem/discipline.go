package netem

import (
	"math"
	"time"
)

// Discipline is active queue management in front of a Link's drop-tail limit.
type Discipline interface {
	// ShouldSignal reports whether to drop or ECN-mark a packet that arrives at now and would wait for delay.
	ShouldSignal(now, delay time.Duration) bool
}

// GetQueueDelay returns the time for which a downstream packet would wait at now.
func (l *Link) GetQueueDelay(now time.Duration) time.Duration { return max(l.busyUntil-now, 0) }

// The defaults of RFC 8033.
const (
	pieTarget, pieUpdateInterval = 15 * time.Millisecond, 15 * time.Millisecond
	pieBurstAllowance            = 150 * time.Millisecond
	// pieAlpha and pieBeta are per second of delay.
	pieAlpha, pieBeta = 0.125, 1.25
)

// PIE is the controller of RFC 8033, without its optional parts.
type PIE struct {
	random      Random
	probability float64
	// emptyTime is when the queue drains if no packet follows the last one.
	emptyTime, updateTime, previousDelay, allowance time.Duration
}

// NewPIE returns the controller of an empty queue.
func NewPIE(seed uint64) *PIE { return &PIE{random: NewRandom(seed, 0), allowance: pieBurstAllowance} }

// ShouldSignal implements Discipline.
func (p *PIE) ShouldSignal(now, delay time.Duration) bool {
	if delay > 0 {
		p.emptyTime = now + delay
	}
	for ; p.updateTime <= now; p.updateTime += pieUpdateInterval {
		p.updateProbability(max(p.emptyTime-p.updateTime, 0))
	}
	isQueueShort := p.previousDelay < pieTarget/2 && p.probability < 0.2 || delay == 0
	return p.allowance <= 0 && !isQueueShort && float64(uint32(p.random.Uint64()))*0x1p-32 < p.probability
}

func (p *PIE) updateProbability(delay time.Duration) {
	change := pieAlpha*(delay-pieTarget).Seconds() + pieBeta*(delay-p.previousDelay).Seconds()
	// The gain falls by 2 below a probability of 0.1, and by another 4 for each further factor of 10.
	for limit, divisor := 0.1, 2.0; p.probability < limit && limit > 5e-7; limit, divisor = limit/10, 4 {
		change /= divisor
	}
	p.probability = min(max(p.probability+change, 0), 1)
	if delay == 0 && p.previousDelay == 0 {
		p.probability *= 0.98
	}
	p.allowance -= pieUpdateInterval
	if p.probability == 0 && max(delay, p.previousDelay) < pieTarget/2 {
		p.allowance = pieBurstAllowance
	}
	p.previousDelay = delay
}

// The defaults of RFC 8289.
const codelTarget, codelInterval = 5 * time.Millisecond, 100 * time.Millisecond

// CoDel is the controller of RFC 8289. It decides when a packet leaves the queue, which in a
// first-in, first-out queue is known at its arrival. The zero value is ready for use.
type CoDel struct {
	// persistentTime is when the delay will have been above the target for an interval, or 0.
	persistentTime, signalTime time.Duration
	count, entryCount          int
	isSignaling                bool
}

// ShouldSignal implements Discipline.
func (c *CoDel) ShouldSignal(now, delay time.Duration) bool {
	departure := now + delay
	switch {
	case delay < codelTarget:
		c.persistentTime, c.isSignaling = 0, false
		return false
	case c.persistentTime == 0:
		c.persistentTime = departure + codelInterval
		return false
	case departure < c.persistentTime, c.isSignaling && departure < c.signalTime:
		return false
	case c.isSignaling:
		c.count++
	default:
		// A recent episode's rate of signals is a better start than the slowest one.
		recentCount := c.count - c.entryCount
		if c.count = 1; recentCount > 1 && departure-c.signalTime < 16*codelInterval {
			c.count = recentCount
		}
		c.isSignaling, c.signalTime, c.entryCount = true, departure, c.count
	}
	c.signalTime += time.Duration(float64(codelInterval) / math.Sqrt(float64(c.count)))
	return true
}
