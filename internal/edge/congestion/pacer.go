package congestion

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
)

const (
	// MaxBurstCount is the most symbols that fit one GSO message beside an announcement.
	MaxBurstCount = 55
	minBurstCount = 2
	// shallowBurstLimit is a burst limit that one chance overflow does not reach.
	shallowBurstLimit = 30
	// burstDuration is the queue that one burst may build at the bottleneck. Longer bursts cost less CPU.
	burstDuration = 40 * time.Millisecond
	// burstGrowth is added to the burst limit at each report without congestion.
	burstGrowth = 0.1
	// overflowBurstFactor is the most that remains of a burst's size after an overflow.
	overflowBurstFactor = 0.6
	// pacingCredit is how much timer lateness a flow may make up, and shallowPacingCredit the same for a shallow queue.
	pacingCredit, shallowPacingCredit = 10 * time.Millisecond, 2 * time.Millisecond
)

// pacer turns a rate into the sizes and times of bursts.
type pacer struct {
	// burstLimit is the most packets that the bottleneck's queue takes at once.
	burstLimit float64
	sendTime   time.Duration
	// activeSince is when the flow last resumed after being idle.
	activeSince time.Duration
}

// getBurstCount returns the number of packets of packetSize that fit in budget and in the queue.
func (p *pacer) getBurstCount(budget ByteCount, packetSize int) int {
	return max(int(min(float64(budget)/float64(packetSize), p.burstLimit)), minBurstCount)
}

func (p *pacer) addBurst(now, duration time.Duration, isQueueShallow bool) {
	if now > p.sendTime+linkmeter.ReorderWindow {
		p.activeSince = now
	}
	credit := pacingCredit
	if isQueueShallow {
		credit = shallowPacingCredit
	}
	p.sendTime = max(p.sendTime, now-credit) + duration
}

// shrinkBursts answers an overflow of a queue in which the flow had at least queueLength packets.
// If that is two bursts, the rate was the cause, and shorter bursts would only cost CPU time.
func (p *pacer) shrinkBursts(burstCount int, arrivedFraction, queueLength float64) {
	p.burstLimit = max(min(overflowBurstFactor, arrivedFraction)*float64(burstCount), min(queueLength/2, p.burstLimit), minBurstCount)
}

func (p *pacer) growBursts() { p.burstLimit = min(p.burstLimit+burstGrowth, MaxBurstCount) }
