package publisher

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// standbyInterval is the period at which a publisher polls a channel that another one is extending.
	// It shrinks to minStandbyInterval as the other's lease ends.
	standbyInterval    = 500 * time.Millisecond
	minStandbyInterval = 50 * time.Millisecond

	// minYieldInterval bounds the share of time that a publisher without a standby loses in yieldLease.
	minYieldInterval = time.Minute

	reasonCovered     = "another publisher has saved that time of the channel"
	reasonNumberTaken = "the sequence number holds other segments, or has expired"
)

// channelProgress bounds the time at which a channel's newest entry was committed.
type channelProgress struct {
	lastSequence uint64
	pollTime     time.Time
	// minCommitTime is the start of the last poll that did not show lastSequence, or zero.
	minCommitTime time.Time
	// maxSourceTime is the earliest upper bound of that entry's source time that a poll has given, or zero.
	maxSourceTime time.Time
}

// limitSourceTime returns the source time of the newest entry. A replica that has restarted may understate its age.
func (p *channelProgress) limitSourceTime(requestTime time.Time, age time.Duration) time.Time {
	if bound := time.Now().Add(-age); p.maxSourceTime.IsZero() || bound.Before(p.maxSourceTime) {
		p.maxSourceTime = bound
	}
	return selectEarliest(requestTime.Add(-age), p.maxSourceTime)
}

func (p *channelProgress) recordPoll(startTime time.Time, lastSequence uint64) {
	if lastSequence > p.lastSequence {
		p.minCommitTime = p.pollTime
	} else if lastSequence < p.lastSequence {
		p.minCommitTime = time.Time{}
	}
	if lastSequence != p.lastSequence {
		p.maxSourceTime = time.Time{}
	}
	p.lastSequence, p.pollTime = lastSequence, startTime
}

// lagComparison finds the lag that an encoder has gained while the channel kept its cadence. The rest may
// be short pauses of the source, which the other publisher does not count if it has started after them.
type lagComparison struct {
	// StartTime is the source time of the channel's end minus its media time, or zero.
	StartTime     time.Time     `json:"start_time,omitzero"`
	UnverifiedLag time.Duration `json:"unverified_lag,omitempty"`
}

// compareLag takes the source time and the media time of the channel's end, and returns the new UnverifiedLag.
func (q *channelQueue) compareLag(sourceTime time.Time, end, targetDuration time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c, startTime := &q.known.lagComparison, sourceTime.Add(-end)
	if startTime.Sub(c.StartTime) > targetDuration/4 || q.known.Lag < c.UnverifiedLag {
		c.UnverifiedLag = q.known.Lag
	}
	c.StartTime = startTime
	return c.UnverifiedLag
}

// pollChannel reads the channel's end once, and discards the records that it covers.
// If the others can follow it now, it numbers them and clears q.refusal.
func (q *channelQueue) pollChannel(ctx context.Context) error {
	reply, err := q.origin.getChannelReply(ctx, q.name, q.newOffer)
	if err != nil {
		return err
	}
	q.progress.recordPoll(reply.requestTime, reply.LastSequence)
	records := q.listRecords()
	oldest, lease := records[0], reply.Lease
	isLeaseOwned := lease != nil && lease.PublisherID == oldest.Entry.PublisherID
	if oldest.IsPinned && oldest.Index <= reply.LastSequence || isLeaseOwned && q.hasExpired(oldest, reply) {
		q.recordKnownStatus(reply.SelectLater(q.getKnownStatus()))
		q.pinnedProgress.Store(new(q.progress))
		q.discardRecord(oldest, reasonNumberTaken)
		if isLeaseOwned {
			q.refusal = ""
		}
		return nil
	}
	q.clearNumbering()
	if isLeaseOwned && q.isSavedSinceCopy(oldest, lease) {
		q.discardRecord(oldest, "this publisher has saved the segment since this copy of its spool was made")
		return nil
	}
	if isLeaseOwned && isGapForSavedTime(oldest, lease) {
		q.discardRecord(oldest, "this publisher has saved the time of the gap")
		return nil
	}
	if isLeaseOwned && lease.HasEnded && oldest.Entry.IsEnd && oldest.SourceTime.UnixNano() > lease.SourceUnixNanos {
		q.discardRecord(oldest, "the stream has already ended")
		return nil
	}
	if !isLeaseOwned {
		if canUpload, err := q.waitAsStandby(ctx, records, reply); !canUpload || err != nil {
			return err
		}
		if q.isEndSuperseded(records, reply) {
			q.discardRecord(oldest, "another publisher has continued the stream, and the encoder has started again")
			return nil
		}
	}
	if !isLeaseOwned && q.mustDeferEnd(records, reply) || q.mustDeferSkip(records, reply) {
		return wait.Sleep(ctx, standbyInterval/2)
	}
	if !oldest.IsPinned {
		q.storeNumbering(q.selectNumbering(records, reply))
	}
	q.refusal = ""
	return nil
}

