package netem

import (
	"sync"
	"time"
)

// SharedLinkSampleDuration is the time before a SharedLink's start in which it measures the packet rate.
const SharedLinkSampleDuration = 4 * time.Second

// SharedLink is one drop-tail queue for both directions of many links, which limits their packets per second,
// as a tunnel or a NAT does. It is safe for concurrent use.
type SharedLink struct {
	// The limit applies from Start until End. It is RateFactor times the rate before Start.
	Start, End time.Duration
	RateFactor float64

	mutex       sync.Mutex
	sampleCount int
	queue       EgressQueue
}

// passPacket returns the time at which a packet that arrives at now has left the queue, or false for a drop.
func (s *SharedLink) passPacket(now time.Duration) (time.Duration, bool) {
	if now < s.Start-SharedLinkSampleDuration || now >= s.End {
		return now, true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now < s.Start {
		s.sampleCount++
		return now, true
	}
	// Each packet counts as one byte.
	s.queue.SetCapacity(8 * s.RateFactor * float64(s.sampleCount) / SharedLinkSampleDuration.Seconds())
	return s.queue.Enqueue(now, 1)
}

func (l *Link) passSharedLinks(now time.Duration) (departure time.Duration, isAccepted bool) {
	for _, shared := range l.Shared {
		if now, isAccepted = shared.passPacket(now); !isAccepted {
			return 0, false
		}
	}
	return now, true
}
