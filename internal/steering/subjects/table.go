// Package subjects is a steering node's part in counting each subject's sessions. It forwards the records of package
// sessioncount, counts those of its share of the subjects, and holds verdicts for its share of the edges.
package subjects

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
)

const (
	// maxEntryCount is eight times a node's share of 6.5 million sessions among 120 nodes. Further records are not counted.
	maxEntryCount = 1 << 19
	// TopCount bounds the subjects in a list of those with the most sessions.
	TopCount = 10
)

// Count is the concurrent sessions of one subject in the whole fleet.
type Count struct {
	Subject      string `json:"subject"`
	SessionCount int    `json:"session_count"`
	// Limit is the highest "max_sessions" among them, or 0.
	Limit int `json:"limit,omitempty"`
}

// SelectTop returns the highest count of each of the TopCount subjects with the most sessions, in descending order. It reorders counts.
func SelectTop(counts []Count) (top []Count) {
	slices.SortFunc(counts, func(a, b Count) int {
		return cmp.Or(cmp.Compare(b.SessionCount, a.SessionCount), strings.Compare(a.Subject, b.Subject))
	})
	for _, count := range counts {
		if len(top) < TopCount && !slices.ContainsFunc(top, func(listed Count) bool { return listed.Subject == count.Subject }) {
			top = append(top, count)
		}
	}
	return top
}

// table holds the records of a node's share of the subjects. It has no I/O, clock or lock.
type table struct {
	subjects map[string]*subject
	// changed holds the subjects with isChanged.
	changed    []*subject
	entryCount int
	scratch    []sessioncount.Record
}

type subject struct {
	// entries is never empty. While isChanged is set, it can have several entries for one session and edge.
	entries   []entry
	isChanged bool
}

type entry struct {
	sessioncount.Record
	expiryTime time.Duration
}

// mergeEntry applies another report of the same session and edge. Reports can arrive out of order, and each shortens the true interval.
func (e *entry) mergeEntry(other entry) {
	if other.ActivityTime < e.ActivityTime {
		*e, other = other, *e
	}
	if other.StartTime <= e.ActivityTime {
		other.StartTime = min(other.StartTime, e.StartTime)
	}
	other.expiryTime = max(other.expiryTime, e.expiryTime)
	*e = other
}

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Edge, b.Edge))
}

func (t *table) addRecord(now time.Duration, record *sessioncount.Record) {
	s, added := t.subjects[record.Subject], entry{*record, now + sessioncount.RecordLifetime}
	if s != nil {
		added.Subject = s.entries[0].Subject // The record's own keeps its whole message in memory.
	}
	switch {
	case s != nil && len(s.entries) == 1 && compareEntries(s.entries[0], added) == 0:
		s.entries[0].mergeEntry(added)
	case t.entryCount >= maxEntryCount:
	case s == nil:
		added.Subject = strings.Clone(added.Subject)
		t.subjects[added.Subject] = &subject{entries: []entry{added}}
		t.entryCount++
	default:
		if !s.isChanged {
			t.changed = append(t.changed, s)
		}
		s.entries, s.isChanged = append(s.entries, added), true
		t.entryCount++
	}
}

// findExcess returns the verdicts for the subjects that have had a record since the last call.
func (t *table) findExcess() (verdicts []sessioncount.Record) {
	for _, s := range t.changed {
		slices.SortFunc(s.entries, compareEntries)
		distinct := s.entries[:1]
		for _, next := range s.entries[1:] {
			if last := &distinct[len(distinct)-1]; compareEntries(*last, next) == 0 {
				last.mergeEntry(next)
				t.entryCount--
			} else {
				distinct = append(distinct, next)
			}
		}
		s.entries, s.isChanged = distinct, false
		verdicts = append(verdicts, sessioncount.FindExcess(t.copyRecords(s))...)
	}
	t.changed = nil
	return verdicts
}

// copyRecords returns a slice that is valid until the next call.
func (t *table) copyRecords(s *subject) []sessioncount.Record {
	t.scratch = t.scratch[:0]
	for index := range s.entries {
		t.scratch = append(t.scratch, s.entries[index].Record)
	}
	return t.scratch
}

// removeExpired must directly follow findExcess. It returns the subjects with the most sessions, of those that have several.
func (t *table) removeExpired(now time.Duration) (top []Count) {
	minCount := 2
	for name, s := range t.subjects {
		t.entryCount -= len(s.entries)
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return e.expiryTime <= now })
		t.entryCount += len(s.entries)
		count := Count{Subject: name}
		for index := range s.entries {
			count.SessionCount, count.Limit = count.SessionCount+int(s.entries[index].Count), max(count.Limit, int(s.entries[index].Limit))
		}
		if count.SessionCount == 0 {
			delete(t.subjects, name)
		} else if count.SessionCount >= minCount {
			count.SessionCount = sessioncount.CountConcurrent(t.copyRecords(s))
		}
		if count.SessionCount >= minCount {
			if top = SelectTop(append(top, count)); len(top) == TopCount {
				minCount = top[TopCount-1].SessionCount + 1
			}
		}
	}
	return top
}
