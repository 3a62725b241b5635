package overview

import (
	"cmp"
	"fmt"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// unknownPlayer labels the viewers that no node sees.
const unknownPlayer = "unknown"

// applyAccount counts the viewers of failed edges as missing until they resume, and as frozen once that is overdue.
func (o *Overview) applyAccount(account *audienceAccount) {
	overdueCounts, overdueCount, lostCount := map[string]int{}, 0, 0
	o.freeSlotCount = o.countFreeSlots()
	unusedSlotCount := o.freeSlotCount
	for _, loss := range account.listOpenLosses() {
		if loss.hasTimedOut() { // Those that have not taken a free slot have left, or stopped for good.
			leftCount := min(loss.minCount, unusedSlotCount)
			if loss.Age > maxRecentLossAge {
				loss.maxCount = max(loss.maxCount-unusedSlotCount, 0)
			}
			loss.minCount, unusedSlotCount = loss.minCount-leftCount, unusedSlotCount-leftCount
		}
		o.unresumedCount, lostCount = o.unresumedCount+loss.maxCount, lostCount+loss.minCount
		o.hasExpiringLoss = o.hasExpiringLoss || loss.minCount > 0 && loss.Age > maxRecentLossAge-logMargin
		if loss.Age > FailoverReportDelay && !account.hasCDN {
			overdueCounts[loss.region] += loss.minCount
			overdueCount += loss.minCount
		}
	}
	o.hadDetachedViewers = o.hasDetachedViewers()
	o.correctDetachedCount(overdueCount)
	o.MissingViewerCount, o.movingCount = o.MissingViewerCount+lostCount, max(lostCount-o.EstimateDetachedCount(), 0)
	for index := range o.Regions {
		o.Regions[index].correctDetachedCount(overdueCounts[o.Regions[index].Name])
	}
}

// countFreeSlots returns the number of further viewers, each like the present ones, that the edges in service can admit.
func (o *Overview) countFreeSlots() (count int) {
	for _, node := range o.ListNodeStates() {
		if node.Edge == nil || node.Edge.GetState() != placement.EdgeActive {
			continue
		}
		status := &node.Edge.Status
		slotCount := status.MaxViewers
		if status.FloorLoad > 0 {
			slotCount = min(slotCount, int(cmp.Or(status.FloorCapacity, status.Capacity)*int64(status.ViewerCount)/status.FloorLoad))
		}
		count += max(slotCount-status.ViewerCount, 0)
	}
	return count
}

// HasUnresumedViewers reports whether viewers of a failed edge may still be stopped.
func (o *Overview) HasUnresumedViewers() bool {
	return o.unresumedCount >= minFrozenCount || o.MissingViewerCount > 0
}

// HasExpiringLoss reports whether viewers that have not resumed can leave the account at any time.
func (o *Overview) HasExpiringLoss() bool { return o.hasExpiringLoss }

// describeUnresumedViewers returns a sentence with a leading space, or "" if statedCount covers the viewers that may not have resumed.
func (o *Overview) describeUnresumedViewers(statedCount int) string {
	if o.unresumedCount < statedCount+minFrozenCount {
		return ""
	}
	return fmt.Sprintf(" Up to %s of failed edges may not have resumed.", FormatViewers(o.unresumedCount))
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
