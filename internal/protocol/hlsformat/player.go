package hlsformat

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// singlePathwayAgents matches libavformat, mpv, Kodi, VLC and GStreamer.
var singlePathwayAgents = regexp.MustCompile(`^(Lavf|(lib)?mpv|Kodi/)|VLC/|GStreamer`)

// Player is what the header of a request shows of its player's abilities (journal/stock-players.md).
type Player struct {
	// CanFailOver is false for a player that tries no other variant after an error.
	// Given several pathways, it would open all or choose any, and still not leave a dead edge.
	CanFailOver bool
	// CanChangeInit is set for a player that obeys an EXT-X-MAP which follows no discontinuity.
	CanChangeInit bool
	// IsApple is set for AVPlayer and Safari. Their authoring rules allow a change
	// of encoding only at a discontinuity, and they reject FormatLiveStartTag.
	IsApple bool
	// NeedsNewEntry is set for Chromium's own player. If a pause, or the time before playback starts, has outlasted
	// its unrequested segments, it reloads the playlist once, and ends with an error unless that has a new entry.
	NeedsNewEntry bool
	// RepeatsDatedSegment is set for Chromium's own player. After a reload it continues at the date that is nearest to the end
	// of its last segment, within 1 s. That is the same segment if it lasts under 1 s and no adjacent one is listed.
	RepeatsDatedSegment bool
	// IgnoresStart is set for a player that does not obey EXT-X-START.
	IgnoresStart bool
	// EndsAtLastGap is set for VLC, which takes a gap with no listed media after it for the end of the stream.
	EndsAtLastGap bool
	// FailsAtGap is set for a script player. hls.js takes a gap for a permanent error of its variant,
	// and Shaka Player reports a critical error if no media is listed after the gap.
	FailsAtGap bool
	// LosesInit is set for VLC, which restarts its demultiplexer at a discontinuity, but does not load an initialization section for it.
	LosesInit bool
	// KeepsListedPosition is set for GStreamer, which counts its position in an ended playlist from the first listed entry.
	KeepsListedPosition bool
}

// CanSubstitute reports whether the player decodes another rendition's segments of container in its playlist.
func (p Player) CanSubstitute(container media.Container) bool {
	return !p.IsApple && (container != media.ContainerFMP4 || p.CanChangeInit)
}

// IsChromiumElement reports whether header is from Chromium's own player.
func IsChromiumElement(header http.Header) bool {
	return header.Get("Sec-Fetch-Dest") == "video" && strings.Contains(header.Get("User-Agent"), "Chrome/")
}

// ClassifyPlayer assumes that an unknown player fails over, and keeps its first initialization section.
func ClassifyPlayer(header http.Header) Player {
	isChromiumElement := IsChromiumElement(header)
	isPinned := singlePathwayAgents.MatchString(header.Get("User-Agent")) || isChromiumElement
	isBrowser := header.Get("Origin") != "" || header.Get("Sec-Fetch-Mode") != ""
	isApple := strings.HasPrefix(header.Get("User-Agent"), "AppleCoreMedia") || header.Get("X-Playback-Session-Id") != ""
	isVLC := strings.Contains(header.Get("User-Agent"), "VLC/")
	return Player{
		CanFailOver:         !isPinned,
		CanChangeInit:       isBrowser,
		IsApple:             isApple,
		FailsAtGap:          isBrowser && !isPinned && !isApple,
		NeedsNewEntry:       isChromiumElement,
		RepeatsDatedSegment: isChromiumElement,
		IgnoresStart:        isPinned,
		EndsAtLastGap:       isVLC,
		LosesInit:           isVLC,
		KeepsListedPosition: strings.Contains(header.Get("User-Agent"), "GStreamer"),
	}
}
