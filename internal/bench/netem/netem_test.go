package netem

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const millisecond = time.Millisecond

// newClass returns a link on which a 1,500-byte packet takes 1 ms.
func newClass() *LinkClass {
	return &LinkClass{Bandwidth: NewConstant(12e6), RTT: NewConstant(40 * millisecond), QueueDepth: 10 * millisecond}
}

func TestLinkSpacesAndDropsBurst(t *testing.T) {
	for queueDepth, expectedCount := range map[time.Duration]int{10 * millisecond: 10, 0: minQueuePacketCount} {
		class := newClass()
		class.QueueDepth = queueDepth
		link := NewLink(class, 1, -time.Second)
		for index := range 20 {
			arrival, isDelivered := link.SendDownstream(-time.Second, MaxPacketLength)
			expected := -time.Second + time.Duration(21+index)*millisecond
			if isDelivered != (index < expectedCount) || isDelivered && arrival != expected {
				t.Errorf("queue depth %s, packet %d: arrival = %s, delivered = %t", queueDepth, index, arrival, isDelivered)
			}
		}
	}
}

func TestLostPacketConsumesBandwidth(t *testing.T) {
	class := newClass()
	class.Loss, class.QueueDepth = NewConstant(0.5), time.Second
	link := NewLink(class, 1, 0)
	for index := range 100 {
		if arrival, isDelivered := link.SendDownstream(0, MaxPacketLength); isDelivered && arrival != time.Duration(21+index)*millisecond {
			t.Fatalf("packet %d arrived at %s", index, arrival)
		}
	}
}

func TestLossAndJitterInEachDirection(t *testing.T) {
	const packetCount = 100_000
	class := newClass()
	class.Loss, class.Jitter = NewConstant(0.05), 10*millisecond
	link := NewLink(class, 1, 0)
	for name, send := range map[string]func(time.Duration) (time.Duration, bool){
		"upstream":   link.SendUpstream,
		"downstream": func(now time.Duration) (time.Duration, bool) { return link.SendDownstream(now, 0) },
	} {
		var deliveredCount float64
		var delaySum time.Duration
		for index := range packetCount {
			now := time.Duration(index) * millisecond
			if arrival, isDelivered := send(now); isDelivered {
				deliveredCount++
				delaySum += arrival - now
				if delay := arrival - now; delay < 20*millisecond || delay > 30*millisecond {
					t.Fatalf("%s delay = %s, expected 20 to 30 ms", name, delay)
				}
			}
		}
		testutil.ExpectNear(t, name+" loss", 1-deliveredCount/packetCount, 0.05, 0.06)
		testutil.ExpectNear(t, name+" mean delay", delaySum.Seconds()/deliveredCount, 0.025, 0.01)
	}
}

func TestBurstsHitBothDirectionsForTheirFractionOfTime(t *testing.T) {
	const packetCount = 2_000_000
	class := newClass()
	class.BurstTimeFraction, class.MeanBurstDuration = 0.1, 40*millisecond
	link := NewLink(class, 1, 0)
	var dropCount, burstCount float64
	wasDelivered := true
	for index := range packetCount {
		now := time.Duration(index) * millisecond
		_, isDelivered := link.SendUpstream(now)
		if _, isDeliveredDownstream := link.SendDownstream(now, 0); isDeliveredDownstream != isDelivered {
			t.Fatalf("at %s only one direction is in a burst", now)
		}
		if !isDelivered {
			dropCount++
			if wasDelivered {
				burstCount++
			}
		}
		wasDelivered = isDelivered
	}
	testutil.ExpectNear(t, "time fraction", dropCount/packetCount, 0.1, 0.06)
	testutil.ExpectNear(t, "mean burst in ms", dropCount/burstCount, 40, 0.06)
}

func TestChangesApplyToOldAndNewLinks(t *testing.T) {
	class := newClass()
	class.MeanBandwidthChangeInterval = time.Second
	class.Changes = []LinkChange{
		{At: 10 * time.Second, Bandwidth: &Range[float64]{1e6, 2e6}},
		{At: 20 * time.Second, Loss: new(NewConstant(0.08))},
	}
	for _, start := range []time.Duration{0, 15 * time.Second} {
		link := NewLink(class, 1, start)
		bandwidths := make(map[float64]bool)
		for now := 15 * time.Second; now < 1015*time.Second; now += 10 * millisecond {
			link.Advance(now)
			bandwidths[link.GetBandwidth()] = true
			if link.GetBandwidth() > 2e6 || (link.GetLoss() == 0.08) != (now >= 20*time.Second) {
				t.Fatalf("at %s: bandwidth = %g, loss = %g", now, link.GetBandwidth(), link.GetLoss())
			}
		}
		testutil.ExpectNear(t, "bandwidth changes in 1,000 s", float64(len(bandwidths)), 1000, 0.1)
	}
}

