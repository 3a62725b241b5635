package congestion

import (
	"math"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// maxNetworkCount bounds a NetworkTable. Further networks get defaultPrior until an idle one expires.
	maxNetworkCount = 4096
	// maxIdleRotations is how many calls of Rotate a network outlives its last sample.
	maxIdleRotations = 150
	// maxSampleLoss keeps a few viewers that overflow their own links from dominating a network's mean loss.
	maxSampleLoss = 0.25
	// maxSampleRTT does the same for the mean RTT.
	maxSampleRTT = time.Second
)

// defaultPrior suits a mobile link. On a faster one it costs the first segment under 100 ms.
var defaultPrior = Prior{Rate: 8e6, SlowRate: 4e6, Loss: 0.06, BurstLimit: MaxBurstCount, RTT: 100 * time.Millisecond, IsDefault: true}

// PathSummary is one viewer's path over one segment.
type PathSummary struct {
	Prior
	SentCount, LostCount int
}

// NetworkQuality is the mean path to the viewers of one client network in one period.
type NetworkQuality struct {
	Network     uint32
	SampleCount int
	RTT         time.Duration
	Loss        float64
}

// NetworkTable learns each client network's links, so that a first segment
// needs no slow start. The zero value is ready, and is safe for concurrent use.
type NetworkTable struct {
	mutex    sync.Mutex
	networks map[uint32]*networkState
	// period counts the calls of Rotate, and wraps.
	period uint16
	// RadioLinks covers all networks.
	RadioLinks RadioLinks
}

type networkState struct {
	samples       pathSamples
	idleRotations int
	period        periodTotals
}

type periodTotals struct {
	sampleCount int
	lossSum     float64
	rttSum      time.Duration
}

// GetPrior returns what a new session in network should assume.
func (t *NetworkTable) GetPrior(network uint32) Prior {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.networks[network]; state != nil {
		return state.samples.getPrior()
	}
	return defaultPrior
}

// Record replaces what network knows of session. The session counts once per period in the network's quality.
func (t *NetworkTable) Record(network uint32, session wire.SessionID, summary PathSummary) {
	if summary.Loss > RadioLoss && summary.LostCount > 0 {
		t.RadioLinks.RecordRate(session, summary.Rate)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.touchNetwork(network)
	if state == nil {
		return
	}
	slot, isNew := state.samples.findSlot(uint64(session))
	slot.logRate, slot.loss = float32(math.Log(float64(summary.Rate))), float32(summary.Loss)
	slot.burstLimit, slot.rtt = float32(summary.BurstLimit), float32(summary.RTT)
	if isNew {
		slot.period = t.period - 1
	}
	if summary.SentCount > 0 && slot.period != t.period {
		slot.period = t.period
		state.period.addSample(summary.RTT, float64(summary.LostCount)/float64(summary.SentCount))
	}
}

// RecordQuality adds a TCP viewer's path to the quality of network. The prior, which only UDP sessions use, is unchanged.
func (t *NetworkTable) RecordQuality(network uint32, rtt time.Duration, loss float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.touchNetwork(network); state != nil {
		state.period.addSample(rtt, loss)
	}
}

// touchNetwork finds or adds network and marks it as active. It returns nil if the table is full.
func (t *NetworkTable) touchNetwork(network uint32) *networkState {
	state := t.networks[network]
	if state == nil {
		if len(t.networks) >= maxNetworkCount {
			return nil
		}
		if t.networks == nil {
			t.networks = map[uint32]*networkState{}
		}
		state = &networkState{}
		t.networks[network] = state
	}
	state.idleRotations = 0
	return state
}

func (p *periodTotals) addSample(rtt time.Duration, loss float64) {
	p.sampleCount++
	p.rttSum += min(rtt, maxSampleRTT)
	// loss is negative when packets that an earlier summary missed turn out to be reordered.
	p.lossSum += min(max(loss, -maxSampleLoss), maxSampleLoss)
}

// Rotate returns the quality of each network with samples since the previous call, and starts a new period.
func (t *NetworkTable) Rotate() []NetworkQuality {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.period++
	var qualities []NetworkQuality
	for network, state := range t.networks {
		if period := state.period; period.sampleCount > 0 {
			qualities = append(qualities, NetworkQuality{
				Network: network, SampleCount: period.sampleCount, RTT: period.rttSum / time.Duration(period.sampleCount),
				Loss: max(period.lossSum/float64(period.sampleCount), 0),
			})
		}
		state.period = periodTotals{}
		if state.idleRotations++; state.idleRotations > maxIdleRotations {
			delete(t.networks, network)
		}
	}
	return qualities
}
