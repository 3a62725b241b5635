package workload

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// parseVariants returns the primary edge's media playlists, from the lowest bitrate up.
func parseVariants(playlist []byte) ([]*url.URL, error) {
	var variants []*url.URL
	for line := range strings.FieldsSeq(string(playlist)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		location, err := url.Parse(line)
		if err != nil {
			return nil, err
		}
		if len(variants) == 0 || location.Host == variants[0].Host {
			variants = append(variants, location)
		}
	}
	if len(variants) == 0 {
		return nil, fmt.Errorf("no variant in playlist %q", playlist)
	}
	return variants, nil
}

// playlistEntry is one segment of a media playlist.
type playlistEntry struct {
	sequence uint64
	fileName string
	// redirectedURL is the base of the names if the request for the playlist was redirected.
	redirectedURL string
	// initFileName names the initialization section of an fMP4 segment.
	initFileName string
	keyTag       string
	isGap        bool
	isFiller     bool
	endsStream   bool
	// skips holds the EXT-X-SPILLWAY-SKIP tags that precede the segment. On an edge, one marks the segment itself as part of a backlog.
	skips []record.Event
}

// parseEntries numbers the segments as a player does, from EXT-X-MEDIA-SEQUENCE.
func parseEntries(playlist []byte) ([]playlistEntry, error) {
	var entries []playlistEntry
	var next playlistEntry
	for line := range strings.FieldsSeq(string(playlist)) {
		if value, found := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); found {
			var err error
			if next.sequence, err = strconv.ParseUint(value, 10, 64); err != nil {
				return nil, fmt.Errorf("line %q: %w", line, err)
			}
		} else if value, found := strings.CutPrefix(line, "#EXT-X-MAP:URI="); found {
			next.initFileName = strings.Trim(value, `"`)
		} else if value, found := strings.CutPrefix(line, "#EXT-X-SPILLWAY-SKIP:"); found {
			skip := record.Event{Type: record.EventSkip}
			if _, err := fmt.Sscanf(value, "FIRST=%d,LAST=%d,REASON=%q", &skip.Sequence, &skip.LastSequence, &skip.Detail); err != nil {
				return nil, fmt.Errorf("line %q: %w", line, err)
			}
			next.skips = append(next.skips, skip)
		} else if _, found := strings.CutPrefix(line, "#EXT-X-KEY:"); found {
			next.keyTag = line
		} else if isGap := line == "#EXT-X-GAP"; isGap || line == "#EXT-X-SPILLWAY-FILLER" {
			next.isGap, next.isFiller = isGap, !isGap
		} else if !strings.HasPrefix(line, "#") {
			next.fileName = line
			entries = append(entries, next)
			next = playlistEntry{sequence: next.sequence + 1, initFileName: next.initFileName, keyTag: next.keyTag}
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("no segment in playlist %q", playlist)
	}
	entries[len(entries)-1].endsStream = strings.Contains(string(playlist), "\n#EXT-X-ENDLIST")
	return entries, nil
}
