package hls

import (
	"cmp"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// startTag is the EXT-X-START line of the session's playlists whose URLs have replayOffset and liveEnd.
type startTag struct {
	replayOffset, liveEnd time.Duration
	line                  string
	// position is the media time at which a replay starts.
	position time.Duration
}

// getStartTag returns the EXT-X-START line of playlist, or "". It counts from the end of the first playlist
// that the player loads, and then stays, because section 6.2.1 of RFC 8216 does not let a reload change it.
func (h *Handler) getStartTag(r *mediaRequest, playlist *hlsformat.MediaPlaylist, route hlsformat.Route) string {
	for {
		stored := r.session.startTag.Load()
		if stored != nil && stored.replayOffset == route.ReplayOffset && stored.liveEnd == route.LiveEnd {
			return stored.line
		}
		tag, newest := &startTag{replayOffset: route.ReplayOffset, liveEnd: route.LiveEnd}, r.getNewestEntry()
		if route.ReplayOffset > 0 {
			position := cmp.Or(route.LiveEnd, newest.GetEnd()) - route.ReplayOffset
			tag.position = max(position, playlist.Entries[0].Start)
			tag.line = hlsformat.FormatStartTag(max(playlist.GetEnd()-position, time.Millisecond))
		} else if !r.player.IsApple() {
			tag.line = hlsformat.FormatLiveStartTag(newest, time.Since(h.options.Timeline.GetDueTime(newest)), viewerhttp.GetMinRTT(r.Request))
		}
		if tag.line == "" || r.session.startTag.CompareAndSwap(stored, tag) {
			return tag.line
		}
	}
}

// hasStartedElsewhere reports whether entry, the first that a player requests from the edge, follows segments from another node.
func (r *mediaRequest) hasStartedElsewhere(entry *media.Entry) bool {
	if tag := r.session.startTag.Load(); tag != nil && tag.replayOffset > 0 {
		return entry.Start > tag.position && r.session.ticket.Candidates[0] != r.session.options.ID
	}
	return r.URL.Query().Has(replaySegmentParameter) || r.hasStartedOnSteering(entry)
}