func hasSegments(entry *upload.Entry) bool {
	return len(upload.AppendSegments(nil, entry.Renditions, entry.Tracks...)) > 0
}

// yieldLease waits until this publisher's lease has ended, and a standby has had time to take over.
func (q *channelQueue) yieldLease(ctx context.Context) error {
	for takeoverDelay := time.Duration(0); ; takeoverDelay = maxTakeoverDelay {
		reply, err := q.origin.getChannelReply(ctx, q.name, nil)
		if err != nil || reply.Lease == nil || reply.Lease.PublisherID != q.publisherID {
			return err
		}
		if reply.Lease.Remaining == 0 {
			return wait.Sleep(ctx, takeoverDelay)
		}
		q.yieldTime = time.Now()
		if err := wait.Sleep(ctx, reply.Lease.Remaining); err != nil {
			return err
		}
	}
}

// isGapForSavedTime reports whether stored is a backdated gap before the channel's end, as from a source with an older copy of its state.
func isGapForSavedTime(stored *record, lease *upload.Lease) bool {
	entry := &stored.Entry
	return entry.HoldDuration > 0 && !entry.IsEnd && !entry.IsLate && !hasSegments(entry) &&
		stored.SubmitTime.Add(-entry.Duration/2).UnixNano() <= lease.SourceUnixNanos
}

// isSavedSinceCopy reports whether the spool is an older copy, and stored is a segment that was waiting in it, from before the channel's end.
func (q *channelQueue) isSavedSinceCopy(stored *record, lease *upload.Lease) bool {
	isOlderCopy := !q.loadedSourceTime.IsZero() && q.loadedSourceTime.UnixNano() < lease.SourceUnixNanos
	return isOlderCopy && stored.isRestored && stored.SubmitTime.Add(-stored.Entry.Duration/2).UnixNano() <= lease.SourceUnixNanos
}

// hasExpired reports whether the origin has refused oldest although its publisher, which owns reply.Lease, had saved it.
func (q *channelQueue) hasExpired(oldest *record, reply channelReply) bool {
	return q.refusal == upload.Conflict && oldest.Entry.Sequence <= reply.LastSequence && oldest.SourceTime.UnixNano() <= reply.Lease.SourceUnixNanos
}

// selectNumbering makes records[0] the successor of the channel's end. If that end is
// one of records, its numbering was lost in a restart, and the records get the same numbers again.
func (q *channelQueue) selectNumbering(records []*record, reply channelReply) numbering {
	firstIndex := records[0].Index
	for _, stored := range records {
		isNewestEntry := reply.Lease != nil && reply.Lease.PublisherID == stored.Entry.PublisherID && reply.Lease.SourceUnixNanos == stored.SourceTime.UnixNano()
		if isNewestEntry && !stored.Entry.IsLate && q.refusal != upload.Conflict && stored.Index-firstIndex < reply.LastSequence {
			return numbering{FirstIndex: firstIndex, FirstSequence: reply.LastSequence - (stored.Index - firstIndex)}
		}
	}
	reservation := q.newReservation(records[0], reply)
	return numbering{firstIndex, reply.SelectLater(q.getKnownStatus()).LastSequence + 1 + reservation.Count, reservation}
}

