package publisher

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// A gap, or the first segment of an encoder, moves the channel's end over a time for which this publisher has no media.
// Another publisher would then discard its segments of that time. So this one lets it go first if it offers
// them, and reserves gaps for them if it cannot be asked. See journal/bug-late-standby-discards-backlog.md.

// isGap reports whether stored has the duration of a segment and no rendition. Late audio has a much shorter entry.
func isGap(stored *record) bool {
	entry := &stored.Entry
	return !entry.IsLate && entry.Duration > entry.TargetDuration/8 && !entry.HasRendition()
}

// maySkipTime reports whether media can be missing between the channel's end and that of stored. previous is its predecessor, or nil.
func maySkipTime(previous, stored *record) bool {
	if stored.IsPinned || stored.Entry.IsLate || stored.Entry.IsEnd {
		return false
	}
	return isGap(stored) || previous != nil && previous.Entry.IsEnd ||
		stored.Entry.Discontinuity && (previous == nil || stored.getStartTime().Sub(previous.SourceTime) > stored.Entry.Duration/2)
}

// getStartTime returns the source time of the record's first frame.
func (r *record) getStartTime() time.Time { return r.SourceTime.Add(-r.Entry.Duration) }

// newOffer describes the oldest segments of the queue, and the next one of an encoder that is running.
func (q *channelQueue) newOffer() upload.Offer {
	offer, now := upload.Offer{PublisherID: q.publisherID}, time.Now()
	var previous *record
	for _, stored := range q.listRecords() {
		switch {
		case stored.IsPinned || stored.Entry.IsLate:
			continue
		case stored.Entry.IsEnd || isGap(stored):
			previous = nil
			continue
		case previous != nil && !stored.maySkipTime:
		case len(offer.Spans) == upload.MaxSpanCount:
			return offer
		default:
			offer.Spans = append(offer.Spans, upload.Span{Start: stored.getStartTime().Sub(now)})
		}
		offer.Spans[len(offer.Spans)-1].End, previous = stored.SourceTime.Sub(now), stored
	}
	if previous != nil && now.Sub(previous.SubmitTime) < previous.Entry.TargetDuration*3/2 {
		offer.Spans[len(offer.Spans)-1].End += previous.Entry.TargetDuration
	}
	return offer
}

// getResumeTime returns the source time at which the media of records begins, or else the end of their gaps.
func getResumeTime(records []*record) time.Time {
	resumeTime := records[0].getStartTime()
	for _, stored := range records {
		if isGap(stored) {
			resumeTime = stored.SourceTime
		} else if !stored.Entry.IsLate {
			break
		}
	}
	return resumeTime
}

// getEndTime returns the source time of the channel's end, or zero if that is not known.
func (q *channelQueue) getEndTime(reply channelReply) time.Time {
	if reply.Lease == nil {
		return time.Time{}
	}
	return q.progress.limitSourceTime(reply.requestTime, reply.Lease.SourceAge)
}

// isOffered reports whether another publisher holds half a segment or more between startTime and endTime.
func (q *channelQueue) isOffered(reply channelReply, oldest *record, startTime, endTime time.Time) bool {
	return slices.ContainsFunc(reply.Offers, func(offer upload.Offer) bool {
		isCurrent, sendTime := offer.Age <= getOfferTimeout(oldest), reply.requestTime.Add(-offer.Age)
		return isCurrent && offer.PublisherID != q.publisherID && slices.ContainsFunc(offer.Spans, func(span upload.Span) bool {
			return selectEarliest(endTime, sendTime.Add(span.End)).Sub(selectLatest(startTime, sendTime.Add(span.Start))) > oldest.Entry.Duration/2
		})
	})
}

// sharesOutage reports whether another publisher has been disconnected since about stallTime or later. The
// cause may be the one for which this publisher lacks media, and then it is about to return.
func (q *channelQueue) sharesOutage(reply channelReply, oldest *record, stallTime time.Time) bool {
	return slices.ContainsFunc(reply.Offers, func(offer upload.Offer) bool {
		hasEnded := reply.Lease != nil && reply.Lease.HasEnded && len(offer.Spans) == 0
		return offer.IsOutdated && !hasEnded && offer.PublisherID != q.publisherID && offer.Age-reply.requestTime.Sub(stallTime) <= getOfferTimeout(oldest)
	})
}

// getOfferTimeout exceeds the interval between the offers of a standby, which polls only while it holds a segment.
func getOfferTimeout(stored *record) time.Duration {
	return stored.Entry.TargetDuration + maxTakeoverDelay
}

