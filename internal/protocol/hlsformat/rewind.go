package hlsformat

import (
	"fmt"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

const (
	// RewindParameter of a join holds Multivariant.RewindDuration.
	RewindParameter     = "dvr"
	nextPeriodParameter = "next_period"
	// MaxRewindDuration bounds the names of rewind playlists, each of which the CDN caches.
	MaxRewindDuration = 24 * time.Hour
	// SubstituteLookbackCount entries before a live playlist of six are among those that the origin pushes.
	SubstituteLookbackCount = 10
)

// RoundRewindDuration rounds duration up to whole minutes, so that viewers share their playlists, and limits it to MaxRewindDuration.
func RoundRewindDuration(duration time.Duration) time.Duration {
	return (min(duration, MaxRewindDuration) + time.Minute - 1).Truncate(time.Minute)
}

// formatRewindName omits a nextPeriod of 0. See Route.NextPeriod.
func formatRewindName(duration time.Duration, nextPeriod uint32) string {
	if nextPeriod == 0 {
		return fmt.Sprintf("%s-%d.m3u8", RewindParameter, duration/time.Minute)
	}
	return fmt.Sprintf("%s-%d-%d.m3u8", RewindParameter, duration/time.Minute, nextPeriod)
}

// parseRewindName is the inverse of formatRewindName, and returns a duration of 0 for any other name.
func parseRewindName(name string) (duration time.Duration, nextPeriod uint32) {
	var minuteCount uint16
	_, _ = fmt.Sscanf(name, RewindParameter+"-%d-%d", &minuteCount, &nextPeriod) // After an invalid number the names differ.
	if duration = RoundRewindDuration(time.Duration(minuteCount) * time.Minute); name == formatRewindName(duration, nextPeriod) {
		return duration, nextPeriod
	}
	return 0, 0
}

// getNextPeriod returns the Route.NextPeriod of a viewer that loads m.
func (m *Multivariant) getNextPeriod() uint32 {
	if m.RewindDuration == 0 || len(m.Recent) == 0 {
		return 0
	}
	return m.Recent[len(m.Recent)-1].Discontinuity + 1
}

// NewReload returns the Reload of a replay or rewind playlist that is requested with query.
func NewReload(query url.Values, isBlocking bool) hlsplaylist.Reload {
	skip := query.Get("_HLS_skip")
	return hlsplaylist.Reload{OffersDelta: true, OffersBlocking: isBlocking, IsDelta: skip == "YES" || skip == "v2"}
}

// NewRewindPlaylist returns the playlist of file. history ends with the channel's newest entry, or with the end of an earlier stream.
func NewRewindPlaylist(history []*media.Entry, file *File) MediaPlaylist {
	p := MediaPlaylist{
		Presentation: presentation.SelectRewindable(file.Profile.ClipTimeline(history, RewindPlaylist), file.RewindDuration),
		Track:        file.Track, Kind: RewindPlaylist, Options: Options{Profile: file.Profile},
	}
	if file.TrackID == "" && (file.Profile == ProfileScript || file.Profile == ProfileBlocking) {
		for _, entry := range p.Entries {
			count := int(entry.Sequence-history[0].Sequence) + 1
			index := ChooseGapSubstitute(history[max(0, count-1-SubstituteLookbackCount):count], file.RenditionIndex, file.RenditionIndex)
			p.Substitutes = append(p.Substitutes, uint8(index))
		}
	}
	return p
}
