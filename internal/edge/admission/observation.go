package admission

import "time"

// ObservationInterval is the period that one Observation covers.
const ObservationInterval = 200 * time.Millisecond

// maxOutlierFraction of the observed viewers can have heavy loss, an overflow or a queue without that loss counting for a shared link.
const maxOutlierFraction = 0.25

// Observation sums one interval's feedback from the viewers behind a link. Each viewer counts once.
type Observation struct {
	ViewerCount int
	// CongestedCount viewers saw an overflow or a recent rise in delay.
	// QueuedCount viewers saw a standing queue, which a route change also resembles.
	CongestedCount, QueuedCount int
	// SentBytes is what the feedback covers. DeliveredBytes passed the link: what viewers received, plus their random loss.
	SentBytes, DeliveredBytes float64

	// newlyCongestedCount viewers had congestion or a timeout, after a segment interval with neither.
	newlyCongestedCount int
	// timeoutCount further viewers had only a timeout.
	timeoutCount int
	// deepCount of the QueuedCount viewers saw a queue that was longer than the interval throughout.
	deepCount int
	// scope describes only the uplink.
	scope congestionScope
	// hasFewPrefixes is set if the viewers may be on one host.
	hasFewPrefixes bool
}

// PathSample is what a transport has learned of one session's path since its previous sample.
type PathSample struct {
	// SentBytes is the IP bytes whose fate is known. DeliveredBytes is those among them that passed every shared link.
	SentBytes, DeliveredBytes float64
	// HasVerdict is set if the sample can tell a shared link from the viewer's own.
	HasVerdict bool
	// IsCongested is set by an overflow or a recent rise in delay, and IsQueued by a standing queue.
	IsCongested, IsQueued bool
	// HasTimeout is set if the transport repeats a message and hears nothing. Such a viewer has no verdict, but counts among those that congestion has reached.
	HasTimeout bool
	// QueueDelay is the least time that a packet of the sample has waited, if the transport knows it.
	QueueDelay time.Duration
}

// sessionPath is a session's part of the current interval: the sum of its bytes, and its first verdict.
type sessionPath struct {
	PathSample
	isObserved, hasHeavyLoss, isNewlyCongested bool
	// congestionEndTime is a segment interval after the session was last congested.
	congestionEndTime time.Duration
	// deliveryNumber is the value of prefixTable.observationCount when the session last had delivered bytes.
	deliveryNumber int
}

// maxSilenceLength observations after its last delivered bytes, a session's timeouts are no longer evidence of congestion.
const maxSilenceLength = 2 * peakLength

// discardStaleTimeout keeps a timeout only if the viewer has been heard recently, and since the edge's last pause.
// Other edges may have taken its viewers during that, and its first observation afterwards still has their earlier acknowledgements.
func (p *sessionPath) discardStaleTimeout(number, pauseNumber int) {
	if p.DeliveredBytes > 0 {
		p.deliveryNumber = number
	}
	p.HasTimeout = p.HasTimeout && p.deliveryNumber > max(pauseNumber+1, number-maxSilenceLength)
}

func (p *sessionPath) isAffected() bool {
	return p.DeliveredBytes < (1-maxUnexplainedLoss)*p.SentBytes || p.IsCongested || p.IsQueued || p.HasTimeout && p.DeliveredBytes == 0
}

// RecordPath adds sample to the current interval.
func (l *Ledger) RecordPath(now time.Duration, s *Session, sample PathSample) {
	l.observationMutex.Lock()
	defer l.observationMutex.Unlock()
	path := &s.path
	if !path.isObserved {
		path.isObserved, l.observedSessions = true, append(l.observedSessions, s)
	}
	path.SentBytes += sample.SentBytes
	path.DeliveredBytes += sample.DeliveredBytes
	path.hasHeavyLoss = path.hasHeavyLoss || sample.DeliveredBytes < (1-maxUnexplainedLoss)*sample.SentBytes
	if path.HasVerdict {
		path.QueueDelay = min(path.QueueDelay, sample.QueueDelay)
		return
	}
	path.QueueDelay, path.HasTimeout = sample.QueueDelay, path.HasTimeout || sample.HasTimeout
	path.HasVerdict, path.IsCongested, path.IsQueued = sample.HasVerdict, sample.IsCongested, sample.IsQueued
	if sample.HasVerdict && sample.IsCongested || sample.HasTimeout {
		path.isNewlyCongested, path.congestionEndTime = path.isNewlyCongested || now >= path.congestionEndTime, now+peakLength*ObservationInterval
	}
}

