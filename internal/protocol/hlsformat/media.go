package hlsformat

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// A live playlist has twice the 3 target durations that a stock player stays behind the live point, so that it
// still finds its next segment after a failover. minLiveWindowTargets adds entries where they are shorter than the target.
const (
	minLiveWindowLength  = 6
	minLiveWindowTargets = 5
)

// ClipLiveWindow returns the entries of a live playlist. Its first entry never moves backwards as recent advances.
// It begins after the end of an earlier stream, and after a change from fMP4 to another container.
func ClipLiveWindow(recent []*media.Entry) []*media.Entry {
	startIndex, targetCount := len(recent), 0.0
	for startIndex > 0 && (len(recent)-startIndex < minLiveWindowLength || targetCount < minLiveWindowTargets) {
		if startIndex < len(recent) && (recent[startIndex-1].IsEnd || dropsInitSection(recent, startIndex)) {
			break
		}
		startIndex--
		targetCount += recent[startIndex].Duration.Seconds() / media.RoundTargetDuration(recent[startIndex].TargetDuration).Seconds()
	}
	return recent[startIndex:]
}

// PlaylistHeader is the first line of every playlist.
const PlaylistHeader = "#EXTM3U\n"

const independentSegmentsTag = "#EXT-X-INDEPENDENT-SEGMENTS\n"

// maxDiscontinuityCount bounds the tags before one entry. After a loss, an entry's discontinuity number can have any value.
const maxDiscontinuityCount = 64

// BlockingReloadTag is only for a player that asks for it. A blocked reload occupies a connection, so a stock player
// would alternate its segments between two, each with its own handshake and slow start (journal/hls-join.md).
const BlockingReloadTag = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"

var dateRangeLines = regexp.MustCompile(`(?m)^#EXT-X-DATERANGE.*\n`)

// MediaPlaylist describes the playlist of one Stream. Its text depends on nothing else.
type MediaPlaylist struct {
	// Entries is contiguous and not empty.
	Entries []*media.Entry
	Stream  Stream
	Kind    PlaylistKind
	// Substitutes is empty, or holds for each entry the rendition whose segment it lists. See ChooseSubstitute.
	Substitutes []uint8
	// Inline is optional, and has an element of Entries.
	Inline InlineSegment
	// DefersGaps lists a gap only once media or the end of the stream follows it.
	DefersGaps bool
	// DefersFirstGap lists a live playlist's gap after media only once another file follows it. A player still learns of a longer outage of its stream.
	DefersFirstGap bool
	// RepeatsInit lists the first segment after a discontinuity together with its initialization section.
	// Previous is then the entry before Entries, or nil if the origin has none.
	RepeatsInit bool
	Previous    *media.Entry
	// OmitsEnds leaves out the ends of earlier streams, at which stock players stall. Otherwise each is a gap, and every entry has its own number.
	OmitsEnds bool
	// OmitsDates applies RemoveDates, unless a change of the audio track needs the dates. It identifies Chromium's own player for needsParserReset.
	OmitsDates bool
	// HasSegmentVersions adds SegmentVersionParameter to the URI of each segment.
	HasSegmentVersions bool
	// DateRangeEntries is optional, and holds the channel's entries with an EXT-X-DATERANGE in ascending order.
	DateRangeEntries []*media.Entry

	// hasEnded is set if the playlist cannot list the entry after Entries.
	hasEnded bool
	// sequenceOffset is added to the first media sequence number.
	sequenceOffset uint64
}

// Render returns the playlist.
func (p *MediaPlaylist) Render() []byte {
	text := p.appendDateRanges(p.renderHeader())
	var keys hlstag.KeyState
	var tags string
	followsMedia, finalGapIndex := false, p.findFinalGapIndex()
	discontinuity, mappedURI, listedLength := p.Entries[0].Discontinuity, "", len(text)
	for entryIndex, entry := range p.Entries {
		if !p.listsEntry(entryIndex) {
			continue
		}
		tagCount := p.countDiscontinuityTags(entryIndex, discontinuity)
		text, discontinuity = append(text, strings.Repeat("#EXT-X-DISCONTINUITY\n", int(tagCount))...), entry.Discontinuity
		source, directory, entryTags := p.getSource(entryIndex)
		// An entry can have no file of a track, or several.
		tags += entryTags
		track, _ := source.findSegment(entry)
		fileIndex := 0
		for offset, file := range track.ListFiles(entry.Duration) {
			isGap := file.Length == 0 || p.omitsTrack(&track)
			if isGap {
				text = append(keys.AppendUnencryptedFile(text), "#EXT-X-GAP\n"...)
			} else {
				if initURI := directory + FormatInitName(discontinuity); track.InitLength > 0 && initURI != mappedURI {
					text, mappedURI = keys.AppendMap(text, p.Inline.formatURI(File{Stream: source, IsInit: true, Number: uint64(discontinuity)}, initURI), track.InitKeys, file.Keys), initURI
				}
				text = keys.AppendKeys(text, file.Keys)
			}
			name := formatFileName(entry, &track, fileIndex)
			if p.RepeatsInit && !isGap && canPrependInit(&track, offset, &file) && source.MayFollowDiscontinuity(p.getPreviousEntry(entryIndex), entry) {
				name = withInitPrefix + name
			}
			uri := p.Inline.formatURI(File{Stream: source, Number: entry.Sequence, Index: uint64(fileIndex)}, directory+name+p.formatSegmentQuery(entry))
			text = appendSegment(text, entry.GetProgramTime().Add(file.StartOffset), tags, file.Duration, uri)
			fileIndex++
			if tags = ""; !isGap || !p.defersGap(followsMedia) && entryIndex < finalGapIndex {
				listedLength = len(text)
			}
			followsMedia = !isGap
		}
	}
	if text = p.finishText(text, listedLength); p.OmitsDates && !p.needsDates() {
		return RemoveDates(text)
	}
	return text
}

