package subjects

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// maxEntryCount is eight times a node's share of 6.5 million sessions among 120 nodes. Further records are not counted.
	maxEntryCount = 1 << 19
	// TopCount bounds the subjects in a list of those with the most sessions.
	TopCount = 10
	// maxBatchLength bounds the records of one call of addRecords.
	maxBatchLength = 32
)

var hashSeed = maphash.MakeSeed()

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
	// singles holds the subjects with one session, without pointers or names, and subjects the others.
	// A key is a hash with a secret seed. Two of maxEntryCount collide with a probability under 10^-7.
	singles  singleTable
	subjects map[uint64]*subject
	// changed holds the subjects with isChanged.
	changed []*subject
	// entryCount counts the entries in subjects.
	entryCount int
	scratch    []sessioncount.Record
}

type subject struct {
	name string
	// entries is never empty. While isChanged is set, it can have several entries for one session and edge.
	entries   []entry
	isChanged bool
}

// entry is a sessioncount.Record without its subject.
type entry struct {
	session                             wire.SessionID
	edge                                wire.EdgeID
	limit, count                        int32
	startTime, activityTime, expiryTime time.Duration
	seniority                           time.Duration
}

// mergeEntry applies another report of the same session and edge. Reports can arrive out of order, and each shortens the true interval.
func (e *entry) mergeEntry(other entry) {
	if other.activityTime < e.activityTime {
		*e, other = other, *e
	}
	if other.startTime <= e.activityTime && e.startTime < other.startTime {
		other.startTime, other.seniority = e.startTime, e.seniority
	}
	other.expiryTime = max(other.expiryTime, e.expiryTime)
	*e = other
}

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.edge, b.edge))
}

// addRecords loads the slots of all records first, so that their cache misses overlap.
func (t *table) addRecords(now time.Duration, records []*sessioncount.Record) {
	var keys [maxBatchLength]uint64
	for index, record := range records {
		keys[index] = maphash.String(hashSeed, record.Subject) | 1
	}
	t.singles.prefetchSlots(keys[:len(records)])
	for index, record := range records {
		t.addRecord(now, keys[index], record)
	}
}

func (t *table) addRecord(now time.Duration, key uint64, record *sessioncount.Record) {
	added := entry{record.Session, record.Edge, record.Limit, record.Count, record.StartTime, record.ActivityTime, now + sessioncount.RecordLifetime, record.Seniority}
	single := t.singles.findEntry(key)
	if single != nil && compareEntries(*single, added) == 0 {
		single.mergeEntry(added)
		return
	}
	if t.singles.count+t.entryCount >= maxEntryCount {
		return
	}
	s := t.subjects[key]
	if s == nil && single == nil && added.count == 1 {
		t.singles.insertEntry(key, added)
		return
	}
	if s == nil {
		s = &subject{name: strings.Clone(record.Subject)} // The record's own keeps its whole message in memory.
		t.subjects[key] = s
	}
	if single != nil {
		s.entries, t.entryCount = append(s.entries, *single), t.entryCount+1
		t.singles.removeSlot(t.singles.findSlot(key))
	}
	if !s.isChanged {
		t.changed = append(t.changed, s)
	}
	s.entries, s.isChanged, t.entryCount = append(s.entries, added), true, t.entryCount+1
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
	for _, e := range s.entries {
		t.scratch = append(t.scratch, sessioncount.Record{
			Subject: s.name, Session: e.session, Edge: e.edge, Limit: e.limit, Count: e.count, StartTime: e.startTime, ActivityTime: e.activityTime, Seniority: e.seniority,
		})
	}
	return t.scratch
}

// removeExpired must directly follow findExcess. It returns the subjects with the most sessions, of those that have several.
func (t *table) removeExpired(now time.Duration) (top []Count) {
	minCount := 2
	t.singles.removeExpired(now)
	for key, s := range t.subjects {
		t.entryCount -= len(s.entries)
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return e.expiryTime <= now })
		t.entryCount += len(s.entries)
		count := Count{Subject: s.name}
		for index := range s.entries {
			count.SessionCount, count.Limit = count.SessionCount+int(s.entries[index].count), max(count.Limit, int(s.entries[index].limit))
		}
		if count.SessionCount == 0 {
			delete(t.subjects, key)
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