func TestTrafficDoesNotChangeConditions(t *testing.T) {
	class := newClass()
	class.Bandwidth, class.MeanBandwidthChangeInterval = Range[float64]{1e6, 9e6}, time.Second
	busy, idle := NewLink(class, 7, 0), NewLink(class, 7, 0)
	for now := time.Duration(0); now <= time.Minute; now += 10 * millisecond {
		busy.SendDownstream(now, 100)
	}
	if idle.Advance(time.Minute); busy.GetBandwidth() != idle.GetBandwidth() {
		t.Errorf("bandwidth = %g with traffic and %g without", busy.GetBandwidth(), idle.GetBandwidth())
	}
}

func TestEgressQueueMatchesSingleClockForOrderedInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.Float64Range(1e6, 1e9).Draw(t, "capacity")
		queue := NewEgressQueue(capacity)
		now, busyUntil := -100*millisecond, -100*millisecond
		for _, gap := range rapid.SliceOfN(rapid.Int64Range(0, int64(20*millisecond)), 1, 500).Draw(t, "gaps") {
			now += time.Duration(gap)
			departure, isAccepted := queue.Enqueue(now, 1200)
			wait := busyUntil - now
			if isAccepted && wait > EgressQueueDepth+egressSlotDuration || !isAccepted && wait <= EgressQueueDepth {
				t.Fatalf("accepted = %t with a wait of %s", isAccepted, wait)
			}
			if isAccepted {
				if busyUntil = max(now, busyUntil) + getTransmissionTime(1200, capacity); departure != busyUntil {
					t.Fatalf("departure = %s, expected %s", departure, busyUntil)
				}
			}
		}
	})
}

// offerWithLag sends load x 1 Gbit/s for 2 s through two callers, of which one is lag behind the other.
func offerWithLag(load float64, lag time.Duration) (acceptedGbps float64, maxDelay time.Duration) {
	const duration, length = 2 * time.Second, 1250
	queue := NewEgressQueue(1e9)
	interval := 2 * getTransmissionTime(length, load*1e9)
	for now := time.Duration(0); now < duration; now += interval {
		for _, sentAt := range []time.Duration{now, now - lag} {
			if departure, isAccepted := queue.Enqueue(sentAt, length); isAccepted {
				acceptedGbps += 8 * length / 1e9 / duration.Seconds()
				maxDelay = max(maxDelay, departure-sentAt)
			}
		}
	}
	return acceptedGbps, maxDelay
}

func TestEgressQueueIgnoresLagBetweenCallers(t *testing.T) {
	acceptedGbps, maxDelay := offerWithLag(0.3, 80*millisecond)
	testutil.ExpectNear(t, "accepted rate below capacity", acceptedGbps, 0.3, 0.001)
	if maxDelay > millisecond {
		t.Errorf("maximum delay = %s below capacity, expected at most 1 ms", maxDelay)
	}
	acceptedGbps, _ = offerWithLag(2, 5*millisecond)
	testutil.ExpectNear(t, "accepted rate above capacity", acceptedGbps, 1.025, 0.01)
}

func BenchmarkSendDownstream(b *testing.B) {
	class := newClass()
	class.Loss, class.Jitter, class.BurstTimeFraction, class.MeanBurstDuration = NewConstant(0.05), millisecond, 0.01, 20*millisecond
	link, queue := NewLink(class, 1, 0), NewEgressQueue(1e9)
	for now := time.Duration(0); b.Loop(); now += millisecond {
		departure, _ := queue.Enqueue(now, 1228)
		link.SendDownstream(departure, 1228)
	}
}

func TestUpstreamBandwidthQueuesAndDrops(t *testing.T) {
	link := NewLink(&LinkClass{
		Bandwidth: NewConstant(100e6), UpstreamBandwidth: NewConstant(1e6), QueueDepth: 100 * time.Millisecond,
	}, 1, 0)
	// Each packet takes 10 ms, so the queue holds ten.
	for index := range 11 {
		arrival, isDelivered := link.SendUpstreamPacket(0, 1250)
		if isDelivered != (index < 10) || isDelivered && arrival != time.Duration(index+1)*10*time.Millisecond {
			t.Errorf("packet %d: arrival = %s, delivered = %t", index, arrival, isDelivered)
		}
	}
	if arrival, _ := link.SendDownstream(0, 1250); arrival != 100*time.Microsecond {
		t.Errorf("downstream arrival = %s, expected 100µs whatever the upstream queue holds", arrival)
	}
}
