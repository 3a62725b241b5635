package hls

import (
	"sync"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// reloadHistory decides whether a script player is listed a backlog once before its playlist begins after it. A playlist that shares no segment
// with the previous one makes Shaka Player freeze at any later discontinuity, but hls.js jumps only at such a one (journal/live-after-pause.md).
type reloadHistory struct {
	mutex sync.Mutex
	// These are the latest live playlists.
	video, audio, subtitles playlistVersion
	// hasSwitched means that video is the first playlist of another rendition, after which any player can reload early.
	hasSwitched bool
	// heldSequence is the newest entry after which the player has reloaded as hls.js does.
	heldSequence uint64
}

// recordHold records that a reload waits for the entry after sequence.
func (h *reloadHistory) recordHold(sequence uint64, isBlocking bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isBlocking || !h.hasSwitched {
		h.heldSequence = sequence
	}
}

// keepOverlap records playlist, and restores its backlog if the player needs a segment that it knows.
func (h *reloadHistory) keepOverlap(playlist *hlsformat.MediaPlaylist) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := &h.subtitles
	if playlist.Track.TrackID == "" {
		previous, h.hasSwitched = &h.video, h.video.newestSequence > 0 && h.video.track != playlist.Track
	} else if playlist.Track.IsAudio() {
		previous = &h.audio
	}
	if previous.newestSequence > h.heldSequence && previous.newestSequence < playlist.Entries[0].Sequence {
		playlist.RestoreBacklog(previous.newestSequence)
	}
	*previous = playlistVersion{playlist.Track, playlist.GetLastEntry().Sequence}
}
