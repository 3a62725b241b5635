package hlsformat

import (
	"slices"
	"strconv"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

// Options is what the URL of a media playlist and its player choose, besides the track and the interval.
type Options struct {
	Profile Profile
	// ListsEnds lists the end of an earlier stream as a gap, so that every entry has its own number. Stock players stall there.
	ListsEnds bool
	// HasSegmentVersions adds SegmentVersionParameter to the URI of each segment.
	HasSegmentVersions bool
	IsClip             bool
	// HadEndedAtJoin is set for a replay whose player has never been listed the running stream. IsClip implies it.
	HadEndedAtJoin bool
	hlsplaylist.Reload
}

// MediaPlaylist names the segments of one track of a presentation. Its text depends on nothing else.
type MediaPlaylist struct {
	presentation.Presentation
	Track presentation.Track
	Kind  PlaylistKind
	Options
	// Substitutes is empty, or holds for each entry the rendition whose segment it lists. See ChooseSubstitute.
	Substitutes []uint8
	// Inline is optional, and has an element of Entries.
	Inline InlineSegment
	// DateRangeEntries is optional, and holds the channel's entries with an EXT-X-DATERANGE in ascending order.
	DateRangeEntries []*media.Entry
	// Backlog is that of a live playlist whose Profile skips one. Its NeedsEarlierEntry also covers the start of the window.
	presentation.Backlog
	// window is the Presentation of a live playlist before its backlog is clipped.
	window presentation.Presentation
}

// NewLivePlaylist returns the live playlist of track. recent holds the channel's newest entries.
func NewLivePlaylist(recent []*media.Entry, track presentation.Track, profile Profile) MediaPlaylist {
	p := MediaPlaylist{Presentation: presentation.SelectLive(profile.ClipTimeline(recent, LivePlaylist)), Track: track, Kind: LivePlaylist, Options: Options{Profile: profile}}
	if p.window = p.Presentation; profile.SkipsBacklog() {
		p.Backlog = p.FindBacklog()
	}
	if p.NeedsEarlierEntry = p.NeedsEarlierEntry || p.GetEntry(-1) == nil; profile == ProfileScript {
		p.ClipBacklog(p.Backlog)
	}
	return p
}

// KeepBacklog is RestoreBacklog for a playlist that all players share, and back to the last entry before the pause.
func (p *MediaPlaylist) KeepBacklog() {
	if !p.RestoreBacklog(p.window.FindLastBeforePause()) {
		p.Presentation = p.window
	}
}

// RestoreBacklog makes a result of NewLivePlaylist that skips a backlog list its whole window, and the entries back to sequence. It reports whether it has.
func (p *MediaPlaylist) RestoreBacklog(sequence uint64) bool {
	restored := p.window
	if len(p.Entries) == len(restored.Entries) || !restored.ExtendStart(sequence) {
		return false
	}
	p.Presentation = restored
	return true
}

// Render returns the playlist.
func (p *MediaPlaylist) Render() []byte {
	listed := *p
	if p.Kind != ReplayPlaylist {
		listed.Presentation = p.RestoreFiller()
	}
	playlist := listed.buildPlaylist()
	if p.Profile == ProfileScript && p.Kind != LivePlaylist && playlist.HasEnded && p.Track.IsAudio() {
		listed.Track = presentation.Track{}
		playlist.MatchDuration(listed.buildPlaylist())
	}
	return playlist.Render()
}

func (p *MediaPlaylist) buildPlaylist() *hlsplaylist.Playlist {
	firstNumber, segments := p.ListSegments(p.Track)
	playlist := &hlsplaylist.Playlist{
		TargetDuration: p.ComputeTargetDuration(segments), FirstNumber: firstNumber + p.CountLaterEnds(p.Track), FirstPeriod: p.Entries[0].Discontinuity,
		HasEnded: p.HasEnded(), OmitsDates: p.Profile == ProfileChromium && !p.needsDates(), IsClip: p.IsClip, Reload: p.Reload,
		HasOnlyKeyframes: p.Track.IsKeyframes(),
	}
	playlist.KeepsDiscontinuities = p.Profile == ProfileScript || p.Profile == ProfileBlocking
	items := make([]hlsplaylist.Item, 0, len(segments))
	for index := range segments {
		switch segment := &segments[index]; {
		case segment.Content == presentation.ContentEnd && segment.Entry == p.GetLastEntry():
		case segment.Content == presentation.ContentEnd && !p.ListsEnds:
			// The last stream keeps the origin's numbers, so that the expiry of an earlier one changes nothing.
			playlist.FirstNumber++
		default:
			items = append(items, p.nameSegment(segment))
		}
	}
	p.assignTags(items)
	p.markDateSteps(items)
	if p.Track.TrackID == "" {
		playlist.HeadTags = string(AppendEarlierDateRanges(nil, p.DateRangeEntries, p.Entries[0].Sequence, p.Entries[0].GetProgramTime()))
		if p.Profile == ProfileChromium {
			p.addParserResets(items)
		}
	}
	gapCount := p.countUnlistedLeadingGaps(items)
	playlist.Items, playlist.FirstNumber = p.removeTrailingGaps(items[gapCount:]), playlist.FirstNumber+uint64(gapCount)
	return playlist
}

// streamEndTag tells the end of a stream from an entry that only carries late audio. Both are short gaps before a discontinuity.
const streamEndTag = "#EXT-X-SPILLWAY-STREAM-END\n"

// nameSegment returns the item of segment, which it replaces by its substitute.
func (p *MediaPlaylist) nameSegment(segment *presentation.Segment) hlsplaylist.Item {
	entry, source, directory := segment.Entry, p.Track, ""
	entryIndex := int(entry.Sequence - p.Entries[0].Sequence)
	if len(p.Substitutes) > 0 {
		source.RenditionIndex = int(p.Substitutes[entryIndex])
	} else if segment.Content == presentation.ContentFiller && source.TrackID == "" && (p.Profile == ProfileScript || p.Profile == ProfileBlocking) {
		source.RenditionIndex = ChooseSubstitute(entry, source.RenditionIndex, segment.StorageIndex-1)
	}
	if source != p.Track {
		*segment, directory = source.ListStoredSegments(entry)[0], "../"+strconv.Itoa(source.RenditionIndex)+"/"
	} else if segment.StandInID != "" {
		directory = "../" + segment.StandInID + "/"
	}
	isEnd := segment.Content == presentation.ContentEnd
	if !p.listsData(segment) {
		segment.Content = presentation.ContentGap
	}
	name := FormatSegmentName(segment)
	if p.Profile == ProfileVLC && canPrependInit(segment) && MayFollowDiscontinuity(source, p.GetEntry(entryIndex-1), entry) {
		name = withInitPrefix + name
	}
	name += p.formatSegmentQuery(segment)
	item := hlsplaylist.Item{Segment: segment, URI: p.Inline.formatURI(File{Track: source, Number: entry.Sequence, Index: uint64(segment.FileIndex)}, directory+name)}
	if segment.Format.InitLength > 0 {
		item.InitURI = p.Inline.formatURI(File{Track: source, IsInit: true, Number: uint64(segment.Period)}, directory+FormatInitName(segment.Period))
	}
	if isEnd {
		item.Notices = streamEndTag
	} else if p.isInBacklog(segment) {
		segment.Content, item.Notices = presentation.ContentGap, hlsplaylist.FormatSkipTag(entry.Sequence, entry.Sequence, "late")
	}
	return item
}

// isInBacklog reports whether segment is video or audio from the time of a skipped entry.
func (p *MediaPlaylist) isInBacklog(segment *presentation.Segment) bool {
	return p.Profile == ProfileBuiltIn && (p.Track.TrackID == "" || p.Track.IsAudio()) &&
		p.IsSkipped(p.Entries[presentation.FindPosition(p.Entries, segment.GetStart()+segment.Duration/2)])
}

// listsData is false for a segment that has arrived after a live playlist had listed it as a gap, which must not change.
func (p *MediaPlaylist) listsData(segment *presentation.Segment) bool {
	return segment.HasData() && (!segment.Format.Late || p.Kind == ReplayPlaylist)
}

// assignTags puts the encoder's tags of each entry before the first of items that does not precede it.
func (p *MediaPlaylist) assignTags(items []hlsplaylist.Item) {
	for _, entry := range p.Entries {
		for len(items) > 0 && (items[0].Entry.Sequence < entry.Sequence || items[0].Entry == entry && items[0].Precedes(0)) {
			items = items[1:]
		}
		switch {
		case len(items) == 0:
			return
		case p.Track.TrackID == "":
			items[0].Tags += entry.Tags
		default:
			// A date range applies to all playlists, and a cue only to its own.
			items[0].Tags += hlsplaylist.RemoveDateRanges(entry.Tags)
		}
	}
}

// needsDates reports whether p is of an audio track, and the media sequence numbers of the audio tracks differ.
// A player that changes between them then finds its position only by date.
func (p *MediaPlaylist) needsDates() bool {
	last := p.GetLastEntry()
	ownNumber, _ := p.Track.GetNumbers(last)
	return p.Track.IsAudio() && slices.ContainsFunc(last.Tracks, func(track media.Track) bool {
		number, _ := presentation.Track{TrackID: presentation.FormatTrackID(&track)}.GetNumbers(last)
		return presentation.IsSeparateAudio(track) && number != ownNumber
	})
}
