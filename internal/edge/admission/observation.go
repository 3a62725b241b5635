package admission

import "time"

// ObservationInterval is the period that one Observation covers.
const ObservationInterval = 200 * time.Millisecond

// maxOutlierFraction of the observed viewers can have heavy loss, an overflow or a queue without that loss counting for the uplink.
const maxOutlierFraction = 0.25

// Observation sums the feedback of one interval. Each viewer counts once.
type Observation struct {
	ViewerCount int
	// CongestedCount viewers saw an overflow or a recent rise in delay.
	// QueuedCount viewers saw a standing queue, which a route change also resembles.
	CongestedCount, QueuedCount int
	// SentBytes is what the feedback covers. DeliveredBytes passed the uplink: what viewers received, plus their random loss.
	SentBytes, DeliveredBytes float64

	// newlyCongestedCount of the CongestedCount viewers had reported no congestion for a segment interval.
	newlyCongestedCount int
	// isDisputed is set if the viewers' address prefixes do not agree on congestion.
	// hasFewPrefixes is set if one more prefix could dispute it alone.
	isDisputed, hasFewPrefixes bool
	// undoneCutCount grows with each viewer from a new prefix that has undone a cut in the Ledger.
	undoneCutCount int
}

// sessionLoss is one session's part of an Observation. isHeavy says that a sample has lost over maxUnexplainedLoss.
type sessionLoss struct {
	lostBytes float64
	isHeavy   bool
}

// PathSample is what a transport has learned of one session's path since its previous sample.
type PathSample struct {
	// SentBytes is the IP bytes whose fate is known. DeliveredBytes is those among them that passed the edge's uplink.
	SentBytes, DeliveredBytes float64
	// HasVerdict is set if the sample can tell the uplink from the viewer's own link. Otherwise only its bytes count.
	HasVerdict bool
	// IsCongested is set by an overflow or a recent rise in delay, and IsQueued by a standing queue.
	IsCongested, IsQueued bool
}

// RecordPath adds sample to the current Observation, in which s counts once.
func (l *Ledger) RecordPath(now time.Duration, s *Session, sample PathSample) {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	interval := uint32(now/ObservationInterval) + 1
	if sample.HasVerdict = sample.HasVerdict && interval != s.observedInterval; sample.HasVerdict {
		s.observedInterval = interval
	}
	if sample.HasVerdict && sample.IsCongested {
		if interval >= s.congestionEndInterval {
			l.observation.newlyCongestedCount++
		}
		s.congestionEndInterval = interval + peakLength
	}
	l.observation.addSample(sample)
	s.prefixState.observation.addSample(sample)
	if lostBytes := sample.SentBytes - sample.DeliveredBytes; lostBytes > 0 {
		if l.losses == nil {
			l.losses = map[*Session]sessionLoss{}
		}
		loss := l.losses[s]
		l.losses[s] = sessionLoss{loss.lostBytes + lostBytes, loss.isHeavy || lostBytes > maxUnexplainedLoss*sample.SentBytes}
	}
}

// takeUnsharedLoss returns the lost bytes of observation that the other viewers contradict, and starts a new count.
// A full uplink drops every viewer's packets, so those bytes were lost on a session's own link, or are from reports that it has withheld.
func (l *Ledger) takeUnsharedLoss(observation *Observation) float64 {
	var total, largest, heavyTotal float64
	heavyCount := 0
	for _, loss := range l.losses {
		total, largest = total+loss.lostBytes, max(largest, loss.lostBytes)
		if loss.isHeavy {
			heavyTotal, heavyCount = heavyTotal+loss.lostBytes, heavyCount+1
		}
	}
	clear(l.losses)
	// One session's loss counts at most as much as that of all others together.
	unsharedLoss := max(0, largest-(total-largest))
	if float64(max(heavyCount, observation.CongestedCount, observation.QueuedCount)) <= maxOutlierFraction*float64(observation.ViewerCount) {
		return max(unsharedLoss, heavyTotal)
	}
	return unsharedLoss
}

func (o *Observation) addSample(sample PathSample) {
	o.SentBytes += sample.SentBytes
	o.DeliveredBytes += sample.DeliveredBytes
	if !sample.HasVerdict {
		return
	}
	o.ViewerCount++
	if sample.IsCongested {
		o.CongestedCount++
	}
	if sample.IsQueued {
		o.QueuedCount++
	}
}

// RecordControlBytes counts IP bytes that cross the uplink, and on which no viewer reports.
func (l *Ledger) RecordControlBytes(count int) { l.controlByteCount.Add(int64(count)) }

// TakeObservation returns the sum of the samples since the previous call, with the control bytes at the samples' loss.
func (l *Ledger) TakeObservation() Observation {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	observation := l.observation
	l.observation = Observation{}
	if unsharedLoss := l.takeUnsharedLoss(&observation); observation.ViewerCount >= minObservedViewers/2 {
		observation.SentBytes -= unsharedLoss
	}
	if controlBytes := float64(l.controlByteCount.Swap(0)); observation.SentBytes > 0 {
		observation.DeliveredBytes += controlBytes * observation.DeliveredBytes / observation.SentBytes
		observation.SentBytes += controlBytes
	}
	l.prefixes.comparePrefixes(&observation)
	return observation
}
