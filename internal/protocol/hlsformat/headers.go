package hlsformat

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// Response headers that describe a playlist's newest entry. Stock players work without them.
const (
	// HeaderAge is the time in milliseconds since the entry was saved.
	HeaderAge = "Spillway-Age"
	// HeaderEnd is the media time in milliseconds at which the entry ends. No replay reaches further back than that.
	HeaderEnd = "Spillway-End"
	// HeaderTarget is the entry's own target duration in seconds. EXT-X-TARGETDURATION stays higher while the playlist has one long entry.
	HeaderTarget = "Spillway-Target"
	// HeaderTracks lists the IDs of the entry's separate tracks. If a player's multivariant playlist has others, it is outdated.
	HeaderTracks = "Spillway-Tracks"
)

// SetEndHeader sets HeaderEnd.
func SetEndHeader(header http.Header, newest *media.Entry) {
	header.Set(HeaderEnd, strconv.FormatInt(newest.GetEnd().Milliseconds(), 10))
}

// SetProgramHeaders sets HeaderEnd, and also HeaderTarget and HeaderTracks unless newest ends the stream.
func SetProgramHeaders(header http.Header, newest *media.Entry) {
	if SetEndHeader(header, newest); newest.IsEnd {
		return
	}
	var trackIDs []string
	for index := range newest.Tracks {
		if track := &newest.Tracks[index]; !track.IsEmbedded {
			trackIDs = append(trackIDs, presentation.FormatTrackID(track))
		}
	}
	header.Set(HeaderTracks, strings.Join(trackIDs, ","))
	header.Set(HeaderTarget, strconv.Itoa(int(media.RoundTargetDuration(newest.TargetDuration)/time.Second)))
}
