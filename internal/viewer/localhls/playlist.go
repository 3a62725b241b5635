package localhls

import (
	"fmt"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const playlistExtension = ".m3u8"

// Form selects the files that a playlist lists.
type Form uint8

const (
	// FormSaved lists the segments as they were saved.
	FormSaved Form = iota
	// FormConverted lists each segment's name with ConvertedSuffix. The caller serves those files, which need no initialization section.
	FormConverted
)

// ConvertedSuffix ends the file names of FormConverted.
const ConvertedSuffix = ".joined.ts"

// RenderPlaylist returns a media playlist. The window must have a segment.
func (w *Window) RenderPlaylist(form Form) []byte {
	return w.renderFiles(true, func(entry *Entry) *fileGroup {
		group := &fileGroup{firstIndex: entry.Index, files: []file{{File: media.File{Duration: entry.Duration}, name: entry.GetName(), data: entry.Data}}}
		if form == FormSaved || entry.IsEncrypted {
			group.init, group.files[0].Keys = file{File: media.File{Keys: entry.Rendition.InitKeys}, name: entry.InitName}, entry.Rendition.Keys
		} else {
			group.files[0].name += ConvertedSuffix
		}
		return group
	})
}

// RenderTrackPlaylists returns the media playlist of each track that has files, by name.
func (w *Window) RenderTrackPlaylists() map[string][]byte {
	playlists := map[string][]byte{}
	for _, entry := range w.getListedEntries() {
		for id := range entry.trackFiles {
			if name := id + playlistExtension; playlists[name] == nil {
				playlists[name] = w.RenderTrackPlaylist(name)
			}
		}
	}
	return playlists
}

// RenderTrackPlaylist returns one playlist of RenderTrackPlaylists, or nil.
func (w *Window) RenderTrackPlaylist(name string) []byte {
	id := strings.TrimSuffix(name, playlistExtension)
	return w.renderFiles(false, func(entry *Entry) *fileGroup { return entry.trackFiles[id] })
}

// GetNextTrackIndex returns the media sequence number after the last file in a playlist of RenderTrackPlaylists.
func (w *Window) GetNextTrackIndex(playlistName string) (index uint64, isKnown bool) {
	index, isKnown = w.nextTrackIndexes[strings.TrimSuffix(playlistName, playlistExtension)]
	return index, isKnown
}

func (w *Window) getListedEntries() []*Entry { return w.entries[max(0, len(w.entries)-w.listedCount):] }

// listNewestRun returns the last consecutive listed entries for which getFiles does not return nil.
func (w *Window) listNewestRun(getFiles func(*Entry) *fileGroup) (run []*Entry) {
	listed, startIndex := w.getListedEntries(), 0
	for index, entry := range listed {
		if getFiles(entry) == nil {
			startIndex = index + 1
		} else {
			run = listed[startIndex : index+1]
		}
	}
	return run
}

func (w *Window) renderFiles(hasTags bool, getFiles func(*Entry) *fileGroup) []byte {
	listed := w.listNewestRun(getFiles)
	if len(listed) == 0 {
		return nil
	}
	discontinuitySequence, initName := listed[0].discontinuitySequence, ""
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"+
		"#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		w.targetDuration/time.Second, getFiles(listed[0]).firstIndex, discontinuitySequence)
	if listed[0].Index == 0 {
		// The viewer has chosen its first segment, so a player must not look for a live position of its own.
		text = append(text, "#EXT-X-START:TIME-OFFSET=0\n"...)
	}
	var keys hlstag.KeyState
	for _, entry := range listed {
		text = appendSkips(text, entry.skips)
		group := getFiles(entry)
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
			text = appendFile(text, entry, &next, hasTags)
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
	if !entry.ProgramTime.IsZero() {
		text = hlstag.AppendProgramTime(text, entry.ProgramTime.Add(next.StartOffset))
	}
	if hasTags {
		for _, tag := range entry.Tags {
			text = append(append(text, tag...), '\n')
		}
	}
	return fmt.Appendf(text, "#EXTINF:%.3f,\n%s\n", next.Duration.Seconds(), next.name)
}
