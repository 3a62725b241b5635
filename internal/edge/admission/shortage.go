package admission

import "time"

const (
	// A saturated edge has a deep shortage while it gets under deepShortageFraction of the CPU time that it used before.
	deepShortageFraction = 0.6
	// A deep shortage is brief for maxBriefShortage, which the viewers' buffers cover.
	maxBriefShortage = 2400 * time.Millisecond
	// Other time restores that allowance shortageRecoveryFactor times more slowly, so that a series of shortages counts as a lasting one.
	shortageRecoveryFactor = 8
)

// shortageDetector tells a brief loss of most CPU time, which says as little about the number of viewers as a pause does, from a lasting one.
type shortageDetector struct {
	// usualCores is what the edge used in its latest window without saturation.
	usualCores float64
	// usedAllowance exceeds maxBriefShortage once a shortage is lasting.
	usedAllowance time.Duration
	// deferredDeficit is the media time that a mean viewer has missed in the present brief shortage.
	deferredDeficit time.Duration
}

// addSample reports whether sample is part of a brief shortage. It returns the part of missedTime, and of that of
// earlier samples, that counts as a deficit now.
func (d *shortageDetector) addSample(sample *ProcessorSample, missedTime time.Duration) (isBrief bool, addedDeficit time.Duration) {
	if sample.SaturatedTime == 0 || sample.ProcessTime.Seconds() >= deepShortageFraction*d.usualCores*sample.Interval.Seconds() {
		d.usedAllowance, d.deferredDeficit = max(d.usedAllowance-sample.Interval/shortageRecoveryFactor, 0), 0
		return false, missedTime
	}
	d.usedAllowance, d.deferredDeficit = min(d.usedAllowance+sample.Interval, 2*maxBriefShortage), d.deferredDeficit+missedTime
	if d.usedAllowance <= maxBriefShortage {
		return true, 0
	}
	addedDeficit, d.deferredDeficit = d.deferredDeficit, 0
	return false, addedDeficit
}
