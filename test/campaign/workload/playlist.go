package workload

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// variant is one stream of a multivariant playlist.
type variant struct {
	bitrate int64
	url     *url.URL
}

// parseVariants returns the variants of the primary edge, from the lowest bitrate up.
func parseVariants(playlist []byte) ([]variant, error) {
	var variants []variant
	var bitrate int64
	for line := range strings.FieldsSeq(string(playlist)) {
		if _, value, found := strings.Cut(line, "AVERAGE-BANDWIDTH="); found {
			if _, err := fmt.Sscanf(value, "%d", &bitrate); err != nil {
				return nil, fmt.Errorf("line %q: %w", line, err)
			}
		} else if strings.HasPrefix(line, "https://") {
			location, err := url.Parse(line)
			if err != nil {
				return nil, err
			}
			if len(variants) == 0 || location.Host == variants[0].url.Host {
				variants = append(variants, variant{bitrate, location})
			}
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
	isGap    bool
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
		} else if line == "#EXT-X-GAP" {
			next.isGap = true
		} else if !strings.HasPrefix(line, "#") {
			next.fileName = line
			entries = append(entries, next)
			next = playlistEntry{sequence: next.sequence + 1}
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("no segment in playlist %q", playlist)
	}
	return entries, nil
}
