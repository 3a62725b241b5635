package hls

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// startTag is the EXT-X-START line of the session's playlists whose URLs have replayOffset and liveEnd.
type startTag struct {
	replayOffset, liveEnd time.Duration
	line                  string
	// position is the media time at which a replay starts.
	position time.Duration
	// joinLag is how far behind the stream a built-in player has started, or 0 for another player.
	joinLag time.Duration
}

// getStartTag returns the EXT-X-START line of playlist, or "". It counts from the end of the first playlist
// that the player loads, and then stays, because section 6.2.1 of RFC 8216 does not let a reload change it.
func (h *Handler) getStartTag(r *mediaRequest, playlist *hlsformat.MediaPlaylist, route hlsformat.Route) string {
	slot := &r.session.startTag
	if r.file.TrackID != "" && route.ReplayOffset == 0 {
		slot = &r.session.trackStartTag
	}
	for {
		stored := slot.Load()
		if stored != nil && stored.replayOffset == route.ReplayOffset && stored.liveEnd == route.LiveEnd {
			return stored.line
		}
		tag, newest := &startTag{replayOffset: route.ReplayOffset, liveEnd: route.LiveEnd}, r.getNewestEntry()
		if route.ReplayOffset > 0 {
			position := cmp.Or(route.LiveEnd, newest.GetEnd()) - route.ReplayOffset
			tag.position = max(position, playlist.Entries[0].Start)
			tag.line = hlsformat.FormatStartTag(max(playlist.GetEnd()-position, time.Millisecond))
		} else if !r.player.IsApple() {
			age, roundTrip := time.Since(h.options.Timeline.GetDueTime(newest)), r.session.getMinRTT(r.Request)
			position := hlsformat.ChooseLivePosition(newest, age, roundTrip)
			if r.isBuiltInJoin() {
				// Such a player loads separate audio on a connection of its own.
				if roundTrip >= viewerhttp.MinRadioRTT && slices.ContainsFunc(newest.Tracks, func(track media.Track) bool { return track.Kind == media.TrackAudio && !track.IsEmbedded }) {
					position = hlsformat.ChooseColdPosition(newest, age)
				}
				tag.joinLag = age + newest.GetEnd() - position
			}
			tag.line = hlsformat.FormatPositionTag(newest, position)
		}
		if tag.line == "" || slot.CompareAndSwap(stored, tag) {
			return tag.line
		}
	}
}

// isBuiltInJoin reports whether r may be the first playlist of a built-in player that starts on this edge.
func (r *mediaRequest) isBuiltInJoin() bool {
	const maxFirstBitrate = 500e3
	newest := r.getNewestEntry()
	isFirstVariant := r.file.RenditionIndex == 0 || newest.Renditions[presentation.ClampRenditionIndex(newest, r.file.RenditionIndex)].Bitrate <= maxFirstBitrate
	return r.player == hlsformat.PlayerUnknown && isFirstVariant && time.Since(r.session.ticket.IssuedAt) < maxJoinTicketAge
}

// hasStartedElsewhere reports whether entry, the first that a player requests from the edge, follows segments from another node.
func (r *mediaRequest) hasStartedElsewhere(entry *media.Entry) bool {
	if tag := r.session.startTag.Load(); tag != nil && tag.replayOffset > 0 {
		return entry.Start > tag.position && r.session.ticket.Candidates[0] != r.session.options.ID
	}
	return r.URL.Query().Has(replaySegmentParameter) || r.hasStartedOnSteering(entry)
}

// findMissedSequence returns the last entry that a built-in player must skip, or 0. Such a player retries its URL until its edge is back,
// and would then resume three target durations before the playlist's end, beyond the lag limit. One that comes from a working edge needs only the newest two entries.
func (h *Handler) findMissedSequence(r *mediaRequest) uint64 {
	const keptEntryCount = 2
	s, newest := r.session, r.getNewestEntry()
	if r.file.Profile != hlsformat.ProfileBuiltIn || r.file.Playlist != hlsformat.LivePlaylist || newest.IsEnd {
		return 0
	}
	// IssuedAt is from another machine's clock, so it counts only while a retrying player can still arrive.
	hasWaited := s.ticket.IssuedAt.Before(h.startTime) && time.Since(h.startTime) < maxFirstCandidateTicketAge
	if s.startTag.Load() == nil && s.trackStartTag.Load() == nil && s.ticket.Candidates[0] == h.options.ID && hasWaited {
		s.missedSequence.CompareAndSwap(0, max(newest.Sequence, keptEntryCount)-keptEntryCount)
	}
	return s.missedSequence.Load()
}
