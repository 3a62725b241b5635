package netem

import "time"

// burstProcess alternates exponential gaps and bursts of total loss. It stores
// only the first burst that has not ended.
type burstProcess struct {
	random     Random
	start, end time.Duration
	// longestDuration covers the bursts that ended since the previous takeLongestDuration.
	longestDuration time.Duration
}

func newBurstProcess(class *LinkClass, random Random, now time.Duration) burstProcess {
	if class.BurstTimeFraction <= 0 || class.MeanBurstDuration <= 0 {
		return burstProcess{start: never, end: never}
	}
	process := burstProcess{random: random, end: now}
	startsInBurst := process.random.DrawFraction() < class.BurstTimeFraction
	process.drawNextBurst(class)
	if startsInBurst {
		process.start, process.end = now, now+process.end-process.start
	}
	return process
}

// isActive reports whether a packet that enters the link at now and leaves its
// queue at departure meets a burst.
func (p *burstProcess) isActive(class *LinkClass, now, departure time.Duration) bool {
	if departure < p.start {
		return false
	}
	p.skipEndedBursts(class, now)
	// A copy looks ahead to departure: upstream packets that are sent before
	// then must still meet the earlier bursts.
	future := *p
	for future.end <= departure {
		future.drawNextBurst(class)
	}
	return departure >= future.start
}

func (p *burstProcess) skipEndedBursts(class *LinkClass, now time.Duration) {
	for p.end <= now {
		p.longestDuration = max(p.longestDuration, p.end-p.start)
		p.drawNextBurst(class)
	}
}

// takeLongestDuration returns the duration of the longest burst that was active since its previous call.
func (p *burstProcess) takeLongestDuration(class *LinkClass, now time.Duration) time.Duration {
	p.skipEndedBursts(class, now)
	longest := p.longestDuration
	if p.longestDuration = 0; p.start <= now {
		longest = max(longest, p.end-p.start)
	}
	return longest
}

func (p *burstProcess) drawNextBurst(class *LinkClass) {
	meanGap := float64(class.MeanBurstDuration) * (1 - class.BurstTimeFraction) / class.BurstTimeFraction
	p.start = p.end + p.random.DrawInterval(time.Duration(meanGap))
	p.end = p.start + p.random.DrawInterval(class.MeanBurstDuration)
}
