package qoe

import (
	"maps"
	"sync"
	"time"
)

const (
	slotDuration = 500 * time.Millisecond
	// slotCount covers Window and the slot that is being filled.
	slotCount = int64(Window/slotDuration) + 1
	// maxGroupCount bounds a Table's memory, at 2 MB, and a node's metric series.
	maxGroupCount = 256
	// idleTimeout removes a group without viewers or events. Prometheus has read its last values by then.
	idleTimeout = 5 * time.Minute
)

// Table accumulates the groups of one node. The zero value is empty, and it is safe for concurrent use.
// Times are durations on any one monotonic clock.
type Table struct {
	mutex     sync.Mutex
	series    map[Key]*series
	sweepTime time.Duration
}

// series is the history of one group.
type series struct {
	viewerCount, frozenCount int
	updateTime               time.Duration
	// slots is a ring whose newest entry has the number slotNumber. expired is the sum of all earlier slots.
	slots      [slotCount]Totals
	slotNumber int64
	expired    Totals
}

func (s *series) advanceSlots(now time.Duration) {
	number := int64(now / slotDuration)
	for next := s.slotNumber + 1; next <= min(number, s.slotNumber+slotCount); next++ {
		s.expired.Add(&s.slots[next%slotCount])
		s.slots[next%slotCount] = Totals{}
	}
	s.slotNumber = max(s.slotNumber, number)
}

// Add adds change to the group with key. If the table is full, it uses OtherChannels instead of a new
// channel. It returns the key that it used, with which the caller must later remove the viewers that it added.
func (t *Table) Add(now time.Duration, key Key, change *Summary) Key {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeIdleGroups(now)
	if t.series[key] == nil && len(t.series) >= maxGroupCount {
		key.Channel = OtherChannels
	}
	group := t.series[key]
	if group == nil {
		if t.series == nil {
			t.series = map[Key]*series{}
		}
		group = &series{slotNumber: int64(now / slotDuration)}
		t.series[key] = group
	}
	group.advanceSlots(now)
	group.viewerCount += change.ViewerCount
	group.frozenCount += change.FrozenCount
	group.updateTime = now
	group.slots[group.slotNumber%slotCount].Add(&change.Totals)
	return key
}

func (t *Table) removeIdleGroups(now time.Duration) {
	if now >= t.sweepTime {
		t.sweepTime = now + Window
		maps.DeleteFunc(t.series, func(_ Key, group *series) bool { return group.viewerCount == 0 && now-group.updateTime > idleTimeout })
	}
}

// ListRecent returns the groups that have viewers or had events, with their totals over the last complete Window.
func (t *Table) ListRecent(now time.Duration) []Group {
	var groups []Group
	t.visitGroups(now, func(group Group, history *series) {
		for index := range slotCount {
			if index != history.slotNumber%slotCount {
				group.Totals.Add(&history.slots[index])
			}
		}
		if group.Summary != (Summary{}) {
			groups = append(groups, group)
		}
	})
	return MergeGroups(groups, MaxReportedGroupCount)
}

// ListCumulative returns all groups, with their totals since they were added.
func (t *Table) ListCumulative(now time.Duration) []Group {
	var groups []Group
	t.visitGroups(now, func(group Group, history *series) {
		group.Totals = history.expired
		for index := range history.slots {
			group.Totals.Add(&history.slots[index])
		}
		groups = append(groups, group)
	})
	return groups
}

// visitGroups passes each group, without totals, and its history to visit.
func (t *Table) visitGroups(now time.Duration, visit func(Group, *series)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeIdleGroups(now)
	for key, history := range t.series {
		history.advanceSlots(now)
		visit(Group{Key: key, Summary: Summary{ViewerCount: history.viewerCount, FrozenCount: history.frozenCount}}, history)
	}
}
