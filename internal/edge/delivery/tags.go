package delivery

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/linkmeter"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxTagPageCount pages answer one request. They hold the longest line.
const maxTagPageCount = 10

// listTags returns the tags from the entry first up to s, with those of s if it is sent as a gap.
func (s *Segment) listTags(first uint64, isGap bool) wire.TagList {
	tags := s.earlierTags.TrimBefore(first)
	if isGap {
		tags = tags.AddTags(s.Sequence, s.Tags)
	}
	return tags
}

// BuildTagBatch returns the tags from the entry first to at most the entry last: as many entries as one request's pages hold, and at least one.
// entries is ascending, and has all of that range that have not expired.
func BuildTagBatch(entries []*media.Entry, first, last uint64) wire.TagList {
	var tags wire.TagList
	for _, entry := range entries {
		if entry.Sequence < first || entry.Sequence > last {
			continue
		}
		extended := tags.AddTags(entry.Sequence, entry.Tags)
		if tags != "" && len(extended) > maxTagPageCount*wire.MaxTagListLength-wire.MaxTagRangeLength {
			return tags.PrependRange(first, entry.Sequence-1)
		}
		tags = extended
	}
	return tags.PrependRange(first, last)
}

// setAnnouncedTags does not wait for s.needsTags, because a viewer that skips earlier segments can play segment before it has asked for their tags.
func (s *session) setAnnouncedTags(announcement *wire.Announcement, segment *Segment, isGap bool) {
	var heldRange wire.TagList
	if max(s.tagSequence, 1) < segment.firstKnownSequence && segment.Sequence >= s.channel.ListRecent()[0].Sequence {
		heldRange = heldRange.PrependRange(segment.firstKnownSequence, segment.Sequence)
	}
	tags, maxLength := segment.listTags(s.tagSequence, isGap), wire.MaxTagListLength-len(heldRange)
	announcement.Tags, announcement.HasTagPages = heldRange+tags.TrimToLength(maxLength), len(tags) > maxLength
	announcement.HasTags, announcement.HasTagBatches = s.needsTags || announcement.Tags != "", true
}

// findRequestedTags returns nil if request is outdated, or if a fetch is under way.
func (s *session) findRequestedTags(request wire.TagRequest) *wire.TagList {
	recent := s.channel.ListRecent()
	switch {
	case request.Sequence == wire.TagBatchSequence && request.First < recent[0].Sequence:
		return s.channel.GetTagBatch(request.First)
	case request.Sequence == wire.TagBatchSequence:
		entries := make([]*media.Entry, len(recent))
		for index, segment := range recent {
			entries[index] = segment.Entry
		}
		return new(BuildTagBatch(entries, request.First, getNewest(recent).Sequence))
	case request.Sequence != s.nextSequence || request.Sequence >= s.sendSequence:
		return nil
	}
	var err error
	segment := findRecent(recent, request.Sequence)
	if segment == nil {
		segment, err = s.channel.GetOlder(request.Sequence)
	}
	switch {
	case segment != nil:
		return new(segment.listTags(request.First, true))
	case err != nil:
		return new(wire.TagList) // The entry has expired.
	default:
		return nil
	}
}

// sendTagPages answers at most one request in each round trip, and leaves allowance for the answers to probes.
func (e *Engine) sendTagPages(now time.Duration, s *session, request wire.TagRequest) {
	if request.Sequence == 0 || now < s.nextTagPageTime {
		return
	}
	// No segment waits for a batch. Unless the allowance holds half a segment, the viewer gets two per segment duration,
	// which is the least that catches up with entries of media.MaxTagsLength.
	isBatch := request.Sequence == wire.TagBatchSequence
	if isBatch && min(s.allowanceTime, s.lastTagBatchTime) > now-s.segmentDuration/2 {
		return
	}
	s.nextTagPageTime = now + linkmeter.ReportInterval/2 // This bounds the rate of fetches.
	requested := s.findRequestedTags(request)
	if requested == nil {
		return
	}
	page, tags, minRate := wire.TagPage{TagRequest: request}, *requested, minControlRate
	if isBatch {
		// An idle session has no grant, and at minControlRate one batch would take 2 s from the media.
		s.lastTagBatchTime, minRate = now, float64(getNewest(s.channel.ListRecent()).Renditions[0].Bitrate)
	}
	s.nextTagPageTime, page.Length = now+s.controller.GetRTT()+linkmeter.ReportInterval/2, len(tags)
	for count := 0; count < maxTagPageCount && s.allowanceTime <= now+maxControlDebt/2; count++ {
		endOffset := min(page.Offset+wire.MaxTagListLength, len(tags))
		page.Data = string(tags[min(page.Offset, endOffset):endOffset])
		e.sendControlAtRate(now, s, s.sealer.Seal(e.buffer[:0], s.id, &page), minRate)
		if page.Offset = endOffset; endOffset == len(tags) {
			break
		}
	}
}
