package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering"
)

const (
	// FailoverReportDelay after an edge's last report, its viewers have had the promised 5 s to resume, and their new edges have reported them.
	FailoverReportDelay = 5*time.Second + 2*loadreport.Interval
	// doubleCountDuration is how long an edge still counts a stock player that has arrived at another.
	doubleCountDuration = 3 * time.Second
	// A loss leaves the account logMargin before its arrivals leave the logs.
	logMargin = 2 * doubleCountDuration
	// maxRecentLossAge is the age up to which every steering node's log has the arrivals for a loss.
	maxRecentLossAge = steering.AudienceLogDuration - logMargin
	// returnDelay after an edge's return, the viewers that have waited for it have retried, and it has reported them.
	returnDelay = 15 * time.Second
)

// audienceAccount follows the viewers of failed edges through the whole deployment. No edge learns where an arrival comes from,
// so each arrival is credited to at most one loss. See journal/bug-viewers-of-dead-edges-are-not-counted.md.
type audienceAccount struct {
	entries []accountEntry
	hasCDN  bool
	// logDuration is the time that the changes of all regions cover.
	logDuration time.Duration
}

type accountEntry struct {
	steering.AudienceChange
	region string
	// isDown is set for the loss of an edge that has neither returned nor been stopped by a drain.
	isDown bool
}

// audienceLoss is the last reported audience of failed edges, with bounds on the part that has not resumed.
type audienceLoss struct {
	accountEntry
	// maxCount subtracts only failovers. minCount also subtracts growth, which is either a surge or applications that join again.
	minCount, maxCount int
}

// hasTimedOut reports whether a viewer that still retries would have resumed by now, provided that there is room.
func (l *audienceLoss) hasTimedOut() bool {
	return l.Age > maxRecentLossAge || l.OutageDuration > 0 && l.Age-l.OutageDuration > returnDelay
}

func (a *audienceAccount) addLoss(region string, age time.Duration, viewerCount int, isDown bool) {
	if viewerCount > 0 {
		a.entries = append(a.entries, accountEntry{steering.AudienceChange{Age: age, LostCount: viewerCount}, region, isDown})
	}
}

func (a *audienceAccount) addStatus(region string, status *steering.AudienceStatus) {
	a.hasCDN = a.hasCDN || status.HasCDN
	a.logDuration = min(cmp.Or(a.logDuration, steering.MaxAudienceLogDuration), max(status.ChangesDuration, steering.AudienceLogDuration))
	for _, change := range status.Changes {
		a.entries = append(a.entries, accountEntry{change, region, false})
	}
}

// listOpenLosses returns the losses whose viewers may not all have resumed, oldest first.
func (a *audienceAccount) listOpenLosses() (losses []audienceLoss) {
	slices.SortStableFunc(a.entries, func(x, y accountEntry) int { return cmp.Compare(y.Age, x.Age) })
	// These count from the first loss of the latest run. Growth includes the failovers, so only the larger one is credited.
	var resumedCount, gainedCount, foundCount int
	for index := range a.entries {
		entry := &a.entries[index]
		if entry.LostCount > 0 && entry.Age <= a.logDuration {
			if len(losses) == 0 || !isSameRun(losses[len(losses)-1].Age, entry.Age) {
				resumedCount, gainedCount, foundCount = 0, 0, 0
			}
			count := entry.LostCount - takeEarlyArrivals(a.entries[:index], entry)
			losses = append(losses, audienceLoss{*entry, count, count})
		}
		resumedCount, gainedCount = resumedCount+entry.ResumedCount, gainedCount+entry.GainedCount
		newCount := max(resumedCount-foundCount, gainedCount-foundCount, 0)
		foundCount += newCount
		creditArrivals(losses, entry.Age, newCount, func(loss *audienceLoss) *int { return &loss.minCount })
		entry.ResumedCount = creditArrivals(losses, entry.Age, entry.ResumedCount, func(loss *audienceLoss) *int { return &loss.maxCount })
	}
	for start, end := 0, 1; start < len(losses); end++ {
		if end == len(losses) || !isSameRun(losses[end-1].Age, losses[end].Age) {
			ignoreDepartures(losses[start:end])
			start = end
		}
	}
	return slices.DeleteFunc(losses, func(loss audienceLoss) bool { return loss.maxCount == 0 || loss.Age > a.getMaxAge(&loss) })
}

// getMaxAge returns the age at which loss leaves the account.
func (a *audienceAccount) getMaxAge(loss *audienceLoss) time.Duration {
	if loss.isDown {
		return a.logDuration - logMargin
	}
	return maxRecentLossAge
}

// isSameRun reports whether the failover after a loss can still be running at a later time.
func isSameRun(lossAge, laterAge time.Duration) bool { return lossAge-laterAge <= FailoverReportDelay }

// takeEarlyArrivals removes from earlier the uncredited arrivals that the last report of loss can still have counted, and returns their number.
func takeEarlyArrivals(earlier []accountEntry, loss *accountEntry) (takenCount int) {
	for index := len(earlier) - 1; index >= 0 && earlier[index].Age-loss.Age <= doubleCountDuration; index-- {
		count := min(earlier[index].ResumedCount, loss.LostCount-takenCount)
		earlier[index].ResumedCount, takenCount = earlier[index].ResumedCount-count, takenCount+count
	}
	return takenCount
}

// creditArrivals subtracts arrivalCount from the running failovers, oldest first, and then from the other losses, newest first. It returns the rest.
func creditArrivals(losses []audienceLoss, age time.Duration, arrivalCount int, getCount func(*audienceLoss) *int) int {
	credit := func(index int) {
		count := getCount(&losses[index])
		creditedCount := min(*count, arrivalCount)
		*count, arrivalCount = *count-creditedCount, arrivalCount-creditedCount
	}
	runningIndex := len(losses)
	for runningIndex > 0 && isSameRun(losses[runningIndex-1].Age, age) {
		runningIndex--
	}
	for index := runningIndex; index < len(losses) && arrivalCount > 0; index++ {
		credit(index)
	}
	for index := runningIndex - 1; index >= 0 && arrivalCount > 0; index-- {
		credit(index)
	}
	return arrivalCount
}

// ignoreDepartures closes each bound of run that is as small as the number of viewers that leave during any failover.
func ignoreDepartures(run []audienceLoss) {
	var lostCount, minCount, maxCount int
	for index := range run {
		loss := &run[index]
		loss.minCount = min(loss.minCount, loss.maxCount)
		lostCount, minCount, maxCount = lostCount+loss.LostCount, minCount+loss.minCount, maxCount+loss.maxCount
	}
	for index := range run {
		if float64(minCount) <= frozenFractionThreshold*float64(lostCount) {
			run[index].minCount = 0
		}
		if float64(maxCount) <= frozenFractionThreshold*float64(lostCount) {
			run[index].maxCount = 0
		}
	}
}
