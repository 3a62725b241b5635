package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
)

const (
	// FailoverReportDelay after an edge's last report, its viewers have had the promised 5 s to resume, and their new edges have reported them.
	FailoverReportDelay = 5*time.Second + 2*loadreport.Interval
	// doubleCountDuration is how long an edge still counts a stock player that has arrived at another.
	doubleCountDuration = 3 * time.Second
	// unknownPlayer labels the viewers that no node sees.
	unknownPlayer = "unknown"
)

// audienceAccount follows the viewers of failed edges through the whole deployment. No edge learns where an
// arrival comes from, so each arrival counts as one of them, and so does any growth, because an application can join again.
// The result is a lower bound. See journal/bug-viewers-of-dead-edges-are-not-counted.md.
type audienceAccount struct {
	entries []accountEntry
	hasCDN  bool
}

type accountEntry struct {
	steering.AudienceChange
	region string
}

func (a *audienceAccount) addLoss(region string, age time.Duration, viewerCount int) {
	if viewerCount > 0 && age <= steering.AudienceLogDuration-2*doubleCountDuration { // An older loss would outlast its arrivals.
		a.entries = append(a.entries, accountEntry{steering.AudienceChange{Age: age, LostCount: viewerCount}, region})
	}
}

func (a *audienceAccount) addStatus(region string, status *steering.AudienceStatus) {
	a.hasCDN = a.hasCDN || status.HasCDN
	for _, change := range status.Changes {
		a.entries = append(a.entries,
			accountEntry{AudienceChange: steering.AudienceChange{Age: change.Age, GainedCount: change.GainedCount}},
			accountEntry{AudienceChange: steering.AudienceChange{Age: change.Age - doubleCountDuration, ResumedCount: change.ResumedCount}})
		a.addLoss(region, change.Age, change.LostCount)
	}
}

// listOpenLosses returns the losses, oldest first, with the viewers that have not resumed.
func (a *audienceAccount) listOpenLosses() (losses []accountEntry) {
	slices.SortStableFunc(a.entries, func(x, y accountEntry) int { return cmp.Compare(y.Age, x.Age) })
	// These count from the first of losses.
	var lostCount, resumedCount, gainedCount, foundCount int
	for _, entry := range a.entries {
		if entry.LostCount > 0 {
			losses = append(losses, entry)
		}
		lostCount, resumedCount, gainedCount = lostCount+entry.LostCount, resumedCount+entry.ResumedCount, gainedCount+entry.GainedCount
		foundCount = max(foundCount, resumedCount, gainedCount)
		// A few viewers leave during any failover.
		if float64(lostCount-foundCount) <= frozenFractionThreshold*float64(lostCount) {
			losses, lostCount, resumedCount, gainedCount, foundCount = nil, 0, 0, 0, 0
		}
	}
	for index := range losses {
		count := min(foundCount, losses[index].LostCount)
		losses[index].LostCount, foundCount = losses[index].LostCount-count, foundCount-count
	}
	return slices.DeleteFunc(losses, func(loss accountEntry) bool { return loss.LostCount == 0 })
}

// applyAccount counts the viewers of failed edges as missing until they resume, and as frozen once that is overdue.
func (o *Overview) applyAccount(account *audienceAccount) {
	overdueCounts, overdueCount, lostCount := map[string]int{}, 0, 0
	for _, loss := range account.listOpenLosses() {
		lostCount, o.oldestLossAge = lostCount+loss.LostCount, max(o.oldestLossAge, loss.Age)
		if loss.Age > FailoverReportDelay && !account.hasCDN {
			overdueCounts[loss.region] += loss.LostCount
			overdueCount += loss.LostCount
		}
	}
	o.hadDetachedViewers = o.hasDetachedViewers()
	o.correctDetachedCount(overdueCount)
	o.MissingViewerCount, o.movingCount = o.MissingViewerCount+lostCount, max(lostCount-o.EstimateDetachedCount(), 0)
	for index := range o.Regions {
		o.Regions[index].correctDetachedCount(overdueCounts[o.Regions[index].Name])
	}
}

// HasExpiringLoss reports whether viewers that have not resumed are about to count as having left.
func (o *Overview) HasExpiringLoss() bool {
	return o.oldestLossAge > steering.AudienceLogDuration-4*doubleCountDuration
}

// correctDetachedCount removes the viewers that have resumed from the mean over qoe.Window, and raises that to overdueCount.
func (a *Audience) correctDetachedCount(overdueCount int) {
	for index := range a.Groups {
		group := &a.Groups[index]
		resumedMilliseconds := min(group.DetachedMilliseconds, group.FailoverCount*qoe.Window.Milliseconds())
		group.DetachedMilliseconds -= resumedMilliseconds
		a.DetachedMilliseconds -= resumedMilliseconds
	}
	if overdueCount >= minFrozenCount && overdueCount > a.EstimateDetachedCount() {
		a.unseenCount = overdueCount - a.EstimateDetachedCount()
		unseen := qoe.Group{Key: qoe.Key{Channel: qoe.OtherChannels, Player: unknownPlayer}}
		unseen.DetachedMilliseconds = int64(a.unseenCount) * qoe.Window.Milliseconds()
		a.Add(&unseen.Summary)
		a.Groups = append(a.Groups, unseen)
	}
}
