package dashboard

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// joinRates holds the joins per second in each bucket of a loadreport.JoinTimeHistogram.
type joinRates [len(loadreport.JoinTimeHistogram{})]float64

// edgeJoins derives one edge's joinRates from its last two reports. Polls and reports have the same
// interval but no common phase, so a difference between polls would count some reports twice and others never.
type edgeJoins struct {
	incarnation uint64
	uptime      time.Duration
	counts      loadreport.JoinTimeHistogram
	rates       joinRates
}

func (e edgeJoins) addReport(report *loadreport.Report) edgeJoins {
	next := edgeJoins{incarnation: report.Incarnation, uptime: report.Uptime, counts: report.JoinTimeCounts}
	if report.Incarnation != e.incarnation {
		return next
	}
	if report.Uptime <= e.uptime {
		return e
	}
	for index, count := range next.counts {
		next.rates[index] = float64(count-e.counts[index]) / (next.uptime - e.uptime).Seconds()
	}
	return next
}

func (r *joinRates) addRates(other joinRates) {
	for index, rate := range other {
		r[index] += rate
	}
}

func (r *joinRates) getTotal() (total float64) {
	for _, rate := range r {
		total += rate
	}
	return total
}

// estimateQuantile interpolates within a bucket and returns milliseconds. The last bucket yields its lower bound.
func (r *joinRates) estimateQuantile(quantile float64) float64 {
	remaining := quantile * r.getTotal()
	var lowerBound float64
	for index, bound := range loadreport.JoinTimeBounds {
		upperBound := float64(bound.Milliseconds())
		if r[index] > 0 && remaining <= r[index] {
			return lowerBound + (upperBound-lowerBound)*remaining/r[index]
		}
		remaining -= r[index]
		lowerBound = upperBound
	}
	return lowerBound
}
