package delivery

import (
	"time"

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

// needsOlderTags reports whether the tags from the entry first up to the live segment begin before the edge followed the channel.
func (s *session) needsOlderTags(segment *Segment, first uint64) bool {
	return max(first, 1) < segment.firstKnownSequence && segment.Sequence >= s.channel.ListRecent()[0].Sequence
}

// sendTagPages answers at most one request in each round trip, and leaves allowance for the answers to probes.
func (e *Engine) sendTagPages(now time.Duration, s *session, request wire.TagRequest) {
	if request.Sequence == 0 || request.Sequence != s.nextSequence || request.Sequence >= s.sendSequence || now < s.nextTagPageTime {
		return
	}
	page := wire.TagPage{TagRequest: request}
	var err error
	segment := findRecent(s.channel.ListRecent(), request.Sequence)
	if segment == nil {
		segment, err = s.channel.GetOlder(request.Sequence)
	}
	var tags wire.TagList // That of an expired entry is empty.
	if segment != nil {
		tags = segment.listTags(request.First, true)
	} else if err == nil {
		return
	}
	if segment != nil && s.needsOlderTags(segment, request.First) {
		older := s.channel.GetOlderTags(segment.firstKnownSequence)
		if older == nil {
			return
		}
		tags = older.TrimBefore(request.First).TrimToLength(max(0, wire.MaxTagHistoryLength-len(tags))) + tags
	}
	s.nextTagPageTime, page.Length = now+s.controller.GetRTT()+linkmeter.ReportInterval/2, len(tags)
	for count := 0; count < maxTagPageCount && s.allowanceTime <= now+maxControlDebt/2; count++ {
		endOffset := min(page.Offset+wire.MaxTagListLength, len(tags))
		page.Data = string(tags[min(page.Offset, endOffset):endOffset])
		e.sendControl(now, s, s.sealer.Seal(e.buffer[:0], s.id, &page))
		if page.Offset = endOffset; endOffset == len(tags) {
			break
		}
	}
}
