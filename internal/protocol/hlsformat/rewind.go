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
	RewindParameter  = "dvr"
	rewindNameFormat = "dvr-%d.m3u8"
	// MaxRewindDuration bounds the names of rewind playlists, each of which the CDN caches.
	MaxRewindDuration = 24 * time.Hour
	// SubstituteLookbackCount entries before a live playlist of six are among those that the origin pushes.
	SubstituteLookbackCount = 10
)

// RoundRewindDuration rounds duration up to whole minutes, so that viewers share their playlists, and limits it to MaxRewindDuration.
func RoundRewindDuration(duration time.Duration) time.Duration {
	return (min(duration, MaxRewindDuration) + time.Minute - 1).Truncate(time.Minute)
}

func formatRewindName(duration time.Duration) string {
	return fmt.Sprintf(rewindNameFormat, duration/time.Minute)
}

// parseRewindName is the inverse of formatRewindName, and returns 0 for any other name.
func parseRewindName(name string) time.Duration {
	var minuteCount uint16
	_, _ = fmt.Sscanf(name, rewindNameFormat, &minuteCount) // After an invalid number the names differ.
	if duration := RoundRewindDuration(time.Duration(minuteCount) * time.Minute); name == formatRewindName(duration) {
		return duration
	}
	return 0
}

// NewReload returns the Reload of a replay or rewind playlist that is requested with query.
func NewReload(query url.Values, isBlocking bool) hlsplaylist.Reload {
	skip := query.Get("_HLS_skip")
	return hlsplaylist.Reload{OffersDelta: true, OffersBlocking: isBlocking, IsDelta: skip == "YES" || skip == "v2"}
}

// NewRewindPlaylist returns the playlist of file. history ends with the channel's newest entry.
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
