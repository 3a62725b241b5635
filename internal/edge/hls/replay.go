package hls

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// buildReplayPlaylist returns the playlist of the stream that route names.
func (h *Handler) buildReplayPlaylist(ctx context.Context, r *mediaRequest, route hlsformat.Route) (playlist hlsformat.MediaPlaylist, err error) {
	if r.file.Scope != hlsformat.ScopeNone {
		return h.buildNamedReplayPlaylist(ctx, r)
	}
	if route.ClipEnd > 0 {
		return h.buildClipPlaylist(ctx, r, route.LiveEnd-route.ReplayOffset, route.ClipEnd)
	}
	history, err := h.listReplayHistory(ctx, r, func(end *media.Entry) bool { return route.LiveEnd > 0 && end.GetEnd() >= route.LiveEnd })
	if err != nil {
		return playlist, err
	}
	newest := r.getNewestEntry()
	if route.LiveEnd == 0 {
		return hlsformat.NewChannelPlaylist(history, presentation.FindStart(history, newest.GetEnd()-route.ReplayOffset), &r.file), nil
	}
	r.resolveJoinTime(route, history)
	position := route.LiveEnd - route.ReplayOffset
	if (newest.IsEnd || h.store.mayLackEntries()) && position >= newest.GetEnd() {
		return playlist, errStreamLate // Steering is ahead of this edge.
	}
	playlist = hlsformat.NewReplayPlaylist(history, presentation.FindStart(history, position), presentation.FindPosition(history, route.LiveEnd-1), &r.file)
	playlist.HadEndedAtJoin = playlist.GetLastEntry().IsEnd && playlist.GetEnd() <= route.LiveEnd
	return playlist, nil
}

// buildNamedReplayPlaylist returns the playlist that the name of r's file selects.
func (h *Handler) buildNamedReplayPlaylist(ctx context.Context, r *mediaRequest) (playlist hlsformat.MediaPlaylist, err error) {
	file := &r.file
	if file.Scope == hlsformat.ScopeClip {
		return h.buildClipPlaylist(ctx, r, file.ClipStart, file.ClipEnd)
	}
	history, err := h.listReplayHistory(ctx, r, func(end *media.Entry) bool {
		return file.Scope == hlsformat.ScopeStream && end.Discontinuity >= file.LiveDiscontinuity
	})
	if err != nil {
		return playlist, err
	}
	switch newestPeriod := r.getNewestEntry().Discontinuity; {
	case file.Scope == hlsformat.ScopeNone:
		return hlsformat.NewChannelPlaylist(history, len(history)-1, file), nil
	case file.Number > uint64(newestPeriod) || file.LiveDiscontinuity > newestPeriod+1: // Steering can be one period ahead of this edge.
		return playlist, h.store.getAbsenceError()
	case file.Scope == hlsformat.ScopeChannel:
		return hlsformat.NewChannelPlaylist(history, presentation.FindPeriod(history, file.Number), file), nil
	}
	playlist = hlsformat.NewReplayPlaylist(history, presentation.FindPeriod(history, file.Number), presentation.FindPeriod(history, uint64(file.LiveDiscontinuity)), file)
	if file.Epoch != 0 {
		playhead := time.Since(time.Unix(file.Epoch, 0))
		position := playhead
		if file.JoinTime != 0 {
			position = time.Unix(file.JoinTime, 0).Sub(time.Unix(file.Epoch, 0))
		}
		playlist.ClipStart(playlist.Entries[max(0, presentation.FindStart(playlist.Entries, position)-media.MaxLiveLagSegments)].Start)
		playlist.ClipEnd(playhead, media.MaxLiveLagSegments)
	}
	return playlist, nil
}

// buildClipPlaylist returns the playlist of the media time from start to end. The error is media.ErrExpired once all of it has expired.
func (h *Handler) buildClipPlaylist(ctx context.Context, r *mediaRequest, start, end time.Duration) (playlist hlsformat.MediaPlaylist, err error) {
	switch history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel); {
	case err != nil:
		return playlist, err
	case history[0].Start >= end:
		return playlist, media.ErrExpired
	case history[len(history)-1].GetEnd() < end:
		return playlist, errStreamLate // Steering is ahead of this edge.
	default:
		playlist = hlsformat.NewClipPlaylist(history, start, end, &r.file)
		return playlist, h.chargeClip(r, &playlist.Presentation)
	}
}

