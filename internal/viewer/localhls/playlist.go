package localhls

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const playlistExtension = ".m3u8"

// RenderPlaylists returns each media playlist that has files, by name.
func (w *Window) RenderPlaylists() map[string][]byte {
	playlists := map[string][]byte{}
	for name := range w.nextIndexes {
		if text := w.RenderPlaylist(name); text != nil {
			playlists[name] = text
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

// RenderPlaylist returns the media playlist called name, or nil if no listed entry is in it.
func (w *Window) RenderPlaylist(name string) []byte {
	listed := w.listNewestRun(name)
	if len(listed) == 0 {
		return nil
	}
	discontinuitySequence, initName := listed[0].discontinuitySequence, ""
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"+
		"#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		w.targetDuration/time.Second, listed[0].groups[name].firstIndex, discontinuitySequence)
	if listed[0].Index == 0 {
		// The viewer has chosen its first segment, so a player must not look for a live position of its own.
		text = append(text, "#EXT-X-START:TIME-OFFSET=0\n"...)
	}
	var keys hlstag.KeyState
	for _, entry := range listed {
		text = appendSkips(text, entry.skips)
		group := entry.groups[name]
		for _, next := range group.files {
			for ; discontinuitySequence < entry.discontinuitySequence; discontinuitySequence++ {
				text = append(text, "#EXT-X-DISCONTINUITY\n"...)
			}
			if group.init.name != initName && group.init.name != "" {
				text, initName = keys.AppendMap(text, group.init.name, group.init.Keys, next.Keys), group.init.name
			}
			if len(next.data) == 0 {
				text = append(text, "#EXT-X-GAP\n"...)
			} else {
				text = keys.AppendKeys(text, next.Keys)
			}
			text = appendFile(text, entry, &next, name == MediaPlaylistName)
		}
	}
	if w.hasEnded {
		text = append(appendSkips(text, w.pendingSkips), "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func appendSkips(text []byte, skips []Skip) []byte {
	for _, skip := range skips {
		text = fmt.Appendf(text, "#EXT-X-SPILLWAY-SKIP:FIRST=%d,LAST=%d,REASON=%q\n", skip.First, skip.Last, skip.Reason)
	}
	return text
}

func appendFile(text []byte, entry *Entry, next *file, hasTags bool) []byte {
	programTime, duration := hlstag.RoundInterval(entry.ProgramTime.Add(next.StartOffset), next.Duration)
	if !entry.ProgramTime.IsZero() {
		text = hlstag.AppendProgramTime(text, programTime)
	}
	if hasTags {
		text = append(text, entry.Tags...)
	}
	return fmt.Appendf(text, "#EXTINF:%.3f,\n%s\n", duration.Seconds(), next.name)
}
