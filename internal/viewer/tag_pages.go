package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// tagDownload is the received beginning of a list that did not fit an Announcement.
type tagDownload struct {
	// request is for the next page of the list, which has length bytes.
	request wire.TagRequest
	length  int
	tags    wire.TagList
}

// getRequest returns the request for the tags for which the delivery of segment waits, or the zero value.
func (t *skippedTags) getRequest(segment *wire.Announcement) wire.TagRequest {
	if !segment.HasTagPages || len(t.missing) == 0 && !segment.IsGap() || t.needsBatches(segment) {
		return wire.TagRequest{}
	}
	if len(t.missing) > 0 {
		return t.download.buildRequest(t.missing[0].first, segment.Sequence)
	}
	return t.download.buildRequest(segment.Sequence, segment.Sequence)
}

// buildRequest continues d if it is of the list from first to sequence.
func (d *tagDownload) buildRequest(first, sequence uint64) wire.TagRequest {
	if d.request.First == first && d.request.Sequence == sequence {
		return d.request
	}
	return wire.TagRequest{First: first, Sequence: sequence}
}

// getBatchRequest returns the zero value while wire.MaxTagHistoryLength bytes of tags wait for the next segment.
func (t *skippedTags) getBatchRequest() wire.TagRequest {
	length := 0
	for _, tag := range t.waiting {
		length += len(tag) + 1
	}
	if length >= wire.MaxTagHistoryLength {
		return wire.TagRequest{}
	}
	return t.download.buildRequest(t.missing[0].first, wire.TagBatchSequence)
}

// abortDownload keeps the tags of the entries that have wholly arrived, so that repeated skips cannot prevent progress.
func (t *skippedTags) abortDownload() { t.finishDownload(t.download.tags.GetLastSequence()) }

// finishDownload takes the downloaded tags of the missing entries before end.
func (t *skippedTags) finishDownload(end uint64) {
	for len(t.missing) > 0 && t.missing[0].first < end {
		skipped := &t.missing[0]
		t.addTags(t.download.tags, sequenceRange{skipped.first, min(skipped.last, end-1)})
		if skipped.first = end; end > skipped.last {
			t.missing = t.missing[1:]
		}
	}
	t.download, t.readsBatches = tagDownload{}, t.readsBatches && len(t.missing) > 0
}

// isEndWaitingForTags reports whether the next entry ends the channel, so that no segment would carry the batches that are still missing.
func (v *Viewer) isEndWaitingForTags() bool {
	p := &v.playhead
	if !p.tags.readsBatches || !p.tags.hasBatches || p.live.newestSequence > p.nextSequence {
		return false
	}
	next := v.receiver.Find(p.nextSequence)
	return next != nil && next.EndsStream
}

func (v *Viewer) getTagRequest() wire.TagRequest {
	if t := &v.playhead.tags; v.isEndWaitingForTags() {
		return t.download.buildRequest(t.missing[0].first, wire.TagBatchSequence)
	}
	if v.playhead.tags.readsBatches {
		return v.playhead.tags.getBatchRequest()
	}
	if segment := v.receiver.Find(v.playhead.nextSequence); segment != nil && v.session.hasTagPages {
		return v.playhead.tags.getRequest(&segment.Announcement)
	}
	return wire.TagRequest{}
}

// updateHeldTags ends the wait for pages that the edge does not offer, as after a move.
func (v *Viewer) updateHeldTags(announcement *wire.Announcement) {
	if announcement.HasTagPages {
		v.session.hasTagPages = true
	} else if held := v.receiver.Find(announcement.Sequence); held != nil && held.HasTagPages {
		if held.HasTagPages = false; len(announcement.Tags) > len(held.Tags) {
			held.Tags = announcement.Tags
		}
	}
}

// handleTagPage takes pages only in order. The next Feedback asks again from the first missing one.
func (v *Viewer) handleTagPage(now time.Duration, page *wire.TagPage) {
	download := &v.playhead.tags.download
	if page.Sequence == 0 || page.TagRequest != v.getTagRequest() {
		return
	}
	if page.Offset == 0 {
		*download = tagDownload{request: page.TagRequest, length: page.Length}
	} else if page.Length != download.length { // Another edge can have a shorter history, and the last batch grows.
		*download = tagDownload{}
		return
	}
	download.tags += wire.TagList(page.Data)
	if download.request.Offset = len(download.tags); len(download.tags) < download.length {
		return
	}
	if page.Sequence == wire.TagBatchSequence {
		_, last, _ := download.tags.ParseRange()
		wasEndWaiting := v.isEndWaitingForTags()
		if v.playhead.tags.finishDownload(last + 1); wasEndWaiting {
			v.recordProgress(now)
			v.deliverMedia(now)
		}
		return
	}
	segment := v.receiver.Find(page.Sequence)
	segment.Tags, segment.HasTagPages, *download = download.tags, false, tagDownload{}
	v.playhead.tags.handleAnnouncement(&segment.Announcement)
	if v.handleVerification(now) && v.session != nil {
		v.enforceLagLimit(now)
		v.sendFeedback(now, feedbackOptions{})
		v.checkMove(now)
	}
}