// listReplayHistory is listStreamHistory without the entries that the replay playlist of r withholds.
func (h *Handler) listReplayHistory(ctx context.Context, r *mediaRequest, followsStream func(end *media.Entry) bool) ([]*media.Entry, error) {
	history, err := h.listStreamHistory(ctx, r, followsStream)
	if err != nil {
		return nil, err
	}
	return r.file.Profile.ClipTimeline(history, hlsformat.ReplayPlaylist), nil
}

// listStreamHistory returns the replay window, from which the stream of r is selected. The error is media.ErrExpired
// if all of that stream has expired, which is when followsStream holds for an end that precedes the replay window.
func (h *Handler) listStreamHistory(ctx context.Context, r *mediaRequest, followsStream func(end *media.Entry) bool) ([]*media.Entry, error) {
	history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(h.listStreamEnds(history[0]), func(end *media.Entry) bool { return end.Sequence < history[0].Sequence && followsStream(end) }) {
		return nil, media.ErrExpired
	}
	return history, nil
}

// listStreamEnds returns the known ends of the streams of the channel of entry. The last change of container up to entry is one, with sequence number 0.
func (h *Handler) listStreamEnds(entry *media.Entry) []*media.Entry {
	ends := h.options.Timeline.GetWindow().ListStreamEnds(entry.Channel)
	if change := entry.ContainerChange; change.End > 0 {
		ends = append(ends, &media.Entry{Start: change.End, Discontinuity: change.Discontinuity})
	}
	return ends
}

// clipToPlayhead makes a player that ignores EXT-X-START begin at the position of route. Such a player begins at the first entry of a playlist
// that has ended, and otherwise at the last three. Chromium's own player also skips to those whenever it has requested all that it knew.
func (r *mediaRequest) clipToPlayhead(playlist *hlsformat.MediaPlaylist, route hlsformat.Route) {
	position := route.LiveEnd - route.ReplayOffset
	// A stream that ends after the join stays live for the player.
	if playlist.ClipStart(position); playlist.HasEnded() && playlist.GetEnd() <= route.LiveEnd {
		return
	}
	if !r.session.hasStarted(r.file.Track) {
		r.session.replayStart.recordClippedRequest(playlist, r.getNewestEntry().TargetDuration)
	}
	if !r.session.hasStarted(r.file.Track) && !r.URL.Query().Has(startedParameter) {
		playlist.ClipEnd(position, media.MaxLiveLagSegments)
	} else if r.player == hlsformat.PlayerChromium {
		// The first reload must have a new entry too.
		playlist.ClipEnd(r.getReplayPlayhead(position), media.MaxLiveLagSegments+1)
		// On a long path the player is slower than that clock, and one track can be listed further than the other.
		listedSequence := r.session.getListedSequences()[min(len(r.file.TrackID), 1)]
		if index := slices.IndexFunc(playlist.Entries, func(entry *media.Entry) bool { return entry.Sequence == listedSequence }); index >= 0 {
			playlist.ClipEnd(playlist.Entries[index].Start, 1+countAddedEntries(playlist.Entries[index+1:], playlist.Track, listedSequence))
		}
	}
	if r.player == hlsformat.PlayerChromium {
		r.session.replayClock.recordListing(playlist.GetLastEntry())
	}
}

// waitForPlayhead blocks a reload that would repeat a replay playlist which clipToPlayhead has clipped.
// The next entry of that is due by the clock, also while the live stream is late or has ended.
func (h *Handler) waitForPlayhead(ctx context.Context, r *mediaRequest, route hlsformat.Route) {
	if r.file.Playlist != hlsformat.ReplayPlaylist || route.LiveEnd == 0 {
		return
	}
	history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
	if err != nil {
		return
	}
	r.resolveJoinTime(route, history)
	playhead := r.getReplayPlayhead(route.LiveEnd - route.ReplayOffset)
	entries := history[presentation.FindStart(history, playhead):]
	if len(entries) > media.MaxLiveLagSegments+1 && r.session.hasListed(r.file.Track, entries[media.MaxLiveLagSegments].Sequence) {
		time.Sleep(min(entries[1].Start-playhead, r.getNewestEntry().TargetDuration))
	}
}