// countDiscontinuityTags returns the number of tags before the entry at index. discontinuity is the number of the entry listed before it.
func (p *MediaPlaylist) countDiscontinuityTags(index int, discontinuity uint32) uint32 {
	tagCount := min(max(p.Entries[index].Discontinuity, discontinuity)-discontinuity, maxDiscontinuityCount)
	if tagCount == 0 && p.needsParserReset(index) {
		return countParserResetTags(p.Entries[index])
	}
	return tagCount
}

// finishText removes the deferred gaps, which follow listedLength, and appends the end of the stream.
func (p *MediaPlaylist) finishText(text []byte, listedLength int) []byte {
	if !p.hasEnded && !p.Entries[len(p.Entries)-1].IsEnd {
		return text[:listedLength]
	}
	if p.DefersFirstGap {
		text = text[:listedLength]
	}
	return append(text, "#EXT-X-ENDLIST\n"...)
}

func (p *MediaPlaylist) getPreviousEntry(index int) *media.Entry {
	if index == 0 {
		return p.Previous
	}
	return p.Entries[index-1]
}

func (p *MediaPlaylist) listsEntry(index int) bool {
	return !p.Entries[index].IsEnd || !p.OmitsEnds && index < len(p.Entries)-1
}

// omitsTrack reports whether track arrived after a live playlist had listed it as a gap, which must not change.
func (p *MediaPlaylist) omitsTrack(track *media.Track) bool {
	return track.Late && p.Kind == LivePlaylist
}

// appendSegment appends one entry of a playlist.
func appendSegment(text []byte, programTime time.Time, tags string, duration time.Duration, uri string) []byte {
	programTime, duration = hlstag.RoundInterval(programTime, duration)
	return fmt.Appendf(hlstag.AppendProgramTime(text, programTime), "%s#EXTINF:%.3f,\n%s\n", tags, duration.Seconds(), uri)
}

func (p *MediaPlaylist) renderHeader() []byte {
	first, targetDuration := p.Entries[0], time.Duration(0)
	firstSequence, _ := p.Stream.GetMediaSequences(first)
	firstSequence += p.sequenceOffset
	for _, entry := range p.Entries {
		// Entries from before a change of the encoder's settings can be longer than the newest target.
		targetDuration = max(targetDuration, media.RoundTargetDuration(entry.TargetDuration), entry.Duration.Round(time.Second))
		track, _ := p.Stream.findSegment(entry)
		for _, file := range track.Files {
			targetDuration = max(targetDuration, file.Duration.Round(time.Second))
		}
	}
	text := []byte(PlaylistHeader + "#EXT-X-VERSION:6\n" + independentSegmentsTag)
	text = fmt.Appendf(text, "#EXT-X-TARGETDURATION:%d\n", targetDuration/time.Second)
	return fmt.Appendf(text, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", firstSequence, first.Discontinuity)
}

// getSource returns the stream whose files the entry at entryIndex lists, the prefix of their URIs, and the tags before them.
func (p *MediaPlaylist) getSource(entryIndex int) (source Stream, directory, tags string) {
	source, tags = p.Stream, p.Entries[entryIndex].Tags
	if len(p.Substitutes) > 0 && int(p.Substitutes[entryIndex]) != source.RenditionIndex {
		source.RenditionIndex = int(p.Substitutes[entryIndex])
		directory = "../" + strconv.Itoa(source.RenditionIndex) + "/"
	}
	if source.TrackID != "" {
		entry := p.Entries[entryIndex]
		if index := source.findTrack(entry); index >= 0 && !HasTrack([]*media.Entry{entry}, source) {
			directory = "../" + FormatTrackID(&entry.Tracks[index]) + "/"
		}
		// A date range applies to all playlists, and a cue only to its own.
		tags = dateRangeLines.ReplaceAllString(tags, "")
	}
	return source, directory, tags
}
