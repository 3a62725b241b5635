package hls

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const (
	// maxEarlyReloadHold is below the 1.5 s of silence after which the manual lets Shaka Player abort a request.
	maxEarlyReloadHold = 1100 * time.Millisecond
	// saveJitter is how long after its due time an entry is still expected.
	saveJitter = 100 * time.Millisecond
)

// holdEarlyReload delays a reload from a radio link until the next entry, if that is nearly due. A player that polls would find the entry
// up to a target duration after its save, and have that much less time for a download during which its link slows (journal/hls-deadlines.md).
func (h *Handler) holdEarlyReload(ctx context.Context, r *mediaRequest) {
	newest := r.getNewestEntry()
	delay := time.Until(h.getDueTime(r, newest).Add(newest.TargetDuration))
	switch {
	case r.file.Playlist != hlsformat.LivePlaylist || newest.IsEnd:
		return
	case r.player == hlsformat.PlayerVLC && r.file.TrackID == "" && r.session.requestedAudio.Load() == nil && h.isStreamLate(r) && r.session.hasListed(r.file.Track, newest.Sequence):
		// VLC waits a whole target duration after an unchanged playlist too. Its buffer lasts for one such wait, but not for two.
		// With separate audio, a hold delays the other track (journal/filler.md).
		delay = newest.TargetDuration
	case delay < -saveJitter || delay > min(maxEarlyReloadHold, newest.TargetDuration*3/5) || !r.session.canHoldReload(r.file.Track, newest):
		return
	}
	ctx, cancel := context.WithTimeout(ctx, delay+saveJitter)
	defer cancel()
	_, _ = h.getEntry(ctx, r, newest.Sequence+1) // After a timeout, the playlist is sent without that entry.
}

// canHoldReload reports whether the player reloads the playlist of track or steps up to it, has requested all that was listed, and has the buffer to wait for the entry after newest.
func (s *session) canHoldReload(track presentation.Track, newest *media.Entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.latestPlaylists[0]
	if latest.newestSequence != s.requestedSequence || !s.canSubstitute || s.isPinned || !s.path.isRadioLink() {
		return false
	}
	// A step up sets the phase of the later reloads. One that steps down may have abandoned newest, and need it again.
	if track != latest.track {
		return track.TrackID == "" && track.RenditionIndex > latest.track.RenditionIndex && s.requestedSequence == newest.Sequence
	}
	// The first hold delays newest, which then gets a rendition that still arrives in time.
	return s.requestedSequence == newest.Sequence || s.requestedSequence+1 == newest.Sequence && s.planDownloads(newest).playTime >= newest.TargetDuration*7/5
}
