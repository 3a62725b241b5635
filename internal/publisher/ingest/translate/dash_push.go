package translate

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

var numberPattern, negativeTimePattern = regexp.MustCompile(`\d{1,19}`), regexp.MustCompile(`^-\d+$`)

// Uploads is what a DASHPush needs to know about the encoder's other files. Each URI is relative to the MPD.
type Uploads interface {
	// ResolveURI returns the path of an upload.
	ResolveURI(uri string) string
	// FindInitSection returns nil if the section has not been uploaded.
	FindInitSection(uri string) []byte
	// ListUnlisted returns the segments that no playlist has listed, in order of arrival.
	ListUnlisted() []File
}

// DASHPush follows the versions of one MPD. The zero value has had none.
type DASHPush struct {
	mpd *MPD
	// playlists has the latest playlist of each track, by its URI.
	playlists map[string]*Playlist
	// firstVersions has the playlist of each track that an MPD has shown with only one segment.
	firstVersions map[string]*Playlist
	isChanged     bool
}

// SetMPD replaces the previous version, and reports true, unless that has overtaken mpd.
func (p *DASHPush) SetMPD(mpd *MPD) bool {
	if p.mpd != nil && mpd.isOvertakenBy(p.mpd) {
		return false
	}
	firstVersions := map[string]*Playlist{}
	for _, track := range mpd.Tracks {
		if first := p.firstVersions[track.PlaylistURI]; len(track.playlist.Listings) == 1 {
			firstVersions[track.PlaylistURI] = track.numberTimeline(nil)
		} else if first != nil && len(track.playlist.Listings) > 1 && track.playlist.Listings[0].URI == first.Listings[0].URI {
			firstVersions[track.PlaylistURI] = first
		}
	}
	p.mpd, p.firstVersions, p.isChanged = mpd, firstVersions, true
	return true
}

// isOvertakenBy reports whether m is an earlier version from the process of current. The encoder's clock can step back,
// and Shaka Packager's publishTime has whole seconds, so m must also list no segment after those of current.
func (m *MPD) isOvertakenBy(current *MPD) bool {
	if m.isEnded || m.publishTime.IsZero() || m.publishTime.After(current.publishTime) || m.startTime != current.startTime {
		return false
	}
	isEarlier := m.publishTime.Before(current.publishTime)
	isBehind := len(m.Tracks) < len(current.Tracks)
	for _, track := range m.Tracks {
		index := slices.IndexFunc(current.Tracks, func(other *MPDTrack) bool { return other.PlaylistURI == track.PlaylistURI })
		if index < 0 || track.open != nil {
			return false
		}
		own, known := &track.playlist, &current.Tracks[index].playlist
		isListed := len(own.Listings) == 0 || slices.ContainsFunc(known.Listings, func(listed Listing) bool { return listed.URI == own.Listings[len(own.Listings)-1].URI })
		if !isListed && (!isEarlier || own.getNextSequence() >= known.getNextSequence()) {
			return false
		}
		isBehind = isBehind || own.getNextSequence() < known.getNextSequence()
	}
	return isBehind
}

// HasSegments reports whether the first call of TakePlaylists would list a segment.
func (p *DASHPush) HasSegments(uploads Uploads) bool {
	return slices.ContainsFunc(p.mpd.Tracks, func(track *MPDTrack) bool {
		return len(track.playlist.Listings) > 0 || len(track.findOpenSegments(uploads)) > 0 || len(track.empty.findSegments(uploads, false)) > 0
	})
}

// GetListedPath returns the path by which the MPD lists the upload at path.
// ffmpeg names its first audio segment by the negative time of the priming samples, and lists it at the time 0.
func (p *DASHPush) GetListedPath(uploads Uploads, path string) string {
	for _, track := range p.mpd.Tracks {
		if track.formatFirstURI == nil {
			continue
		}
		prefix, suffix, _ := strings.Cut(uploads.ResolveURI(track.formatFirstURI(maxTicks)), strconv.FormatUint(maxTicks, 10))
		rest, hasPrefix := strings.CutPrefix(path, prefix)
		if timeText, hasSuffix := strings.CutSuffix(rest, suffix); hasPrefix && hasSuffix && negativeTimePattern.MatchString(timeText) {
			return uploads.ResolveURI(track.formatFirstURI(0))
		}
	}
	return path
}

