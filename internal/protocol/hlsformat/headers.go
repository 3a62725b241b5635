package hlsformat

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Response headers that describe a playlist's newest entry. Stock players work without them.
const (
	// HeaderAge is the time in milliseconds since the entry was saved.
	HeaderAge = "Spillway-Age"
	// HeaderTarget is the entry's own target duration in seconds. EXT-X-TARGETDURATION stays higher while the playlist has one long entry.
	HeaderTarget = "Spillway-Target"
	// HeaderTracks lists the IDs of the entry's separate tracks. If a player's multivariant playlist has others, it is outdated.
	HeaderTracks = "Spillway-Tracks"
)

// SetProgramHeaders sets HeaderTarget and HeaderTracks, unless newest ends the stream.
func SetProgramHeaders(header http.Header, newest *media.Entry) {
	if newest.IsEnd {
		return
	}
	var trackIDs []string
	for index := range newest.Tracks {
		if track := &newest.Tracks[index]; !track.IsEmbedded {
			trackIDs = append(trackIDs, FormatTrackID(track))
		}
	}
	header.Set(HeaderTracks, strings.Join(trackIDs, ","))
	header.Set(HeaderTarget, strconv.Itoa(int(media.RoundTargetDuration(newest.TargetDuration)/time.Second)))
}