// mustDeferSkip reports whether records[0], which could be saved now, has to wait for another publisher.
func (q *channelQueue) mustDeferSkip(records []*record, reply channelReply) bool {
	oldest, now := records[0], time.Now()
	if !oldest.maySkipTime {
		return false
	}
	if q.deferral.record != oldest {
		q.deferral = skipDeferral{record: oldest, startTime: now, leaseEndTime: now, timeoutTime: q.deferral.timeoutTime}
	}
	if reply.Lease != nil && reply.Lease.Remaining > 0 {
		q.deferral.leaseEndTime = now.Add(reply.Lease.Remaining)
	}
	endTime, resumeTime := q.getEndTime(reply), getResumeTime(records)
	stallTime := endTime
	if reply.Lease == nil || reply.Lease.HasEnded {
		stallTime = oldest.SubmitTime
	}
	reconnectTime := q.origin.getReconnectTime()
	switch {
	case resumeTime.Sub(endTime) <= oldest.Entry.Duration/2:
	// The wait for an unknown publisher at most doubles the delay that the outage has caused.
	case now.Sub(reconnectTime) < min(upload.ReconnectTimeout, reconnectTime.Sub(stallTime)),
		now.Sub(q.deferral.startTime) < upload.ReconnectTimeout && q.sharesOutage(reply, oldest, stallTime) && q.newReservation(oldest, reply).Count == 0:
		q.deferral.leaseEndTime = selectLatest(now, q.deferral.leaseEndTime)
		return true
	case !q.isOffered(reply, oldest, endTime, resumeTime) || now.Sub(q.deferral.timeoutTime) < minYieldInterval:
	case now.Sub(q.deferral.leaseEndTime) <= getOfferTimeout(oldest):
		return true
	default:
		q.deferral.timeoutTime = now
	}
	oldest.isSkipPermitted = true
	return false
}

// ownerSilenceTimeout is the time after the channel's last segment at which a standby whose
// encoder stopped earlier ends the stream, because the owner of the lease may never return.
const ownerSilenceTimeout = time.Minute

// hasEncoderStoppedEarly reports whether the channel has continued after this publisher's last segment. The oldest record is an end.
func (q *channelQueue) hasEncoderStoppedEarly(end *record, reply channelReply) bool {
	stopTime := q.loadedSourceTime
	if previous := q.lastDiscarded.Load(); previous != nil {
		// Only an operator repeats an end.
		if previous.Entry.IsEnd {
			return false
		}
		stopTime = previous.SourceTime
	}
	return !stopTime.IsZero() && q.getEndTime(reply).Sub(stopTime) > end.Entry.TargetDuration/2
}

// isAwaitingOwner reports whether end belongs to an encoder that stopped early, and ownerSilenceTimeout has not passed.
func (q *channelQueue) isAwaitingOwner(end *record, reply channelReply) bool {
	return q.hasEncoderStoppedEarly(end, reply) && time.Since(q.getEndTime(reply)) < ownerSilenceTimeout
}

// mustDeferEnd reports whether records[0] is an end that has to wait for another publisher, which owns the expired lease and may have a backlog.
// An end with live segments behind it waits only for upload.ReconnectTimeout.
func (q *channelQueue) mustDeferEnd(records []*record, reply channelReply) bool {
	oldest := records[0]
	if !oldest.Entry.IsEnd || oldest.IsPinned || reply.Lease == nil || !reply.Lease.NeedsReservation {
		return false
	}
	return time.Since(selectLatest(oldest.SubmitTime, q.origin.getReconnectTime())).Abs() < upload.ReconnectTimeout ||
		findFirstTimely(records[1:]) == nil && q.isAwaitingOwner(oldest, reply)
}

// isEndSuperseded reports whether records[0] is a standby's end that would keep its successor from reserving gaps for the lease owner's backlog.
func (q *channelQueue) isEndSuperseded(records []*record, reply channelReply) bool {
	next := findFirstTimely(records[1:])
	return records[0].Entry.IsEnd && next != nil && q.isAwaitingOwner(records[0], reply) && q.newReservation(next, reply).Count > 0
}

// skipDeferral is the state of mustDeferSkip.
type skipDeferral struct {
	record    *record
	startTime time.Time
	// leaseEndTime is since when another publisher can take over in place of record.
	leaseEndTime time.Time
	// timeoutTime is when a publisher with an offer last failed to do so.
	timeoutTime time.Time
}

// pollBeforeSkip is pollChannel for an oldest record that has its sequence number and may skip time.
func (q *channelQueue) pollBeforeSkip(ctx context.Context) error {
	reply, err := q.origin.getChannelReply(ctx, q.name, q.newOffer)
	if err != nil {
		return err
	}
	q.progress.recordPoll(reply.requestTime, reply.LastSequence)
	records := q.listRecords()
	q.assignSequence(records[0])
	switch {
	case reply.Lease == nil || reply.Lease.PublisherID == records[0].Entry.PublisherID:
		if q.mustDeferSkip(records, reply) {
			return wait.Sleep(ctx, standbyInterval/2)
		}
	case records[0].Entry.Sequence <= reply.Lease.ReservedSequences[records[0].Entry.PublisherID]:
		records[0].isSkipPermitted, q.batchCountLimit = true, 1
	default:
		// The origin would acknowledge a gap under the number of the other publisher's segment.
		q.refusal = upload.ChannelBusy
	}
	return nil
}

// newReservation returns the gaps for the time between another publisher's last entry and oldest.
func (q *channelQueue) newReservation(oldest *record, reply channelReply) upload.Reservation {
	lease := reply.Lease
	if !oldest.maySkipTime || lease == nil || !lease.NeedsReservation || lease.PublisherID == oldest.Entry.PublisherID || q.getKnownStatus().LastSequence > reply.LastSequence {
		return upload.Reservation{}
	}
	duration := lease.Duration
	// A segment before a splice is short.
	if duration < oldest.Entry.Duration*3/4 {
		duration = oldest.Entry.Duration
	}
	skipped := oldest.getStartTime().Sub(q.getEndTime(reply)).Round(duration)
	if reservation := (upload.Reservation{Count: uint64(max(0, skipped/duration)), Duration: duration}); reservation.IsValid() {
		return reservation
	}
	return upload.Reservation{}
}
