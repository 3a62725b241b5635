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
	gap := &record{Version: spoolVersion, Entry: neighbor.Entry, SubmitTime: sourceTime, SourceTime: sourceTime}
	entry := &gap.Entry
	convertToGap(entry)
	// The lost record may have had a discontinuity.
	entry.Duration, entry.Discontinuity, entry.Tags, entry.IsEnd, entry.IsLate, entry.BeginsEncoder = duration, true, "", false, false, false
	if !entry.ProgramTime.IsZero() {
		entry.ProgramTime = entry.ProgramTime.Add(offset)
	}
	return gap
}

// listGapsBefore returns count gaps that precede next. previous is the intact record before them, or nil.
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
		gap.Index = next.getPreviousIndex() + 1 - distance
		gaps = append(gaps, gap)
	}
	return gaps
}

// fillLostRecords returns intact, which is not empty, with a gap for each lost record that has an index above savedIndex.
// A gap takes one of damagedSerials, so that the file remains until the gap is saved. The others are returned.
func fillLostRecords(intact []*record, damagedSerials []uint64, savedIndex uint64) (records []*record, unusedSerials []uint64) {
	appendGaps := func(gaps []*record, fileCount int) {
		for index, serial := range damagedSerials[:fileCount] {
			if index < len(gaps) {
				gaps[index].serial = serial
			} else {
				unusedSerials = append(unusedSerials, serial)
			}
		}
		records, damagedSerials = append(records, gaps...), damagedSerials[fileCount:]
	}
	var previous *record
	lastIndex := savedIndex
	for _, next := range intact {
		fileCount, _ := slices.BinarySearch(damagedSerials, next.serial)
		lostCount := next.getPreviousIndex() - min(max(lastIndex, next.RemovedIndex), next.getPreviousIndex())
		if next.IsPinned {
			// The source generates a pinned record again.
			lostCount = 0
		} else if previous == nil && savedIndex == 0 {
			lostCount = min(lostCount, uint64(fileCount)+next.UnspooledCount)
		}
		appendGaps(listGapsBefore(previous, next, lostCount), fileCount)
		records, lastIndex = append(records, next), max(lastIndex, next.Index, next.LastIndex)
		if previous == nil || !next.Entry.IsLate {
			previous = next
		}
	}
	var gaps []*record
	for len(gaps) < min(len(damagedSerials), maxGapCount) && !previous.IsPinned {
		previous = newGapRecord(previous, previous.Entry.Duration, previous.Entry.TargetDuration)
		gaps = append(gaps, previous)
		previous.Index = lastIndex + uint64(len(gaps))
	}
	appendGaps(gaps, len(damagedSerials))
	return records, unusedSerials
}

// enqueueUnspooled queues a record that the spool has not taken, as a gap unless its contents are in memory. The caller holds appendMutex.
func (q *channelQueue) enqueueUnspooled(stored *record) {
	if stored.contents == nil {
		if q.unspooledCount >= maxGapCount && !stored.Entry.IsEnd {
			return
		}
		convertToGap(&stored.Entry)
		q.replaceGapFile(stored)
	} else {
		q.createEmptyFile(stored)
	}
	stored.fileLength = 0
	q.unspooledCount++
	q.enqueueRecord(stored)
}

// replaceGapFile writes the header of gap regardless of the spool's limit. It counts the gaps before it, so their file is removed.
func (q *channelQueue) replaceGapFile(gap *record) {
	gap.UnspooledCount, gap.RemovedIndex = q.unspooledCount, q.removedIndex.Load()
	parts, err := encodeFrames(gap)
	if err == nil {
		err = q.writeFile(gap, parts)
	}
	if err != nil {
		q.options.Logger.Warn("gap was not spooled", "channel", q.name, "error", err)
		q.createEmptyFile(gap)
		return
	}
	q.removeFile(q.gapSerial)
	if q.gapSerial = gap.serial; gap.Entry.IsEnd {
		q.gapSerial = 0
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
