package hlsplaylist

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// codecCharacters are those of an RFC 6381 codec list, none of which can end a quoted string.
const codecCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789.,+ -"

// Multivariant is all that the text of a multivariant playlist depends on.
type Multivariant struct {
	// HeadTags holds whole lines that precede the pathways.
	HeadTags string
	Tracks   []media.Track
	Variants []Variant
	// KeyframeVariants describe the I-frame playlists.
	KeyframeVariants []Variant
	Pathways         []Pathway
}

// Variant is a rendition with one audio group, and its peak bitrate, which is 0 if only the nominal one is known.
type Variant struct {
	*media.Rendition
	RenditionIndex int
	PeakBitrate    int64
	// Query, unless empty, is added to the URI.
	Query string
}

// Pathway is one copy of the tracks and variants. Without Content Steering, there is one with an empty ID.
type Pathway struct {
	ID string
	// FormatURI returns the URI of the playlist of track or, if that is nil, of video.
	FormatURI func(track *media.Track, video presentation.Track) string
	// HasFirstVariants lists the variants, but not the tracks, before those of the other pathways.
	HasFirstVariants bool
}

// Render returns the text of m.
func (m *Multivariant) Render() []byte {
	text := []byte(Header + "#EXT-X-INDEPENDENT-SEGMENTS\n" + m.HeadTags)
	for index := range m.Tracks {
		if track := &m.Tracks[index]; track.Kind == media.TrackCaptions {
			text = append(hlstag.AppendMediaTag(text, track, track.Group), '\n')
		}
	}
	for _, pathway := range m.Pathways {
		if pathway.HasFirstVariants {
			text = m.appendVariants(text, pathway)
		}
	}
	for _, pathway := range m.Pathways {
		if text = m.appendTracks(text, pathway); !pathway.HasFirstVariants {
			text = m.appendVariants(text, pathway)
		}
	}
	return text
}

func (m *Multivariant) appendVariants(text []byte, pathway Pathway) []byte {
	for _, variant := range m.Variants {
		text = m.appendVariant(text, pathway, variant)
	}
	for _, variant := range m.KeyframeVariants {
		text = appendKeyframeVariant(text, pathway, variant)
	}
	return text
}

// formatGroup returns the pathway's own name for group, because a track's URI names an edge.
func (p Pathway) formatGroup(group string) string {
	if p.ID == "" {
		return group
	}
	return group + "-" + p.ID
}

// declaresAudio is false if the only audio is multiplexed into fMP4 segments. Shaka Player fails on a declaration of that.
func (m *Multivariant) declaresAudio() bool {
	return slices.ContainsFunc(m.Tracks, func(track media.Track) bool {
		return track.Kind == media.TrackAudio && (!track.IsEmbedded || track.Container != media.ContainerFMP4)
	})
}

func (m *Multivariant) appendTracks(text []byte, pathway Pathway) []byte {
	for index := range m.Tracks {
		track := &m.Tracks[index]
		if track.Kind == media.TrackCaptions || track.Kind == media.TrackAudio && !m.declaresAudio() {
			continue
		}
		if text = hlstag.AppendMediaTag(text, track, pathway.formatGroup(track.Group)); pathway.ID != "" {
			// The attribute is not standard here, but Shaka Player finds no URI for subtitles without it.
			if text = fmt.Appendf(text, ",PATHWAY-ID=\"%s\"", pathway.ID); !track.IsEmbedded {
				text = fmt.Appendf(text, ",STABLE-RENDITION-ID=\"%s\"", presentation.FormatTrackID(track))
			}
		}
		if !track.IsEmbedded {
			text = fmt.Appendf(text, ",URI=\"%s\"", pathway.FormatURI(track, presentation.Track{}))
		}
		text = append(text, '\n')
	}
	return text
}

func (m *Multivariant) appendVariant(text []byte, pathway Pathway, variant Variant) []byte {
	if text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d", cmp.Or(variant.PeakBitrate, variant.Bitrate)); variant.PeakBitrate != 0 {
		text = fmt.Appendf(text, ",AVERAGE-BANDWIDTH=%d", variant.Bitrate)
	}
	if codecs := hlstag.ListCodecs(variant.Rendition, m.Tracks); codecs != "" && strings.Trim(codecs, codecCharacters) == "" {
		text = fmt.Appendf(text, ",CODECS=\"%s\"", codecs)
	}
	if variant.Width > 0 && variant.Height > 0 {
		text = fmt.Appendf(text, ",RESOLUTION=%dx%d", variant.Width, variant.Height)
	}
	if variant.FrameRate > 0 {
		text = fmt.Appendf(text, ",FRAME-RATE=%.3f", variant.FrameRate)
	}
	if variant.AudioGroup != "" && m.declaresAudio() {
		text = append(text, ",AUDIO="+hlstag.QuoteString(pathway.formatGroup(variant.AudioGroup))...)
	}
	const subtitlesPrefix = `,SUBTITLES="`
	if before, rest, hasSubtitles := strings.Cut(","+variant.Attributes, subtitlesPrefix); hasSubtitles {
		group, after, _ := strings.Cut(rest, `"`)
		text = append(text, before+subtitlesPrefix+pathway.formatGroup(group)+`"`+after...)
	} else if variant.Attributes != "" {
		text = append(text, before...)
	}
	if pathway.ID != "" {
		text = fmt.Appendf(text, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"", variant.RenditionIndex, pathway.ID)
	}
	return fmt.Appendf(text, "\n%s\n", AppendQuery(pathway.FormatURI(nil, presentation.Track{RenditionIndex: variant.RenditionIndex}), variant.Query))
}

func appendKeyframeVariant(text []byte, pathway Pathway, variant Variant) []byte {
	text = fmt.Appendf(text, "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,RESOLUTION=%dx%d", variant.PeakBitrate, variant.Bitrate, variant.Width, variant.Height)
	if strings.Trim(variant.Codecs, codecCharacters) == "" {
		text = fmt.Appendf(text, ",CODECS=\"%s\"", variant.Codecs)
	}
	if variant.Attributes != "" {
		text = append(text, ","+variant.Attributes...)
	}
	track := presentation.NewKeyframeTrack(variant.RenditionIndex)
	if pathway.ID != "" {
		text = fmt.Appendf(text, ",STABLE-VARIANT-ID=\"%s\",PATHWAY-ID=\"%s\"", track.TrackID, pathway.ID)
	}
	return fmt.Appendf(text, ",URI=\"%s\"\n", pathway.FormatURI(nil, track))
}

// AppendQuery returns uri with further parameters, which can be empty.
func AppendQuery(uri, parameters string) string {
	switch {
	case parameters == "":
		return uri
	case strings.Contains(uri, "?"):
		return uri + "&" + parameters
	default:
		return uri + "?" + parameters
	}
}
