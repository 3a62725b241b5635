package hls

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// historyRefreshTimeout bounds a refresh for which no request waits.
const historyRefreshTimeout = 10 * time.Second

// getRewindPlaylist returns the text of the rewind playlist of r, whose live window is that of live.
// Only the first request after each change of that window takes time in proportion to the playlist's length.
// If a later stream has begun than the one that r names, it replaces live by the playlist of that one.
func (h *Handler) getRewindPlaylist(ctx context.Context, r *mediaRequest, live *hlsformat.MediaPlaylist) (viewerhttp.Text, error) {
	ended, err := h.listEarlierStream(ctx, r, r.file.NextPeriod)
	if err != nil {
		return viewerhttp.Text{}, err
	}
	if ended != nil {
		options := live.Options
		*live = hlsformat.NewRewindPlaylist(ended, &r.file)
		live.Options = options
		live.MarkEnded()
		return h.store.getPlaylist(r.getNewestEntry(), live)
	}
	version := hlsformat.PlaylistVersion{
		Version: live.Presentation.ComputeVersion(), Track: live.Track, Kind: hlsformat.RewindPlaylist, Options: live.Options, RewindDuration: r.file.RewindDuration,
	}
	if newest := r.getNewestEntry(); newest.IsEnd || h.isStreamLate(r) { // Entries expire although the live window stays.
		if history, err := h.store.listLiveHistory(ctx, r.recent); err == nil {
			version.FirstEntry = history[presentation.FindPosition(history, newest.GetEnd()-r.file.RewindDuration)]
		}
	}
	return h.store.playlists.GetValue(r.getNewestEntry(), version, func() (viewerhttp.Text, error) {
		history, err := h.store.listLiveHistory(ctx, r.recent)
		if err != nil {
			return viewerhttp.Text{}, err
		}
		playlist := hlsformat.NewRewindPlaylist(history, &r.file)
		playlist.Options = live.Options
		return h.store.renderText(&playlist), nil
	})
}

// buildReload returns the Reload of the replay or rewind playlist of r. A delta update skips only
// entries that this edge had when the player can have loaded its previous playlist.
func (h *Handler) buildReload(r *mediaRequest, isBlocking bool) hlsplaylist.Reload {
	reload, newest := hlsformat.NewReload(r.URL.Query(), isBlocking), r.getNewestEntry()
	baseTime := time.Now().Add(-hlsplaylist.MaxDeltaBaseTargetCount * newest.TargetDuration)
	if r.session != nil {
		switch listingTime := r.session.reloads.swapLongListingTime(r.file.Track, time.Now()); {
		case listingTime.Before(baseTime) && r.session.mayHaveUsedOtherEdge():
			reload.IsDelta = false // The previous playlist is from another edge, which may have been behind.
		case listingTime.IsZero():
			return reload // A viewer that has just joined has no playlist from before a backlog.
		}
	}
	if !reload.IsDelta {
		return reload
	}
	newDuration := time.Duration(math.MaxInt64)
	if known := h.options.Timeline.GetWindow().FindNewestAt(newest.Channel, baseTime); known != nil {
		newDuration = newest.GetEnd() - known.GetEnd()
	}
	reload.KeepNewMedia(newDuration, newest.TargetDuration)
	return reload
}

// listEarlierStream returns the replay window up to the end of the stream that has the period before nextPeriod.
// It returns nil if that is the newest stream or nextPeriod is 0, and media.ErrExpired if all of it has expired.
func (h *Handler) listEarlierStream(ctx context.Context, r *mediaRequest, nextPeriod uint32) ([]*media.Entry, error) {
	newest := r.getNewestEntry()
	if nextPeriod > newest.Discontinuity+2 { // Steering can be one period ahead of this edge.
		return nil, h.store.getAbsenceError()
	}
	if nextPeriod == 0 || nextPeriod > newest.Discontinuity {
		return nil, nil
	}
	followsStream := func(end *media.Entry) bool {
		return end.Discontinuity+1 >= nextPeriod && end.Discontinuity < newest.Discontinuity
	}
	if !slices.ContainsFunc(h.listStreamEnds(newest), followsStream) {
		return nil, nil
	}
	history, err := h.listStreamHistory(ctx, r, followsStream)
	if err != nil {
		return nil, err
	}
	stream := presentation.SelectStream(history, presentation.FindPeriod(history, uint64(nextPeriod-1)))
	return feed.ClipEntries(history, 0, int(stream.GetLastEntry().Sequence)+1), nil
}

// knownHistory is a result of listHistory.
type knownHistory struct {
	entries    []*media.Entry
	epoch      uint64
	lookupTime time.Time
}

// listLiveHistory is listHistory up to the last of recent. It waits for the origin only if the
// previous result does not reach recent, or briefly if no viewer has kept it current. Otherwise an entry that has expired stays until the next call.
func (s *store) listLiveHistory(ctx context.Context, recent []*media.Entry) (entries []*media.Entry, err error) {
	channel := recent[0].Channel
	h := s.getHistory(channel)
	if known := h.known.Load(); known != nil && known.epoch == s.timeline.GetRevisions(channel).Epoch && known.entries[len(known.entries)-1].Sequence >= recent[0].Sequence {
		if refreshed := s.refreshHistory(h, channel); refreshed != nil && time.Since(known.lookupTime) > 2*recent[len(recent)-1].TargetDuration {
			select {
			case <-refreshed:
			case <-time.After(expiryLookupTimeout):
			}
			if known = h.known.Load(); known == nil {
				return nil, media.ErrExpired
			}
		}
		entries = known.entries
	} else if entries, err = s.listHistory(ctx, channel); err != nil {
		return nil, err
	}
	if recent = feed.ClipEntries(recent, entries[0].Sequence, math.MaxInt32); len(recent) == 0 {
		return entries, nil
	}
	return slices.Concat(feed.ClipEntries(entries, 0, int(recent[0].Sequence)), recent), nil
}

// refreshHistory starts listHistory, and returns a channel that is closed at its end. It returns nil if a refresh is in progress.
func (s *store) refreshHistory(h *history, channel string) <-chan struct{} {
	if !h.isRefreshing.CompareAndSwap(false, true) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), historyRefreshTimeout)
	go func() {
		defer cancel()
		defer h.isRefreshing.Store(false)
		_, _ = s.listHistory(ctx, channel) // After an error, the next call repeats it.
	}()
	return ctx.Done()
}

// followRewind gives a viewer of a rewind playlist the priority of a replay while its segments precede the pushed entries. The caller holds s.mutex.
func (s *session) followRewind(sequence, newestSequence uint64) {
	if isRewound := s.canRewind.Load() && sequence+feed.WindowLength <= newestSequence; isRewound != s.isRewound {
		s.isRewound = isRewound
		s.options.Ledger.SetReplay(s.admission, isRewound)
	}
}

// playlistTraffic holds the lengths of the last two responses for the playlists of a rendition, of audio and of subtitles.
type playlistTraffic [3][2]int

// recordPlaylistLength adds a response of length bytes with the playlist of track to the viewer's demand.
func (s *session) recordPlaylistLength(track presentation.Track, length int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lengths := &s.playlistTraffic[slices.Index([]bool{track.TrackID == "", track.IsAudio(), true}, true)]
	*lengths = [2]int{length, lengths[0]}
}

// countExtraBytes returns what one reload of each playlist takes beyond controlBytesPerSegment. The whole playlist before a delta update does not recur.
func (t *playlistTraffic) countExtraBytes() (count int) {
	for _, lengths := range t {
		count += max(0, min(lengths[0], lengths[1])-controlBytesPerSegment)
	}
	return count
}
