package hlsformat

import (
	"net/http"
	"regexp"
	"strings"
)

// singlePathwayAgents matches libavformat, mpv, VLC and GStreamer.
var singlePathwayAgents = regexp.MustCompile(`^(Lavf|(lib)?mpv)|VLC/|GStreamer`)

// Player is what the header of a request shows of its player's abilities (journal/stock-players.md).
type Player struct {
	// CanFailOver is false for a player that tries no other variant after an error.
	// Given several pathways, it would open all or choose any, and still not leave a dead edge.
	CanFailOver bool
	// CanChangeInit is set for a player that obeys an EXT-X-MAP which follows no discontinuity.
	CanChangeInit bool
}

// ClassifyPlayer assumes of an unknown player what the HLS specification requires.
func ClassifyPlayer(header http.Header) Player {
	isChromiumElement := header.Get("Sec-Fetch-Dest") == "video" && strings.Contains(header.Get("User-Agent"), "Chrome/")
	return Player{
		CanFailOver:   !singlePathwayAgents.MatchString(header.Get("User-Agent")) && !isChromiumElement,
		CanChangeInit: header.Get("Origin") != "" || header.Get("Sec-Fetch-Mode") != "",
	}
}