// waitAsStandby discards the records that another publisher has covered, or waits for the time of the next poll.
// It reports whether records are to be uploaded.
func (q *channelQueue) waitAsStandby(ctx context.Context, records []*record, reply channelReply) (canUpload bool, err error) {
	var coveredTime time.Time
	var unverifiedLag time.Duration
	lease := reply.Lease
	// Only an upload tells the origin that it has lost entries, or shows the end of a lease that a replica does not report.
	canUpload = lease == nil || q.getKnownStatus().LastSequence > reply.LastSequence
	switch {
	case lease != nil:
		coveredTime = q.progress.limitSourceTime(reply.requestTime, lease.SourceAge)
		unverifiedLag = q.compareLag(coveredTime, reply.End, records[0].Entry.TargetDuration)
	case q.refusal == upload.ChannelBusy:
		coveredTime, lease = q.progress.minCommitTime, &upload.Lease{Remaining: upload.MaxDuration}
	default:
		return true, nil
	}
	if coveredCount := countCoveredRecords(records, coveredTime, unverifiedLag, lease); coveredCount > 0 {
		for _, covered := range records[:coveredCount] {
			if q.followsTakeover(covered) {
				break
			}
			q.discardRecord(covered, reasonCovered)
		}
		q.syncKnownState() // No spooled record may be left that has the encoder's lag.
		return false, nil
	}
	if lease.Remaining > 0 {
		q.recordKnownStatus(reply.SelectLater(q.getKnownStatus()))
		return canUpload, wait.Sleep(ctx, min(max(lease.Remaining/4, minStandbyInterval), standbyInterval))
	}
	// The next record of a burst may show that the oldest one is covered.
	if oldest := records[0]; !oldest.IsPinned && !oldest.SourceTime.After(coveredTime) &&
		time.Since(oldest.SubmitTime).Seconds() < maxBurstInterval*oldest.Entry.Duration.Seconds() {
		return false, wait.Sleep(ctx, standbyInterval/2)
	}
	// Viewers are waiting, and a batch is saved only as a whole.
	q.batchCountLimit = 1
	return true, nil
}

// countCoveredRecords returns the length of the prefix of records whose content another publisher has saved.
func countCoveredRecords(records []*record, coveredTime time.Time, unverifiedLag time.Duration, lease *upload.Lease) (count int) {
	for index, stored := range records {
		next := findFirstTimely(records[index+1:])
		excess, target := getLatestSourceTime(stored, next, unverifiedLag).Sub(coveredTime), stored.Entry.TargetDuration
		// The other encoder may be up to a whole segment late.
		if !stored.Entry.IsEnd && !lease.HasEnded && lease.Duration > stored.Entry.Duration+durationTolerance {
			excess += stored.Shortfall
		}
		isLastSegment := !stored.Entry.IsLate && !stored.Entry.IsEnd && (next == nil || next.Entry.IsEnd)
		// A takeover may repeat a segment, but a gap has no content that could be lost.
		isCoveredGap := isGap(stored) && !hasSegments(&stored.Entry) && excess < stored.Entry.Duration/2
		switch {
		case stored.IsPinned:
			return count
		case stored.Entry.IsLate, excess <= 0, isCoveredGap, lease.HasEnded && stored.Entry.IsEnd:
			if count == index {
				count++
			}
		// No burst follows the last segment of a stream, so only its cadence shows that it is old.
		case lease.HasEnded && isLastSegment && excess >= target && stored.SourceTime.Sub(coveredTime).Abs() < target:
			count = index + 1
		case stored.Entry.Discontinuity || excess >= target:
			return count
		// The one segment that a takeover repeats must not start an ended stream again. A short one is known by its duration.
		case isLastSegment && (lease.HasEnded || lease.Remaining == 0 && stored.Shortfall > 2*durationTolerance && (stored.Entry.Duration-lease.Duration).Abs() <= durationTolerance):
			count = index + 1
		}
	}
	return count
}

// findFirstTimely returns the first record that is not late, or nil.
func findFirstTimely(records []*record) *record {
	if index := slices.IndexFunc(records, func(stored *record) bool { return !stored.Entry.IsLate }); index >= 0 {
		return records[index]
	}
	return nil
}
