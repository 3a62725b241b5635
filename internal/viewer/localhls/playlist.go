package localhls

import (
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

const playlistExtension = ".m3u8"

// RenderPlaylists returns each media playlist that has files, by name.
func (w *Window) RenderPlaylists() map[string][]byte {
	playlists := map[string][]byte{}
	for name := range w.nextIndexes {
		if playlist := w.BuildPlaylist(name); playlist != nil {
			playlists[name] = playlist.Render()
		}
	}
	return playlists
}

// listNewestRun returns the last consecutive listed entries that are in a playlist.
func (w *Window) listNewestRun(playlistName string) (run []*Entry) {
	listed, startIndex := w.entries[max(0, len(w.entries)-w.listedCount):], 0
	for index, entry := range listed {
		if entry.groups[playlistName] == nil || entry.Index < w.firstListedIndex {
			startIndex = index + 1
		} else {
			run = listed[startIndex : index+1]
		}
	}
	return run
}

// GetFirstListedEntry returns the first entry of the playlist called MediaPlaylistName, which must not be empty.
func (w *Window) GetFirstListedEntry() *Entry { return w.listNewestRun(MediaPlaylistName)[0] }

// BuildPlaylist returns the media playlist called name, or nil if no listed entry is in it. Its tags count as delivered.
func (w *Window) BuildPlaylist(name string) *hlsplaylist.Playlist {
	listed := w.listNewestRun(name)
	if len(listed) == 0 {
		return nil
	}
	playlist := &hlsplaylist.Playlist{
		TargetDuration: w.targetDuration, FirstNumber: listed[0].groups[name].firstIndex, FirstPeriod: listed[0].period,
		HeadTags: hlsplaylist.BlockingReloadTag, HasEnded: w.hasEnded, OmitsDates: listed[0].ProgramTime.IsZero(),
	}
	if listed[0].Index == 0 {
		// The viewer has chosen its first segment, so a player must not look for a live position of its own.
		playlist.HeadTags += "#EXT-X-START:TIME-OFFSET=0\n"
	}
	notices := ""
	for _, entry := range listed {
		notices += formatSkips(entry.skips)
		group := entry.groups[name]
		for _, next := range group.files {
			if next.Period = entry.period; next.Precedes(0) && strings.HasPrefix(name, media.TrackAudio.String()) {
				next.Period, playlist.FirstPeriod = entry.latePeriod, min(playlist.FirstPeriod, entry.latePeriod)
			}
			item := hlsplaylist.Item{Segment: &next.Segment, URI: next.name, InitURI: group.init.name, Notices: notices}
			if notices = ""; name == MediaPlaylistName {
				item.Tags, w.publishedCount = entry.Tags, entry.Index+1
			}
			playlist.Items = append(playlist.Items, item)
		}
	}
	if playlist.EndTags = notices + formatSkips(w.pendingSkips); name == MediaPlaylistName {
		playlist.EndTags += w.endTags
	}
	return playlist
}

func formatSkips(skips []Skip) (text string) {
	for _, skip := range skips {
		text += hlsplaylist.FormatSkipTag(skip.First, skip.Last, skip.Reason)
	}
	return text
}