// TakePlaylists returns what the latest version and the unlisted segments have changed: the multivariant playlist, or nil, and media playlists, whose paths are URIs.
// hasRecentEnd means that a static MPD can have overtaken the latest version.
func (p *DASHPush) TakePlaylists(uploads Uploads, hasRecentEnd bool) (multivariant []byte, files []File) {
	var declarations []Declaration
	previous := p.playlists
	p.playlists = map[string]*Playlist{}
	isEnding := p.mpd.isEnded && p.isChanged || hasRecentEnd && previous == nil
	for _, track := range p.mpd.Tracks {
		last := previous[track.PlaylistURI]
		openSegments := slices.Concat(track.findOpenSegments(uploads), track.empty.findSegments(uploads, last != nil && last.FollowsUploads))
		if p.playlists[track.PlaylistURI] = last; !p.isChanged && len(openSegments) == 0 {
			continue
		}
		header := track.findHeader(uploads, track.InitURI)
		declarations = append(declarations, track.Declaration)
		declarations[len(declarations)-1].ChannelCount = header.ChannelCount
		var versions []*Playlist
		if track.open == nil && len(track.playlist.Listings) > 0 {
			// Only after that version does a session wait for a first segment that later ones have overtaken.
			if first := p.firstVersions[track.PlaylistURI]; last == nil && first != nil && len(track.playlist.Listings) > 1 {
				versions = append(versions, first)
			}
			versions = append(versions, track.numberTimeline(last))
		}
		for _, segment := range openSegments {
			next := track.listUpload(last, segment, header)
			next.IsEnded = p.keepsEnd(last, next, hasRecentEnd)
			last, versions = next, append(versions, next)
		}
		if isEnding && last != nil && (track.open != nil || last.FollowsUploads) && len(versions) == len(openSegments) {
			versions = append(versions[:max(0, len(versions)-1)], &Playlist{FirstSequence: last.FirstSequence, Listings: last.Listings, IsEnded: true})
		}
		for _, version := range versions {
			track.addKeys(version, uploads)
			files, p.playlists[track.PlaylistURI] = append(files, File{Path: track.PlaylistURI, Body: version.Render()}), version
		}
	}
	if p.isChanged {
		multivariant, p.isChanged = RenderMultivariant(declarations), false
	}
	return multivariant, files
}

// keepsEnd reports whether next adds a segment that the end of last has overtaken. The numbers of a restarted encoder begin anew.
func (p *DASHPush) keepsEnd(last, next *Playlist, hasRecentEnd bool) bool {
	return (p.mpd.isEnded || hasRecentEnd) && last != nil && last.IsEnded && next.getNextSequence() > last.getNextSequence()
}

// findHeader returns an empty header if the section is missing or malformed, which ingest reports with its segments.
func (t *MPDTrack) findHeader(uploads Uploads, initURI string) *remux.TrackHeader {
	header, err := remux.ParseTrackHeader(uploads.FindInitSection(initURI))
	if err != nil {
		return &remux.TrackHeader{}
	}
	if len(t.systems) > 0 {
		header.Systems = t.systems
	}
	return header
}

func (t *MPDTrack) addKeys(playlist *Playlist, uploads Uploads) {
	for index := range playlist.Listings {
		if listed := &playlist.Listings[index]; index > 0 && listed.InitURI == playlist.Listings[index-1].InitURI {
			listed.Keys = playlist.Listings[index-1].Keys
		} else {
			listed.Keys = formatKeys(&t.findHeader(uploads, listed.InitURI).InitDescription)
		}
	}
}

// numberTimeline returns the playlist of a track with a timeline. The segments that last has listed keep their numbers.
func (t *MPDTrack) numberTimeline(last *Playlist) *Playlist {
	next := &Playlist{FirstSequence: t.playlist.FirstSequence, Listings: slices.Clone(t.playlist.Listings), IsEnded: t.playlist.IsEnded}
	if last == nil {
		return next
	}
	for index, listed := range next.Listings {
		lastIndex := slices.IndexFunc(last.Listings, func(other Listing) bool { return other.URI == listed.URI })
		// Once an earlier period has left the MPD, its own numbers would repeat or skip some.
		if sequence := last.FirstSequence + uint64(lastIndex); lastIndex >= 0 && sequence >= uint64(index) {
			next.FirstSequence, next.Listings[index].IsDiscontinuity = sequence-uint64(index), listed.IsDiscontinuity || last.Listings[lastIndex].IsDiscontinuity
			break
		}
	}
	return next
}

// openSegment is an upload whose name follows an openTemplate.
type openSegment struct {
	number uint64
	body   []byte
}

func (t *MPDTrack) findOpenSegments(uploads Uploads) (segments []openSegment) {
	if t.open == nil {
		return nil
	}
	return findNamedUploads(uploads, func(number uint64) (uint64, string) {
		if t.open.findNumber != nil {
			number = t.open.findNumber(number)
		}
		// Shaka Packager's low-latency mode begins one before its startNumber.
		if number+1 < t.open.startNumber {
			return 0, ""
		}
		return number, t.open.formatURI(number, 0)
	})
}

// listUpload returns the playlist after last that has segment.
func (t *MPDTrack) listUpload(last *Playlist, segment openSegment, header *remux.TrackHeader) *Playlist {
	if t.open != nil {
		return t.listOpenSegment(last, segment, header)
	}
	if last != nil && !last.FollowsUploads {
		last = nil
	}
	next := t.empty.listSegment(last, segment, header, t.InitURI)
	next.FollowsUploads = true
	return next
}

// listOpenSegment returns the playlist that ends with segment. A predecessor that last lacks has the nominal duration.
func (t *MPDTrack) listOpenSegment(last *Playlist, segment openSegment, header *remux.TrackHeader) *Playlist {
	const listedCount = 6
	next := &Playlist{FirstSequence: max(segment.number-min(segment.number, listedCount-1), min(t.open.startNumber, segment.number))}
	for number := next.FirstSequence; number <= segment.number; number++ {
		listed := Listing{URI: t.open.formatURI(number, 0), InitURI: t.InitURI, Duration: t.open.duration}
		if number == segment.number && header.Handler != "" {
			if measured := header.MeasureSegment(segment.body); measured > 0 {
				listed.Duration = measured
			}
		} else if last != nil && number-last.FirstSequence < uint64(len(last.Listings)) {
			listed.Duration = last.Listings[number-last.FirstSequence].Duration
		}
		next.Listings = append(next.Listings, listed)
	}
	return next
}
