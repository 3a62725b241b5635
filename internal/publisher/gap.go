package publisher

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// maxGapCount bounds the gaps that replace consecutive lost records. It exceeds a replay window of 2 hours of 2-second segments.
const maxGapCount = 4096

// convertToGap removes the segments of entry.
func convertToGap(entry *upload.Entry) {
	descriptions := detachSegments(entry)
	for index := range descriptions.CountSegments() {
		markGap(descriptions.GetSegment(index))
	}
	for index := range entry.Tracks {
		entry.Tracks[index].Files, entry.Tracks[index].IsDeferred = nil, false
	}
}

// newGapRecord returns a gap with the tracks of neighbor that begins at offset from the start of neighbor.
func newGapRecord(neighbor *record, offset, duration time.Duration) *record {
	sourceTime := neighbor.SourceTime.Add(offset + duration - neighbor.Entry.Duration)
	gap := &record{
		Version: spoolVersion, Session: neighbor.Session, SessionName: neighbor.SessionName, Entry: neighbor.Entry,
		SubmitTime: sourceTime, SourceTime: sourceTime, session: neighbor.session,
	}
	entry := &gap.Entry
	convertToGap(entry)
	for descriptions, index := detachSegments(entry), 0; index < descriptions.CountSegments(); index++ {
		descriptions.GetSegment(index).FirstTimestamp, descriptions.GetSegment(index).TimeScale = 0, 0
	}
	// The lost record may have had a discontinuity.
	entry.Duration, entry.Discontinuity, entry.Tags, entry.IsEnd, entry.IsLate, entry.BeginsEncoder = duration, true, "", false, false, false
	if !entry.ProgramTime.IsZero() {
		entry.ProgramTime = entry.ProgramTime.Add(offset)
	}
	return gap
}

// listGapsBefore returns count gaps that precede next. previous is the session's intact record before them, or nil.
func listGapsBefore(previous, next *record, count uint64) (gaps []*record) {
	duration := next.Entry.TargetDuration
	if previous != nil && count > 0 {
		lostDuration := next.Entry.ProgramTime.Sub(previous.Entry.ProgramTime) - previous.Entry.Duration
		if mean := lostDuration / time.Duration(count); mean >= time.Millisecond && mean <= 2*duration {
			duration = mean
		}
	}
	for distance := min(count, maxGapCount); distance > 0; distance-- {
		gap := newGapRecord(next, -time.Duration(distance)*duration, duration)
		gap.Index, gap.Ordinal = next.PreviousIndex+1-distance, next.getPreviousOrdinal()+1-distance
		gap.PreviousIndex = gap.Index - 1
		gaps = append(gaps, gap)
	}
	return gaps
}

// countLostRecords returns the number of records that the session of next lacks before it. lastOrdinal is
// that of its last intact or removed record, or 0. fileCount counts the damaged files before next.
func countLostRecords(next *record, lastOrdinal uint64, fileCount int) uint64 {
	lostCount := next.getPreviousOrdinal() - min(max(lastOrdinal, next.RemovedOrdinal), next.getPreviousOrdinal())
	if lastOrdinal == 0 && next.Version < firstSessionVersion {
		return min(lostCount, uint64(fileCount)+next.UnspooledCount)
	}
	return lostCount
}

// fillLostRecords returns intact, which is not empty, with a gap for each lost record. The source generates a pinned one again.
// A gap takes one of damagedSerials, so that the file remains until the gap is saved. The others are returned.
func fillLostRecords(intact []*record, damagedSerials []uint64) (records []*record, unusedSerials []uint64) {
	appendGaps := func(gaps []*record, fileCount int) {
		for _, gap := range gaps[:min(len(gaps), fileCount)] {
			gap.serial, damagedSerials = damagedSerials[0], damagedSerials[1:]
		}
		records = append(records, gaps...)
	}
	predecessors, lastOrdinals := map[uint64]*record{}, map[uint64]uint64{}
	for _, next := range intact {
		if !next.IsPinned {
			fileCount, _ := slices.BinarySearch(damagedSerials, next.serial)
			lastOrdinal := max(lastOrdinals[next.Session], next.session.RemovedOrdinal)
			appendGaps(listGapsBefore(predecessors[next.Session], next, countLostRecords(next, lastOrdinal, fileCount)), fileCount)
			if lastOrdinals[next.Session] = max(lastOrdinal, next.Ordinal); predecessors[next.Session] == nil || !next.Entry.IsLate {
				predecessors[next.Session] = next
			}
		}
		records = append(records, next)
	}
	// No successor names the session of the last files, so they count towards that of the last intact record.
	if last := intact[len(intact)-1]; !last.IsPinned {
		earlierCount, _ := slices.BinarySearch(damagedSerials, last.serial)
		unusedSerials, damagedSerials = slices.Clip(damagedSerials[:earlierCount]), damagedSerials[earlierCount:]
		appendGaps(listGapsAfter(predecessors[last.Session], max(last.Index, last.PreviousIndex), lastOrdinals[last.Session], len(damagedSerials)), len(damagedSerials))
	}
	return records, append(unusedSerials, damagedSerials...)
}

// listGapsAfter returns count gaps that follow previous, in a session that has reached lastIndex and lastOrdinal.
func listGapsAfter(previous *record, lastIndex, lastOrdinal uint64, count int) (gaps []*record) {
	for offset := range uint64(min(count, maxGapCount)) {
		previous = newGapRecord(previous, previous.Entry.Duration, previous.Entry.TargetDuration)
		previous.PreviousIndex, previous.Index, previous.Ordinal = lastIndex+offset, lastIndex+offset+1, lastOrdinal+offset+1
		gaps = append(gaps, previous)
	}
	return gaps
}

// enqueueUnspooled queues a record that the spool has not taken, as a gap unless its contents are in memory. The caller holds appendMutex.
func (q *channelQueue) enqueueUnspooled(stored *record) {
	if stored.contents == nil {
		if stored.session.unspooledCount >= maxGapCount && !stored.Entry.IsEnd {
			return
		}
		convertToGap(&stored.Entry)
		q.replaceGapFile(stored)
	} else {
		q.createEmptyFile(stored)
	}
	stored.fileLength = 0
	stored.session.unspooledCount++
	q.enqueueRecord(stored)
}

// replaceGapFile writes the header of gap regardless of the spool's limit. It counts the gaps before it, so their file is removed.
func (q *channelQueue) replaceGapFile(gap *record) {
	q.describePredecessors(gap)
	parts, err := encodeFrames(gap)
	if err == nil {
		err = q.writeFile(gap, parts)
	}
	if err != nil {
		q.options.Logger.Warn("gap was not spooled", "channel", q.name, "error", err)
		q.createEmptyFile(gap)
		return
	}
	q.removeFile(gap.session.gapSerial)
	if gap.session.gapSerial = gap.serial; gap.Entry.IsEnd {
		gap.session.gapSerial = 0
	}
}

// createEmptyFile gives a record a file that needs no free block. A later process finds it damaged, and saves a gap.
func (q *channelQueue) createEmptyFile(stored *record) {
	if stored.Entry.IsEnd {
		return
	}
	path := q.spool.getRecordPath(q.name, stored.serial)
	if err := errors.Join(os.WriteFile(path, nil, disk.FileMode), disk.SyncDirectory(filepath.Dir(path))); err != nil {
		q.options.Logger.Warn("a restart would leave no gap for a segment", "channel", q.name, "error", err)
	}
}
