package translate

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// emptyTimeline names the segments of a track whose SegmentTimeline has none. DASH-IF's Live Media Ingest lets
// an encoder send only such an MPD. Others send it first, so uploads count only once two of a track lack a later version.
type emptyTimeline struct {
	formatURI func(number, decodeTime uint64) string
	timeScale uint64
	// hasNumbers is false if the names have decode times.
	hasNumbers bool
}

func (e *emptyTimeline) formatName(value uint64) string { return e.formatURI(value, value) }

// findSegments returns the uploads of the track in order, with the value of their names as number. isListed means that earlier ones have been listed.
func (e *emptyTimeline) findSegments(uploads Uploads, isListed bool) (segments []openSegment) {
	if e == nil {
		return nil
	}
	segments = findNamedUploads(uploads, func(value uint64) (uint64, string) { return value, e.formatName(value) })
	if len(segments) < 2 && !isListed {
		return nil
	}
	slices.SortFunc(segments, func(a, b openSegment) int { return cmp.Compare(a.number, b.number) })
	return segments
}

// listSegment returns the playlist that follows last, which can be nil, and has segment. The names of missing predecessors are estimates.
func (e *emptyTimeline) listSegment(last *Playlist, segment openSegment, header *remux.TrackHeader, initURI string) *Playlist {
	added := Listing{URI: e.formatName(segment.number), InitURI: initURI, NameValue: segment.number}
	if header.Handler != "" {
		added.Duration = header.MeasureSegment(segment.body)
	}
	step := uint64(1)
	if !e.hasNumbers {
		step = uint64(max(1, media.ConvertToTicks(cmp.Or(added.Duration, time.Second), int64(e.timeScale))))
	}
	if last != nil && len(last.Listings) > 0 {
		next := &Playlist{FirstSequence: last.FirstSequence, Listings: slices.Clone(last.Listings)}
		previous := next.Listings[len(next.Listings)-1]
		if segment.number == previous.NameValue {
			return next
		} else if !e.hasNumbers && previous.Duration > 0 {
			step = uint64(max(1, media.ConvertToTicks(previous.Duration, int64(e.timeScale))))
		}
		if count := (segment.number - previous.NameValue + step/2) / step; segment.number > previous.NameValue && count <= windowLength {
			for index := uint64(1); index < count; index++ {
				value := previous.NameValue + index*step
				next.addListing(Listing{URI: e.formatName(value), InitURI: initURI, Duration: previous.Duration, NameValue: value, IsEstimate: true})
			}
			next.addListing(added)
			return next
		}
		if index := slices.IndexFunc(next.Listings, func(listed Listing) bool {
			return listed.IsEstimate && max(listed.NameValue, segment.number)-min(listed.NameValue, segment.number) <= step/2
		}); index >= 0 {
			next.Listings[index] = added
			return next
		}
	}
	return &Playlist{FirstSequence: (segment.number + step/2) / step, Listings: []Listing{added}}
}

// GetUploadPlaylists returns the playlists that follow the uploads. No MPD has their numbers, so the next process needs them.
func (p *DASHPush) GetUploadPlaylists() map[string]*Playlist {
	playlists := maps.Clone(p.playlists)
	maps.DeleteFunc(playlists, func(_ string, playlist *Playlist) bool { return playlist == nil || !playlist.FollowsUploads })
	return playlists
}

// RestoreUploadPlaylists takes a result of GetUploadPlaylists.
func (p *DASHPush) RestoreUploadPlaylists(playlists map[string]*Playlist) { p.playlists = playlists }

// findNamedUploads returns the unlisted uploads for which describe, given a number in their path, returns their URI and the segment's number.
func findNamedUploads(uploads Uploads, describe func(value uint64) (number uint64, uri string)) (segments []openSegment) {
	for _, file := range uploads.ListUnlisted() {
		for _, digits := range numberPattern.FindAllString(file.Path, -1) {
			// The digits of an ID can precede those of the number.
			for ; digits != ""; digits = digits[1:] {
				value, _ := strconv.ParseUint(digits, 10, 64)
				if number, uri := describe(value); uri != "" && uploads.ResolveURI(uri) == file.Path && !slices.ContainsFunc(segments, func(other openSegment) bool { return other.number == number }) {
					segments = append(segments, openSegment{number, file.Body})
				}
			}
		}
	}
	return segments
}
