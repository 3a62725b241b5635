package netem

import "time"

// burstProcess alternates exponential gaps and bursts of total loss. It stores
// only the first burst that has not ended.
type burstProcess struct {
	random     Random
	start, end time.Duration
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
	for p.end <= now {
		p.drawNextBurst(class)
	}
	// A copy looks ahead to departure: upstream packets that are sent before
	// then must still meet the earlier bursts.
	future := *p
	for future.end <= departure {
		future.drawNextBurst(class)
	}
	return departure >= future.start
}

func (p *burstProcess) drawNextBurst(class *LinkClass) {
	meanGap := float64(class.MeanBurstDuration) * (1 - class.BurstTimeFraction) / class.BurstTimeFraction
	p.start = p.end + p.random.DrawInterval(time.Duration(meanGap))
	p.end = p.start + p.random.DrawInterval(class.MeanBurstDuration)
}
