package steering

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// firstFiles is the body of a join with start=files. names holds each part's PATH=LENGTH.
type firstFiles struct {
	names []string
	parts [][]byte
}

func (f *firstFiles) addFile(path string, data []byte) {
	f.names, f.parts = append(f.names, fmt.Sprint(path, "=", len(data))), append(f.parts, data)
}

// sendFirstFiles answers a join with playlist and all that the first frame needs: the playlists of the lowest rendition and
// of the query's audio, and their files in the entry before the newest. It reports false if it has sent nothing.
func (s *startServer) sendFirstFiles(writer http.ResponseWriter, request *http.Request, playlist *hlsformat.Multivariant) bool {
	now, entries := time.Now(), presentation.SelectLive(playlist.Recent).Entries
	if len(entries) < 2 || entries[len(entries)-1].IsEnd || !s.canStartViewer(now, entries[len(entries)-2]) {
		return false
	}
	entry, files := entries[len(entries)-2].RestoreFiller(), firstFiles{}
	directories, selected := []string{"0"}, bundle.SelectTracks(entry, 0, bundle.FormatSelection(request.FormValue("audio"), ""))
	for index, track := range entry.Tracks {
		if !track.IsEmbedded && selected.HasTrack(index) {
			directories = []string{presentation.FormatTrackID(&track), "0"}
		}
	}
	files.addFile(hlsformat.MultivariantFileName, playlist.Render())
	// The initialization sections precede the segments, because the licence request needs them.
	var initPaths, segmentPaths []string
	for _, directory := range directories {
		file, _ := hlsformat.ParseFile(directory, string(hlsformat.LivePlaylist))
		mediaPlaylist := hlsformat.NewLivePlaylist(playlist.Recent, file.Track, hlsformat.ProfilePlain)
		text := mediaPlaylist.Render()
		files.addFile(directory+"/"+string(file.Playlist), slices.Insert(text, len(hlsplaylist.Header), []byte(hlsplaylist.BlockingReloadTag)...))
		initPaths = append(initPaths, directory+"/"+hlsformat.FormatInitName(entry.Discontinuity))
		for _, segment := range file.ListStoredSegments(entry) {
			segmentPaths = append(segmentPaths, directory+"/"+hlsformat.FormatSegmentName(&segment))
		}
	}
	if s.addMedia(request.Context(), &files, entry, append(initPaths, segmentPaths...)) != nil {
		return false
	}
	body := slices.Concat(files.parts...)
	if !s.server.startBudget.limiter.AllowN(now, len(body)) {
		return false
	}
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Spillway-Files", strings.Join(files.names, "&"))
	hlsformat.SetProgramHeaders(header, entries[len(entries)-1])
	header.Set(hlsformat.HeaderAge, strconv.FormatInt(time.Since(s.server.relay.GetSavedTime(entries[len(entries)-1])).Milliseconds(), 10))
	s.sendMedia(writer, request, body)
	if ticket, err := hlsformat.OpenTicket(s.server.getKeys().ticketCipher, playlist.Ticket, now); err == nil {
		s.measureStart(now, request, &ticket)
	}
	return true
}

// addMedia adds those of paths that entry has.
func (s *startServer) addMedia(ctx context.Context, files *firstFiles, entry *media.Entry, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, startFetchTimeout)
	defer cancel()
	for _, path := range paths {
		directory, name, _ := strings.Cut(path, "/")
		file, _ := hlsformat.ParseFile(directory, name)
		if location, isFound := file.Locate(entry); isFound && !location.IsGap() {
			segment, err := s.server.relay.GetSegment(ctx, entry, location.SegmentIndex, feed.Live)
			if err != nil {
				return err
			}
			files.addFile(path, segment[location.Start:location.End])
		}
	}
	return nil
}
