package viewerhttp

import (
	"cmp"
	"io"
	"math"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

// The kernel sends these bytes as soon as the viewers read again, and the Meter learns of it up to reconcileInterval later.
func TestFullPacerLeavesRoomForTheBytesOfStalledViewers(t *testing.T) {
	t.Parallel()
	meter, unsentLength := newTestMeter(), 0
	for range 4 {
		_, connection, _ := stallViewer(t, meter)
		unsentLength += int(connection.getTCPInfo().Notsent_bytes)
	}
	pacer := meter.options.Pacer
	previousLength := pacer.GetChargedByteCount()
	startTime := pacer.Charge(time.Since(meter.options.Epoch), 1<<30)
	testutil.WaitUntil(t, "the pacer is delayed for the unsent bytes", func() bool {
		pacedLength := (pacer.GetSendTime() - startTime).Seconds() * pacing.PacedFraction * testCapacity / 8
		return pacedLength-float64(pacer.GetChargedByteCount()-previousLength) >= float64(unsentLength)
	})
}

// measureWindowUtilizations runs a sender that is limited to demandFraction of the capacity, beside a stall from 3 s on.
// It returns the extremes of its share of the capacity in the windows that end during the stall.
func measureWindowUtilizations(demandFraction float64, getStalledLength func(stallDuration time.Duration) int) (lowest, highest float64) {
	const step, stallTime, packetLength = time.Millisecond, 3 * time.Second, 1250
	var reserve burstReserve
	var sentLengths []int
	pacer, sentLength, lowest := pacing.NewPacer(testCapacity), 0, 1.0
	for now := time.Duration(0); now < 10*time.Second; now += step {
		if now%reconcileInterval == 0 {
			reserve.reserveBytes(now, pacer, testCapacity, getStalledLength(max(now-stallTime, 0)))
		}
		for pacer.GetSendTime() <= now && 8*float64(sentLength) < demandFraction*testCapacity*now.Seconds() {
			pacer.Charge(now, packetLength)
			sentLength += packetLength
		}
		if sentLengths = append(sentLengths, sentLength); now > stallTime+time.Second {
			utilization := 8 * float64(sentLength-sentLengths[(now-capacityWindow)/step]) / (testCapacity * capacityWindow.Seconds())
			lowest, highest = min(lowest, utilization), max(highest, utilization)
		}
	}
	return lowest, highest
}

func TestReserveCoversStalledBytesWithoutStallingOtherViewers(t *testing.T) {
	const windowLength = testCapacity / 8 * 2
	for name, test := range map[string]struct{ demandFraction, stalledFraction, minUtilization, maxUtilization float64 }{
		"no stall":              {1, 0, 0.975, 1},
		"full edge":             {1, 0.08, 0.88, 0.92},
		"more than the maximum": {1, 0.9, 0.87, 0.9},
		"spare capacity":        {0.5, 0.4, 0.499, 0.501},
	} {
		lowest, highest := measureWindowUtilizations(test.demandFraction, func(stallDuration time.Duration) int {
			return int(test.stalledFraction * windowLength * min(2*stallDuration.Seconds(), 1))
		})
		if lowest < test.minUtilization || highest > test.maxUtilization {
			t.Errorf("%s: utilization is %.3f to %.3f, expected %.3f to %.3f", name, lowest, highest, test.minUtilization, test.maxUtilization)
		}
	}
}

// The viewers hold more than the reserve covers, so the kernel must pace their bytes.
func TestConnectionsThatResumeTogetherStayWithinTheCapacity(t *testing.T) {
	t.Parallel()
	const capacity, viewerCount = 1.5e6, 4
	meter := newTestMeter()
	meter.options.GetCapacity = func() float64 { return capacity }
	bodies, connections := make([]io.Reader, viewerCount), make([]*viewerConnection, viewerCount)
	for index := range viewerCount {
		bodies[index], connections[index], _ = stallViewer(t, meter)
	}
	sumRateLimits := func() (sum float64, limitedCount int) {
		for _, connection := range connections {
			if rate := connection.getTCPInfo().Max_pacing_rate; rate > 0 && rate < math.MaxUint32 {
				sum, limitedCount = sum+8*float64(rate), limitedCount+1
			}
		}
		return sum, limitedCount
	}
	testutil.WaitUntil(t, "the connections' limits add up to at most the capacity", func() bool {
		sum, limitedCount := sumRateLimits()
		return limitedCount == viewerCount && sum <= capacity
	})
	for _, body := range bodies {
		go func() { _, _ = io.Copy(io.Discard, body) }()
	}
	testutil.WaitUntil(t, "no limit remains", func() bool {
		_, limitedCount := sumRateLimits()
		return limitedCount == 0
	})
}

// The kernel begins to send a fifth of a window at the end of the fullest one, and each reconciliation charges what it has sent.
func TestWindowStaysWithinTheCapacityWhileStalledConnectionsResume(t *testing.T) {
	const step, packetLength, stalledLength = time.Millisecond, 1250, testCapacity / 8 * 2 / 5
	for resumeTime := 3500 * time.Millisecond; resumeTime < 7*time.Second; resumeTime += 130 * time.Millisecond {
		var reserve burstReserve
		var sentLengths []int
		pacer, sentLength, heldLength, unchargedLength := pacing.NewPacer(testCapacity), 0, 0, 0
		for now := time.Duration(0); now < 10*time.Second; now += step {
			if now == 3*time.Second {
				heldLength = stalledLength
			}
			if now%reconcileInterval == 0 {
				pacer.Charge(now, unchargedLength)
				if unchargedLength = 0; now < resumeTime {
					reserve.reserveBytes(now, pacer, testCapacity, heldLength)
				}
			}
			if now >= resumeTime {
				length := min(heldLength, cmp.Or(int(computeResumeRate(testCapacity, stalledLength, stalledLength)/8*step.Seconds()), heldLength))
				heldLength, unchargedLength, sentLength = heldLength-length, unchargedLength+length, sentLength+length
			}
			for ; pacer.GetSendTime() <= now; sentLength += packetLength {
				pacer.Charge(now, packetLength)
			}
			sentLengths = append(sentLengths, sentLength)
			if length := sentLength - sentLengths[max(now-capacityWindow, 0)/step]; length > testCapacity/8*2 {
				t.Fatalf("resumeTime %s: %d bytes in the window until %s exceed the capacity", resumeTime, length, now)
			}
		}
	}
}