// sampleSum builds an Observation.
type sampleSum struct {
	Observation
	largestLoss, heavyLoss float64
	heavyCount             int
	// activeCount sessions had a sample, with or without a verdict, and affectedCount of them a queue or heavy loss.
	activeCount, affectedCount int
}

func (o *sampleSum) addPath(path *sessionPath) {
	lostBytes := max(path.SentBytes-path.DeliveredBytes, 0)
	o.SentBytes, o.DeliveredBytes, o.largestLoss = o.SentBytes+path.SentBytes, o.DeliveredBytes+path.DeliveredBytes, max(o.largestLoss, lostBytes)
	if path.hasHeavyLoss {
		o.heavyLoss, o.heavyCount = o.heavyLoss+lostBytes, o.heavyCount+1
	}
	o.activeCount++
	o.affectedCount += countIf(path.isAffected())
	if path.HasVerdict {
		o.ViewerCount++
		o.CongestedCount += countIf(path.IsCongested)
		o.QueuedCount += countIf(path.IsQueued)
		o.deepCount += countIf(path.IsQueued && path.QueueDelay > ObservationInterval)
	} else {
		o.timeoutCount += countIf(path.HasTimeout)
	}
	o.newlyCongestedCount += countIf(path.isNewlyCongested)
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// isAffected reports whether most sessions had a queue or heavy loss.
func (o *sampleSum) isAffected() bool { return 2*o.affectedCount > o.activeCount }

// buildObservation leaves out the loss that the other viewers contradict. A full link drops every
// viewer's packets, so those bytes were lost on a session's own link, or are from reports that it has withheld.
func (o *sampleSum) buildObservation() Observation {
	// One session's loss counts at most as much as that of all others together.
	observation, unsharedLoss := o.Observation, max(0, o.largestLoss-max(o.SentBytes-o.DeliveredBytes-o.largestLoss, 0))
	if float64(max(o.heavyCount, o.CongestedCount, o.QueuedCount)) <= maxOutlierFraction*float64(o.ViewerCount) {
		unsharedLoss = max(unsharedLoss, o.heavyLoss)
	}
	if o.ViewerCount >= minObservedViewers/2 {
		observation.SentBytes -= unsharedLoss
	}
	return observation
}

// RecordControlBytes counts IP bytes that cross the uplink, and on which no viewer reports.
func (l *Ledger) RecordControlBytes(count int) { l.controlByteCount.Add(int64(count)) }

// TakeObservation ends an interval. It updates the estimate of each address prefix, and returns the observation of the
// uplink, with the control bytes at the samples' loss. interval is 0 after a pause of the edge, whose samples show no link's rate.
func (l *Ledger) TakeObservation(interval time.Duration) Observation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.observationMutex.Lock()
	var total sampleSum
	if interval == 0 {
		l.prefixes.pauseNumber = l.prefixes.observationCount
	}
	for _, s := range l.observedSessions {
		if interval > 0 {
			s.path.discardStaleTimeout(l.prefixes.observationCount, l.prefixes.pauseNumber)
			if s.prefixState.samples.addPath(&s.path); !s.BypassesCut() || s.prefixState.isOnTrial && s.path.isAffected() {
				total.addPath(&s.path)
			}
		}
		s.path = sessionPath{congestionEndTime: s.path.congestionEndTime, deliveryNumber: s.path.deliveryNumber}
	}
	clear(l.observedSessions)
	l.observedSessions = l.observedSessions[:0]
	l.observationMutex.Unlock()

	observation := total.buildObservation()
	if controlBytes := float64(l.controlByteCount.Swap(0)); observation.SentBytes > 0 {
		observation.DeliveredBytes += controlBytes * observation.DeliveredBytes / observation.SentBytes
		observation.SentBytes += controlBytes
	}
	if scope := l.comparePrefixes(&total, interval); scope == scopeElsewhere || total.affectedCount > 0 {
		observation.scope, observation.hasFewPrefixes = scope, l.prefixes.activeCount < representativeCount
	}
	return observation
}
