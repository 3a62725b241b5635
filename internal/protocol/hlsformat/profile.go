package hlsformat

import "strings"

// Profile is the form of media playlist that a kind of player needs. Apart from the dates, they differ only at missing media, discontinuities and backlogs.
type Profile uint8

const (
	// ProfilePlain lists the presentation as it is.
	ProfilePlain Profile = iota
	// ProfileBlocking lists a lower rendition's media in place of filler. A blocking reload must list the entry for which it has waited.
	ProfileBlocking
	// ProfileScript is ProfileBlocking, but never ends with a short gap, and a live playlist begins after a backlog.
	ProfileScript
	// ProfileChromium has no dates, and has a discontinuity after each gap in MPEG-TS.
	ProfileChromium
	// ProfileVLC never ends with a gap, and repeats the initialization section after one and after a discontinuity.
	ProfileVLC
	// ProfileBuiltIn lists a backlog as gaps in a live playlist. Media3 passes those at once, and fails if its position leaves the playlist.
	ProfileBuiltIn
)

// SkipsBacklog reports whether a live playlist returns its player to the lag limit after a pause.
func (p Profile) SkipsBacklog() bool { return p == ProfileScript || p == ProfileBuiltIn }

// A pull of the CDN has no header that shows the player, so the name of a playlist states its Profile there.
const scriptSuffix, vlcPlaylistName, undatedPrefix = "-script.m3u8", "live-vlc.m3u8", "undated-"

// GetProfile returns the Profile of p.
func (p Player) GetProfile(isBlocking bool) Profile {
	switch {
	case p == PlayerChromium:
		return ProfileChromium
	case p == PlayerVLC:
		return ProfileVLC
	case p == PlayerScript && isBlocking:
		return ProfileBlocking
	case p == PlayerScript:
		return ProfileScript
	case p == PlayerUnknown:
		return ProfileBuiltIn
	default:
		return ProfilePlain
	}
}

// formatName returns the name on the CDN of the playlist that is called name in ProfilePlain.
func (p Profile) formatName(name string) string {
	switch {
	case p == ProfileChromium:
		return undatedPrefix + name
	case p == ProfileScript:
		return strings.TrimSuffix(name, ".m3u8") + scriptSuffix
	case p == ProfileVLC && name == string(LivePlaylist):
		return vlcPlaylistName
	default:
		return name
	}
}

// parseProfileName is the inverse of formatName.
func parseProfileName(name string) (string, Profile) {
	switch rest, isUndated := strings.CutPrefix(name, undatedPrefix); {
	case isUndated && strings.HasSuffix(name, ".m3u8"):
		return rest, ProfileChromium
	case strings.HasSuffix(name, scriptSuffix):
		return strings.TrimSuffix(name, scriptSuffix) + ".m3u8", ProfileScript
	case name == vlcPlaylistName:
		return string(LivePlaylist), ProfileVLC
	default:
		return name, ProfilePlain
	}
}
