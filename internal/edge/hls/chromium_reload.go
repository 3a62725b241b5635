package hls

import (
	"cmp"
	"context"
	"slices"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// maxAddedFileCount is how many of the new files of a reload Chromium's own player takes. It skips the earlier ones, in each track by itself.
const maxAddedFileCount = 3

// limitReload makes the live or rewind playlist of Chromium's own player add no more files than it takes, and reports whether that has changed playlist.
// A rewind playlist thus continues after the viewer's pause. A live one keeps separate audio in step through any delay,
// and returns to the live point only after a pause that has outlasted the session's slot. A player that was redirected at the live point is there when it returns.
func (h *Handler) limitReload(ctx context.Context, r *mediaRequest, playlist *hlsformat.MediaPlaylist) (isLimited bool) {
	if r.player != hlsformat.PlayerChromium || playlist.Kind == hlsformat.ReplayPlaylist {
		return false
	}
	newest, isRewind, index := r.getNewestEntry(), playlist.Kind == hlsformat.RewindPlaylist, min(len(playlist.Track.TrackID), 1)
	hasSeparateAudio := slices.ContainsFunc(newest.Tracks, presentation.IsSeparateAudio)
	if !isRewind && !hasSeparateAudio {
		return false
	}
	listedSequences := r.session.getListedSequences()
	r.loadMaxPlayhead()
	hasLapsed, wasRedirected := r.session.replayClock.hasLapsed[index].Swap(false), r.session.replayClock.wasRedirected[index].Swap(false)
	entries, listedIndex := h.findLastListed(ctx, r, listedSequences[index])
	addedCount := 0
	switch {
	case listedIndex >= 0 && !wasRedirected && (isRewind || !hasLapsed || precedesBacklog(entries[listedIndex:])):
		listed := entries[listedIndex]
		unlisted := feed.ClipEntries(presentation.SelectStream(entries, listedIndex).Entries, listed.Sequence+1, len(entries))
		addedCount = countAddedEntries(unlisted, playlist.Track, cmp.Or(r.session.getRequestedSequence(), listed.Sequence))
	case hasSeparateAudio && listedSequences[1-index] > listedSequences[index] && !r.session.replayClock.hasLapsed[1-index].Load():
		// This track starts, or returns to the live point, after the other has. The player aligns the first files that it takes of both.
		listedIndex = slices.IndexFunc(entries, func(entry *media.Entry) bool { return entry.Sequence == listedSequences[1-index] })
	default:
		listedIndex = -1
	}
	if listedIndex >= 0 && entries[listedIndex].Sequence+uint64(addedCount) < newest.Sequence {
		stream := presentation.SelectStream(entries, listedIndex)
		stream.ClipEnd(entries[listedIndex].Start, 1+addedCount)
		stream.ClipStart(entries[max(listedIndex-feed.WindowLength/2, 0)].Start)
		playlist.Presentation, isLimited = stream, true
	}
	// A later session continues after the entry that both tracks were listed.
	if listedSequences[index] = playlist.GetLastEntry().Sequence; !hasSeparateAudio {
		listedSequences[1] = listedSequences[0]
	}
	if common := feed.ClipEntries(entries, min(listedSequences[0], listedSequences[1]), 1); len(common) > 0 {
		r.session.replayClock.recordListing(common[0])
	}
	return isLimited
}

// findLastListed returns the newest entries, and the index of that with sequence or, if that is 0, at the session's maxPlayhead.
// The index is -1 if that entry is unknown, or ends its stream.
func (h *Handler) findLastListed(ctx context.Context, r *mediaRequest, sequence uint64) (entries []*media.Entry, index int) {
	position, entries := r.session.replayClock.getMaxPlayhead(), r.recent
	isLater := func(entry *media.Entry) bool {
		return sequence > 0 && entry.Sequence > sequence || sequence == 0 && entry.Start > position
	}
	if sequence == 0 && position == 0 {
		return entries, -1
	}
	if isLater(entries[0]) {
		if history, err := h.store.listLiveHistory(ctx, r.recent); err == nil {
			entries = history
		}
	}
	if index = slices.IndexFunc(entries, isLater) - 1; index < 0 || entries[index].IsEnd {
		return entries, -1
	}
	return entries, index
}

// precedesBacklog reports whether the entries after the first were saved faster than real time.
func precedesBacklog(entries []*media.Entry) bool {
	first, last := entries[1], entries[len(entries)-1]
	return last.Start-first.Start-last.SavedAt.Sub(first.SavedAt) > last.TargetDuration
}

// countAddedEntries returns how many of unlisted a reload of track adds. That is at least one, which the player needs after a pause.
// It also discards what it was listed but has not requested then, so the playlist ends close to requestedSequence.
func countAddedEntries(unlisted []*media.Entry, track presentation.Track, requestedSequence uint64) (count int) {
	var fileCount uint64
	for _, entry := range unlisted {
		first, next := track.GetNumbers(entry)
		if fileCount += next - first; count > 0 && !entry.IsEnd && (fileCount > maxAddedFileCount || entry.Sequence > requestedSequence+maxAddedFileCount) {
			break
		}
		count++
	}
	return count
}

// getListedSequences returns the last entries of the latest playlists of a rendition and of a track, or 0.
func (s *session) getListedSequences() [2]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return [2]uint64{s.latestPlaylists[0].newestSequence, s.latestPlaylists[1].newestSequence}
}

// wasListedLivePoint reports whether one reload can take the player from its latest playlist of a rendition to newest, which may be nil.
func (s *session) wasListedLivePoint(newest *media.Entry) bool {
	return newest != nil && s.getListedSequences()[0]+maxAddedFileCount >= newest.Sequence
}
