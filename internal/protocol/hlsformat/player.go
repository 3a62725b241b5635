package hlsformat

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// media3Agents matches Android's default, which Media3 leaves in place, and the one that its Util.getUserAgent builds.
var media3Agents = regexp.MustCompile(`^Dalvik/|\b(ExoPlayerLib|AndroidXMedia3)/`)

// IsMedia3 reports whether Android's player has sent header. It begins with the first variant, whatever PATHWAY-ID
// says. Before version 1.11 it has no Content Steering, and leaves a variant only after a status such as 410.
func IsMedia3(header http.Header) bool {
	return ClassifyPlayer(header) == PlayerUnknown && media3Agents.MatchString(header.Get("User-Agent"))
}

// Player is a kind of stock player (journal/stock-players.md).
type Player uint8

// The values are part of a ticket's URL.
const (
	// PlayerUnknown is assumed to fail over, and to keep its first initialization section.
	PlayerUnknown Player = iota
	// PlayerScript is hls.js, Shaka Player or video.js. The first takes a gap for a permanent
	// error of its variant, and the second reports a critical error if no media is listed after the gap.
	PlayerScript
	// PlayerApple is AVPlayer, and PlayerSafari the same in a browser. Their authoring rules allow a change
	// of encoding only at a discontinuity, and they reject FormatPositionTag.
	PlayerApple
	PlayerSafari
	// PlayerChromium is that browser's own player. If a pause, or the time before playback starts, has outlasted its unrequested segments, it reloads
	// the playlist once, and fails unless that has a new entry. It continues at the date nearest to the end of its last segment, which can be the same one.
	PlayerChromium
	// PlayerVLC restarts its demultiplexer at a discontinuity, but does not load an initialization section for it.
	PlayerVLC
	// PlayerGStreamer counts its position in an ended playlist from the first listed entry.
	PlayerGStreamer
	// PlayerLibavformat is ffmpeg, mpv or Kodi.
	PlayerLibavformat
)

// ClassifyPlayer returns the player that has sent header.
func ClassifyPlayer(header http.Header) Player {
	agent, isBrowser := header.Get("User-Agent"), header.Get("Origin") != "" || header.Get("Sec-Fetch-Mode") != ""
	switch isApple := strings.HasPrefix(agent, "AppleCoreMedia") || header.Get("X-Playback-Session-Id") != ""; {
	case header.Get("Sec-Fetch-Dest") == "video" && strings.Contains(agent, "Chrome/"):
		return PlayerChromium
	case strings.Contains(agent, "VLC/"):
		return PlayerVLC
	case strings.Contains(agent, "GStreamer"):
		return PlayerGStreamer
	case strings.HasPrefix(agent, "Lavf"), strings.HasPrefix(agent, "mpv"), strings.HasPrefix(agent, "libmpv"), strings.HasPrefix(agent, "Kodi/"):
		return PlayerLibavformat
	case isApple && isBrowser:
		return PlayerSafari
	case isApple:
		return PlayerApple
	case header.Get("Icy-Metadata") == "1":
		// libavformat sends this also if its caller has set a browser's headers, as recorders do.
		return PlayerLibavformat
	case isBrowser:
		return PlayerScript
	default:
		return PlayerUnknown
	}
}

// GetPlayer returns the player that has joined with ticket. header decides if the join has not shown it, as when a backend has placed the viewer.
func GetPlayer(ticket *auth.Ticket, header http.Header) Player {
	if player := Player(ticket.Player); player != PlayerUnknown && player <= PlayerLibavformat {
		return player
	}
	return ClassifyPlayer(header)
}

// IsPinned reports whether p ignores EXT-X-START, and tries no other variant after an error.
// Given several pathways, it would open all or choose any, and still not leave a dead edge.
func (p Player) IsPinned() bool { return p >= PlayerChromium }

// IsApple reports whether p is AVPlayer or Safari.
func (p Player) IsApple() bool { return p == PlayerApple || p == PlayerSafari }

// IsBrowser reports whether p runs in a browser, and so obeys an EXT-X-MAP that follows no discontinuity.
func (p Player) IsBrowser() bool {
	return p == PlayerScript || p == PlayerSafari || p == PlayerChromium
}

// CanSubstitute reports whether p decodes another rendition's segments of container in its playlist.
func (p Player) CanSubstitute(container media.Container) bool {
	return !p.IsApple() && (container != media.ContainerFMP4 || p.IsBrowser())
}
