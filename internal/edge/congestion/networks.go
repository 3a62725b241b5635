package congestion

import (
	"math"
	"sync"
	"time"
)

const (
	// maxNetworkCount bounds a NetworkTable. Further networks get defaultPrior until an idle one expires.
	maxNetworkCount = 4096
	// priorMemory is the number of viewer samples over which a network's prior is averaged.
	priorMemory = 200
	// maxIdleRotations is how many calls of Rotate a network outlives its last sample.
	maxIdleRotations = 150
	// maxSampleLoss keeps a few viewers that overflow their own links from dominating a network's mean loss.
	maxSampleLoss = 0.25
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
}

type networkState struct {
	logRate, loss, burstLimit, rtt moments
	idleRotations                  int
	period                         periodTotals
}

type periodTotals struct {
	sampleCount int
	lossSum     float64
	rttSum      time.Duration
}

// moments is a running mean and variance that forgets samples beyond priorMemory.
type moments struct{ count, mean, variance float64 }

func (m *moments) addValue(value float64) {
	m.count = min(m.count+1, priorMemory)
	deviation := value - m.mean
	m.mean += deviation / m.count
	m.variance += (deviation*(value-m.mean) - m.variance) / m.count
}

func (m *moments) getQuantile(standardDeviations float64) float64 {
	return m.mean + standardDeviations*math.Sqrt(m.variance)
}

// GetPrior returns the median rate of the links of network, and a loss and an RTT that few exceed.
func (t *NetworkTable) GetPrior(network uint32) Prior {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	const minSampleCount = 8
	state := t.networks[network]
	if state == nil || state.loss.count < minSampleCount {
		return defaultPrior
	}
	return Prior{
		Rate: max(math.Exp(state.logRate.mean), MinRate), SlowRate: max(math.Exp(state.logRate.getQuantile(-2)), MinRate),
		Loss: min(state.loss.getQuantile(1), MaxLoss/2),
		// Erring high lets the prior recover: viewers report a lower limit only where they need it.
		BurstLimit: min(1.25*state.burstLimit.getQuantile(1), MaxBurstCount), RTT: time.Duration(state.rtt.getQuantile(1)),
	}
}

// Record adds one viewer's summary to network.
func (t *NetworkTable) Record(network uint32, summary PathSummary) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.touchNetwork(network)
	if state == nil {
		return
	}
	state.logRate.addValue(math.Log(summary.Rate))
	state.loss.addValue(summary.Loss)
	state.burstLimit.addValue(summary.BurstLimit)
	state.rtt.addValue(float64(summary.RTT))
	if summary.SentCount > 0 {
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
	p.rttSum += rtt
	// loss is negative when packets that an earlier summary missed turn out to be reordered.
	p.lossSum += min(max(loss, -maxSampleLoss), maxSampleLoss)
}

// Rotate returns the quality of each network with samples since the previous call, and starts a new period.
func (t *NetworkTable) Rotate() []NetworkQuality {
	t.mutex.Lock()
	defer t.mutex.Unlock()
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
