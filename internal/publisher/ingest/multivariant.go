package ingest

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// audioOnlyCodecs matches an RFC 6381 list of audio formats.
var audioOnlyCodecs = regexp.MustCompile(`(?i)^((mp4a\.[^,]+|ac-3|ec-3|opus|flac),?)+$`)

var trackKinds = map[string]media.TrackKind{"AUDIO": media.TrackAudio, "SUBTITLES": media.TrackSubtitles, "CLOSED-CAPTIONS": media.TrackCaptions}

// ladderParser converts a multivariant playlist.
type ladderParser struct {
	ladder
	channel, playlistPath string
	omissions             []string
	// furtherAudioCodecs holds the declared format of each audio group that is not a variant's own.
	furtherAudioCodecs map[string]string
}

// parseLadder returns the ladder that file declares, and what it has to omit. A packager's first playlist can have no variants.
func parseLadder(channel string, file upload) (ladder, []string) {
	parser := ladderParser{channel: channel, playlistPath: file.path, furtherAudioCodecs: map[string]string{}}
	var streamAttributes attribute.List
	for line := range strings.Lines(string(file.body)) {
		line = normalizeLine(line, &parser.omissions)
		switch name, value, _ := strings.Cut(line, ":"); {
		case line == "":
		case name == "#EXT-X-STREAM-INF":
			streamAttributes = attribute.ParseList(value)
		case name == "#EXT-X-MEDIA":
			parser.addAlternate(attribute.ParseList(value))
		case line[0] != '#':
			parser.addVariant(line, streamAttributes)
		case shouldPassTag(line, &parser.omissions):
			parser.Declarations = appendTag(parser.Declarations, line, parser.recordOmission)
		}
	}
	parser.selectVariants()
	parser.selectAlternates()
	parser.shareSubtitles()
	parser.OmittedTracks = slices.DeleteFunc(parser.OmittedTracks, parser.hasTrack)
	return parser.ladder, parser.omissions
}

func (p *ladderParser) recordOmission(format string, arguments ...any) {
	p.omissions = append(p.omissions, fmt.Sprintf(format, arguments...))
}

// resolveTrack returns the track at uri. It counts as omitted until parseLadder has selected it.
func (p *ladderParser) resolveTrack(uri string) string {
	track := localizePath(p.channel, p.playlistPath, resolvePath(p.playlistPath, uri))
	if len(p.OmittedTracks) < 2*maxTrackCount && len(track) <= maxPathLength && !slices.Contains(p.OmittedTracks, track) {
		p.OmittedTracks = append(p.OmittedTracks, track)
	}
	return track
}

// formatOthers returns the attributes without interpreted, and without stableID, for which edges have their own value.
func (p *ladderParser) formatOthers(attributes attribute.List, stableID string, interpreted ...string) string {
	if attributes.GetValue(stableID) != "" {
		p.recordOmission("the attribute %s", stableID)
	}
	return p.limitText(attributes.FormatOthers(append(interpreted, stableID)...))
}

// limitText returns text, or "" if an entry cannot hold it.
func (p *ladderParser) limitText(text string) string {
	if len(text) > media.MaxTextLength || strings.Contains(text, "\r") {
		p.recordOmission("attributes that are not one line of at most %d bytes: %.32q", media.MaxTextLength, text)
		return ""
	}
	return text
}

func (p *ladderParser) addVariant(uri string, attributes attribute.List) {
	var width, height uint16
	_, _ = fmt.Sscanf(attributes.GetValue("RESOLUTION"), "%dx%d", &width, &height) // The size is optional.
	added := variant{
		Width: int(width), Height: int(height),
		Track: p.resolveTrack(uri), Codecs: p.limitText(attributes.GetValue("CODECS")), AudioGroup: p.limitText(attributes.GetValue("AUDIO")),
		Bitrate: int64(cmp.Or(attributes.GetNumber("AVERAGE-BANDWIDTH"), attributes.GetNumber("BANDWIDTH"))), FrameRate: attributes.GetNumber("FRAME-RATE"),
		Attributes: p.formatOthers(attributes, "STABLE-VARIANT-ID", "BANDWIDTH", "AVERAGE-BANDWIDTH", "CODECS", "RESOLUTION", "FRAME-RATE", "AUDIO", "VIDEO", "PATHWAY-ID", "PROGRAM-ID", media.AudioGroupsAttribute),
	}
	// A playlist repeats a variant for each audio group that it can play with.
	switch index := slices.IndexFunc(p.Variants, func(v variant) bool { return v.Track == added.Track }); {
	case index < 0 && len(p.Variants) < maxTrackCount:
		p.Variants = append(p.Variants, added)
	case index >= 0 && added.AudioGroup != "" && p.Variants[index].AudioGroup != "":
		p.addAudioGroup(&p.Variants[index], added)
	}
}

