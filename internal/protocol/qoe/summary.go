// Package qoe holds the quality of experience of groups of viewers, in a form that adds up
// across channels, edges and regions. Its size does not depend on the number of viewers.
package qoe

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Window is the period that the Totals of a Summary cover.
	Window = 6 * time.Second
	// OtherChannels is the channel of a group that merges several. It is not a valid channel name.
	OtherChannels = "*"
	// MaxReportedGroupCount bounds the groups with a channel of their own in a load report.
	MaxReportedGroupCount = 16
)

// Totals are sums over the viewers of a group and over a period.
type Totals struct {
	// StartTimes has one observation per start of playback, and StartMilliseconds is their sum.
	StartTimes        Histogram `json:"start_histogram,omitzero"`
	StartMilliseconds int64     `json:"start_ms,omitempty"`
	// RefusedStartCount is the number of those starts that followed a refusal.
	RefusedStartCount int64 `json:"refused_starts,omitempty"`
	// These are the starts, the watch time and the stalled time that servers inferred
	// for stock players. A server misses some delays, and can only estimate stalls.
	ModelledStartCount        int64 `json:"modelled_starts,omitempty"`
	ModelledMilliseconds      int64 `json:"modelled_ms,omitempty"`
	ModelledStallMilliseconds int64 `json:"modelled_stall_ms,omitempty"`

	// WatchMilliseconds includes StallMilliseconds. PlayedKilobits is the bitrate times the rest of it.
	WatchMilliseconds   int64 `json:"watch_ms,omitempty"`
	StallMilliseconds   int64 `json:"stall_ms,omitempty"`
	PlayedKilobits      int64 `json:"played_kilobits,omitempty"`
	StallCount          int64 `json:"stalls,omitempty"`
	SkippedSegmentCount int64 `json:"skipped_segments,omitempty"`
	JumpCount           int64 `json:"jumps,omitempty"`
	// LiveMilliseconds is the watch time with a known lag, and LagIntegral the lag in milliseconds times that.
	LiveMilliseconds int64 `json:"live_ms,omitempty"`
	LagIntegral      int64 `json:"lag_integral,omitempty"`

	// These count the viewers that arrived from a failed edge, from an edge that asked them to leave, and for their own gain.
	FailoverCount  int64 `json:"failovers,omitempty"`
	LeaveCount     int64 `json:"leaves,omitempty"`
	RebalanceCount int64 `json:"rebalances,omitempty"`

	// RefusalCount is the number of retry-after replies, and RetryMilliseconds the sum of the delays in steering's.
	RefusalCount      int64 `json:"refusals,omitempty"`
	RetryMilliseconds int64 `json:"retry_ms,omitempty"`
	// DetachedMilliseconds is the sum of the delays for viewers that were playing, have lost their edge and find no room.
	DetachedMilliseconds int64 `json:"detached_ms,omitempty"`
	// DepartedMilliseconds is the expected time for which stock players still counted as viewers after they had left.
	DepartedMilliseconds int64 `json:"departed_ms,omitempty"`
	// WaitTimes holds how long each viewer that steering refused had already been waiting.
	WaitTimes Histogram `json:"wait_histogram,omitzero"`
}

func (t *Totals) listSums() [20]*int64 {
	return [...]*int64{
		&t.StartMilliseconds, &t.RefusedStartCount, &t.WatchMilliseconds, &t.StallMilliseconds, &t.PlayedKilobits,
		&t.StallCount, &t.SkippedSegmentCount, &t.JumpCount, &t.LiveMilliseconds, &t.LagIntegral,
		&t.FailoverCount, &t.LeaveCount, &t.RebalanceCount, &t.RefusalCount, &t.RetryMilliseconds,
		&t.ModelledStartCount, &t.ModelledMilliseconds, &t.ModelledStallMilliseconds, &t.DetachedMilliseconds, &t.DepartedMilliseconds,
	}
}

// ObserveStart counts one start of playback.
func (t *Totals) ObserveStart(startTime time.Duration) {
	t.StartTimes.Observe(startTime)
	t.StartMilliseconds += startTime.Milliseconds()
}

// Add adds other to t.
func (t *Totals) Add(other *Totals) {
	t.StartTimes.Add(&other.StartTimes)
	t.WaitTimes.Add(&other.WaitTimes)
	addends := other.listSums()
	for index, sum := range t.listSums() {
		*sum += *addends[index]
	}
}

// Summary is the current state of some viewers, and their totals over the last Window.
type Summary struct {
	ViewerCount int `json:"viewers,omitempty"`
	FrozenCount int `json:"frozen,omitempty"`
	Totals
}

// Add adds other to s.
func (s *Summary) Add(other *Summary) {
	s.ViewerCount += other.ViewerCount
	s.FrozenCount += other.FrozenCount
	s.Totals.Add(&other.Totals)
}

// EstimateWaitingCount returns the mean number of viewers that were waiting out a refusal, by Little's law.
func (s *Summary) EstimateWaitingCount() float64 {
	return float64(s.RetryMilliseconds) / float64(Window.Milliseconds())
}

// EstimateDetachedCount returns the mean number of waiting viewers that have lost their edge.
func (s *Summary) EstimateDetachedCount() int { return computeMeanCount(s.DetachedMilliseconds) }

// EstimateAudience corrects ViewerCount for the departures that no edge has noticed yet, at their recent
// rate if joins sustain it. It counts the viewers without an edge as frozen.
func (s *Summary) EstimateAudience() (viewerCount, frozenCount int) {
	detachedCount := s.EstimateDetachedCount()
	return max(s.ViewerCount-min(computeMeanCount(s.DepartedMilliseconds), int(s.StartTimes.GetCount())), s.FrozenCount) + detachedCount, s.FrozenCount + detachedCount
}

func computeMeanCount(viewerMilliseconds int64) int {
	return int(math.Round(float64(viewerMilliseconds) / float64(Window.Milliseconds())))
}

// Key names a group. Player is the label of a wire.PlayerKind.
type Key struct {
	Channel string `json:"channel"`
	Player  string `json:"player"`
}

// Group is the Summary of the viewers with one Key.
type Group struct {
	Key
	Summary
}

// MergeGroups adds up the groups with equal keys, and returns the largest first. Those after
// the first maxCount are merged into one group of OtherChannels per kind of player.
func MergeGroups(groups []Group, maxCount int) []Group {
	merged := mergeEqualKeys(groups)
	if len(merged) <= maxCount {
		return merged
	}
	for index := maxCount; index < len(merged); index++ {
		merged[index].Channel = OtherChannels
	}
	return mergeEqualKeys(merged)
}

func mergeEqualKeys(groups []Group) []Group {
	var merged []Group
	indexes := map[Key]int{}
	for index := range groups {
		group := &groups[index]
		if existing, isKnown := indexes[group.Key]; isKnown {
			merged[existing].Add(&group.Summary)
		} else {
			indexes[group.Key], merged = len(merged), append(merged, *group)
		}
	}
	slices.SortFunc(merged, func(a, b Group) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(b.RefusalCount, a.RefusalCount),
			cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Player, b.Player))
	})
	return merged
}

// SumGroups returns the Summary of all viewers in groups.
func SumGroups(groups []Group) Summary {
	var sum Summary
	for index := range groups {
		sum.Add(&groups[index].Summary)
	}
	return sum
}
