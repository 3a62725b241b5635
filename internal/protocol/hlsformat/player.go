package hlsformat

import (
	"net/http"
	"regexp"
)

// singlePathwayAgents matches libavformat, mpv and VLC.
var singlePathwayAgents = regexp.MustCompile(`^(Lavf|(lib)?mpv|VLC/)`)

// Player is what the header of a request shows of its player's abilities (journal/stock-players.md).
type Player struct {
	// CanFailOver is false for a player that takes the variants of all pathways for
	// renditions. It would open several edges or choose any, and still not leave a dead one.
	CanFailOver bool
	// CanChangeInit is set for a player that obeys an EXT-X-MAP which follows no discontinuity.
	CanChangeInit bool
}

// ClassifyPlayer assumes of an unknown player what the HLS specification requires.
func ClassifyPlayer(header http.Header) Player {
	return Player{
		CanFailOver:   !singlePathwayAgents.MatchString(header.Get("User-Agent")),
		CanChangeInit: header.Get("Origin") != "" || header.Get("Sec-Fetch-Mode") != "",
	}
}