// addAudioGroup adds the group of repeated to listed. The first group with AAC is the variant's own, because every viewer decodes that.
func (p *ladderParser) addAudioGroup(listed *variant, repeated variant) {
	groups, result := listed.listAudioGroups(), *listed
	if slices.Contains(groups, repeated.AudioGroup) {
		return
	}
	others, further := slices.Clone(groups[1:]), repeated
	if strings.HasPrefix(findAudioCodec(repeated.Codecs), "mp4a") && !strings.HasPrefix(findAudioCodec(listed.Codecs), "mp4a") {
		result, further = repeated, *listed
	}
	others = append(others, further.AudioGroup)
	result.Attributes = strings.TrimPrefix(fmt.Sprintf(`%s,%s="%s"`, attribute.ParseList(result.Attributes).FormatOthers(media.AudioGroupsAttribute), media.AudioGroupsAttribute, strings.Join(others, ",")), ",")
	// shareSubtitles needs room too.
	if len(result.Attributes) > media.MaxTextLength*3/4 || strings.ContainsAny(further.AudioGroup, `,"`) {
		p.recordOmission("the audio group %q of the variant %s: its name has a comma, or the variant's attributes are too long", repeated.AudioGroup, listed.Track)
		return
	}
	*listed = result
	p.furtherAudioCodecs[further.AudioGroup] = findAudioCodec(further.Codecs)
}

func (p *ladderParser) addAlternate(attributes attribute.List) {
	kind, isKnown := trackKinds[attributes.GetValue("TYPE")]
	if !isKnown || len(p.Alternates) == media.MaxTrackCount {
		p.recordOmission("the track %q: a channel carries %d audio and text tracks, and no alternate video", attributes.GetValue("NAME"), media.MaxTrackCount)
		p.resolveTrack(attributes.GetValue("URI"))
		return
	}
	added := alternate{Track: media.Track{
		Kind: kind, Group: p.limitText(attributes.GetValue("GROUP-ID")), Name: p.limitText(attributes.GetValue("NAME")),
		Language: p.limitText(attributes.GetValue("LANGUAGE")), IsDefault: attributes.GetValue("DEFAULT") == "YES", IsEmbedded: true,
	}}
	added.Attributes = p.formatOthers(attributes, "STABLE-RENDITION-ID", "TYPE", "GROUP-ID", "NAME", "LANGUAGE", "DEFAULT", "URI")
	if uri := attributes.GetValue("URI"); uri != "" {
		added.Path, added.IsEmbedded = p.resolveTrack(uri), false
	}
	p.Alternates = append(p.Alternates, added)
}

func (p *ladderParser) selectVariants() {
	// ffmpeg also lists each audio track as a variant of its own.
	if others := slices.DeleteFunc(slices.Clone(p.Variants), func(v variant) bool { return p.hasAudioTrack(v.Track) }); len(others) > 0 {
		p.Variants = others
	}
	// Every viewer starts at the lowest rendition, which therefore must have a picture if any has.
	hasVideo := slices.ContainsFunc(p.Variants, func(v variant) bool { return !audioOnlyCodecs.MatchString(v.Codecs) })
	p.Variants = slices.DeleteFunc(p.Variants, func(v variant) bool {
		isOmitted := hasVideo && audioOnlyCodecs.MatchString(v.Codecs)
		if isOmitted {
			p.recordOmission("the audio-only variant %s", v.Track)
		}
		return isOmitted
	})
	p.sortVariants()
	for len(p.Variants) > media.MaxRenditionCount {
		// Removing every other variant from the middle keeps the ladder's range.
		index := 1 + (len(p.Variants)-media.MaxRenditionCount)*2%(len(p.Variants)-2)
		p.recordOmission("the variant %s: a channel carries %d", p.Variants[index].Track, media.MaxRenditionCount)
		p.Variants = slices.Delete(p.Variants, index, index+1)
	}
}

func (p *ladderParser) selectAlternates() {
	p.Alternates = slices.DeleteFunc(p.Alternates, func(a alternate) bool {
		isUnused := a.Kind == media.TrackAudio && !slices.ContainsFunc(p.Variants, func(v variant) bool { return slices.Contains(v.listAudioGroups(), a.Group) })
		if isUnused && len(p.Variants) > 0 {
			p.recordOmission("the audio track %q: no variant plays with its group %q", a.Name, a.Group)
		}
		return isUnused
	})
	for index := range p.Alternates {
		if listed := &p.Alternates[index]; p.hasVariant(listed.Path) {
			listed.Path, listed.IsEmbedded = "", true
		} else if listed.Kind == media.TrackAudio {
			listed.Codecs = p.furtherAudioCodecs[listed.Group]
		}
	}
}

// shareSubtitles gives the first subtitle group to the variants without one. ffmpeg can attach a
// track to only one variant, and viewers would lose their subtitles with each change of rendition.
func (p *ladderParser) shareSubtitles() {
	first := slices.IndexFunc(p.Alternates, func(a alternate) bool { return a.Kind == media.TrackSubtitles })
	for index := range p.Variants {
		if listed := &p.Variants[index]; first >= 0 && attribute.ParseList(listed.Attributes).GetValue("SUBTITLES") == "" {
			listed.Attributes = p.limitText(strings.TrimPrefix(listed.Attributes+`,SUBTITLES="`+p.Alternates[first].Group+`"`, ","))
		}
	}
}
