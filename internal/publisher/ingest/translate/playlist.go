// Package translate describes CMAF ingest and DASH push by the playlists of an HLS push, so that ingest has one model of an encoder.
// It has no I/O and no clock, and changes no byte of the media. See journal/ingest-formats.md.
package translate

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// windowLength segments of a track are listed, which is as many as ingest remembers.
const windowLength = 32

// Kind is the content type of a track.
type Kind string

// A track of any other kind is not carried.
const (
	KindVideo Kind = "video"
	KindAudio Kind = "audio"
	KindText  Kind = "text"
)

// Declaration is what a multivariant playlist says about a track.
type Declaration struct {
	// PlaylistURI is that of its media playlist, relative to the multivariant one.
	PlaylistURI string `json:"playlist_uri"`
	Kind        Kind   `json:"kind"`
	Name        string `json:"name,omitempty"`
	Language    string `json:"language,omitempty"`
	Codecs      string `json:"codecs,omitempty"`
	// Bitrate is in bit/s, without any other track.
	Bitrate      int64 `json:"bitrate,omitempty"`
	ChannelCount int   `json:"channel_count,omitempty"`
	IsDefault    bool  `json:"default,omitempty"`
	// Attributes is empty, or the rest of the attribute list with a leading comma.
	Attributes string `json:"attributes,omitempty"`
	// captionTags has an EXT-X-MEDIA line for each caption service in a video track.
	captionTags string
}

// Listing is a segment of a Playlist.
type Listing struct {
	URI      string        `json:"uri"`
	InitURI  string        `json:"init_uri,omitempty"`
	Duration time.Duration `json:"duration"`
	// Keys and Tags hold whole lines.
	Keys            string `json:"keys,omitempty"`
	Tags            string `json:"tags,omitempty"`
	IsDiscontinuity bool   `json:"discontinuity,omitempty"`
	// NameValue and IsEstimate are for an emptyTimeline.
	NameValue  uint64 `json:"name_value,omitempty"`
	IsEstimate bool   `json:"estimate,omitempty"`
}

// Playlist is a media playlist.
type Playlist struct {
	FirstSequence uint64    `json:"first_sequence"`
	Listings      []Listing `json:"listings,omitempty"`
	IsEnded       bool      `json:"ended,omitempty"`
	// FollowsUploads means that an emptyTimeline has listed the segments.
	FollowsUploads bool `json:"follows_uploads,omitempty"`
}

func (p *Playlist) getNextSequence() uint64 { return p.FirstSequence + uint64(len(p.Listings)) }

func (p *Playlist) addListing(added Listing) {
	if p.Listings = append(p.Listings, added); len(p.Listings) > windowLength {
		p.FirstSequence, p.Listings = p.FirstSequence+1, p.Listings[1:]
	}
}

// Render returns the text of p.
func (p *Playlist) Render() []byte {
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n", p.FirstSequence)
	var previous Listing
	for _, listed := range p.Listings {
		if listed.IsDiscontinuity {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if listed.Keys != previous.Keys {
			text = append(text, "#EXT-X-KEY:METHOD=NONE\n"+listed.Keys...)
		}
		if listed.InitURI != previous.InitURI && listed.InitURI != "" {
			text = fmt.Appendf(text, "#EXT-X-MAP:URI=%s\n", quoteText(listed.InitURI))
		}
		text, previous = fmt.Appendf(text, "%s#EXTINF:%.6f,\n%s\n", listed.Tags, listed.Duration.Seconds(), listed.URI), listed
	}
	if p.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

// RenderMultivariant returns the playlist of tracks. Each audio codec forms a group, with which every video track plays.
func RenderMultivariant(tracks []Declaration) []byte {
	text, subtitles := []byte("#EXTM3U\n"), ""
	hasVideo := slices.ContainsFunc(tracks, func(track Declaration) bool { return track.Kind == KindVideo })
	// groups has the highest bitrate of each, and the group with the lowest comes first.
	var groups []Declaration
	names, hasDefault := map[string]bool{}, map[string]bool{}
	for _, track := range tracks {
		for line := range strings.Lines(track.captionTags) {
			if !bytes.Contains(text, []byte(line)) {
				text = append(text, line...)
			}
		}
		group, mediaType := "subtitles", "SUBTITLES"
		switch {
		case track.Kind == KindText:
			subtitles = `,SUBTITLES="subtitles"`
		case track.Kind == KindAudio && hasVideo:
			group, mediaType = track.formatAudioGroup(), "AUDIO"
			if index := slices.IndexFunc(groups, func(other Declaration) bool { return other.formatAudioGroup() == group }); index < 0 {
				groups = append(groups, track)
			} else {
				groups[index].Bitrate = max(groups[index].Bitrate, track.Bitrate)
			}
		default:
			continue
		}
		// A group has unique names, and one default (RFC 8216, section 4.3.4.1.1).
		baseName := cmp.Or(track.Name, track.Language, track.PlaylistURI)
		name := baseName
		for number := 2; names[group+name]; number++ {
			name = fmt.Sprint(baseName, " ", number)
		}
		track.IsDefault, hasDefault[group] = track.IsDefault && !hasDefault[group], track.IsDefault || hasDefault[group]
		names[group+name], text = true, track.appendMediaTag(text, mediaType, group, name)
	}
	slices.SortStableFunc(groups, func(a, b Declaration) int {
		return cmp.Or(cmp.Compare(a.ChannelCount, b.ChannelCount), cmp.Compare(a.Codecs, b.Codecs))
	})
	for _, track := range tracks {
		if track.Kind == KindVideo || track.Kind == KindAudio && !hasVideo {
			text = track.appendVariants(text, groups, subtitles)
		}
	}
	return text
}

func (d *Declaration) formatAudioGroup() string {
	codec, _, _ := strings.Cut(d.Codecs, ".")
	if d.ChannelCount > 2 {
		codec += fmt.Sprint("-", d.ChannelCount)
	}
	return strings.TrimSuffix("audio-"+codec, "-")
}

func (d *Declaration) appendMediaTag(text []byte, mediaType, group, name string) []byte {
	text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=%s,GROUP-ID=%s,NAME=%s,URI=%s", mediaType, quoteText(group), quoteText(name), quoteText(d.PlaylistURI))
	if d.Language != "" {
		text = append(text, ",LANGUAGE="+quoteText(d.Language)...)
	}
	if d.ChannelCount > 0 {
		text = fmt.Appendf(text, `,CHANNELS="%d"`, d.ChannelCount)
	}
	if d.IsDefault {
		text = append(text, ",DEFAULT=YES"...)
	}
	return append(text, ",AUTOSELECT=YES"+d.Attributes+"\n"...)
}

func (d *Declaration) appendVariants(text []byte, groups []Declaration, subtitles string) []byte {
	if len(groups) == 0 {
		groups = []Declaration{{}}
	}
	for _, group := range groups {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d", d.Bitrate+group.Bitrate)
		if d.Codecs != "" {
			text = append(text, ",CODECS="+quoteText(strings.TrimSuffix(d.Codecs+","+group.Codecs, ","))...)
		}
		if group.Kind != "" {
			text = append(text, ",AUDIO="+quoteText(group.formatAudioGroup())...)
		}
		if d.Kind == KindVideo {
			text = append(text, d.Attributes...)
		}
		if d.captionTags != "" {
			text = append(text, ",CLOSED-CAPTIONS="+quoteText(captionGroup)...)
		}
		text = append(text, subtitles+"\n./"+d.PlaylistURI+"\n"...)
	}
	return text
}

var textReplacer = strings.NewReplacer(`"`, "'", "\n", " ", "\r", " ")

// quoteText returns a quoted-string of HLS, which has no escape sequences.
func quoteText(text string) string {
	return `"` + textReplacer.Replace(strings.ToValidUTF8(text, "?")) + `"`
}

// formatKeys returns the EXT-X-KEY lines with which an HLS player gets the licences for description, or "" for clear media.
func formatKeys(description *remux.InitDescription) (lines string) {
	const playReadyID, commonID = "9a04f07998404286ab92e65be0885f95", "1077efecc0b24d02ace33c1e52e2fb4b"
	if description.Scheme == "" {
		return ""
	}
	method, keyID := "SAMPLE-AES-CTR", ""
	if strings.HasPrefix(description.Scheme, "cbc") {
		method = "SAMPLE-AES"
	}
	if description.DefaultKeyID != [16]byte{} {
		keyID = fmt.Sprintf(",KEYID=0x%X", description.DefaultKeyID)
	}
	addLine := func(keyFormat, dataType string, data []byte) {
		lines += fmt.Sprintf("#EXT-X-KEY:METHOD=%s,URI=\"data:%s;base64,%s\"%s,KEYFORMAT=%q,KEYFORMATVERSIONS=\"1\"\n", method, dataType, base64.StdEncoding.EncodeToString(data), keyID, keyFormat)
	}
	for _, system := range description.Systems {
		switch id := hex.EncodeToString(system.ID[:]); id {
		case playReadyID:
			addLine("com.microsoft.playready", "text/plain;charset=UTF-16", system.Data)
		case commonID:
			addLine("org.w3.clearkey", "text/plain", description.DefaultKeyID[:])
		default:
			addLine(fmt.Sprintf("urn:uuid:%s-%s-%s-%s-%s", id[:8], id[8:12], id[12:16], id[16:20], id[20:]), "text/plain", system.Box)
		}
	}
	if lines == "" {
		// No player knows this format. The line only tells edges which renditions share a key.
		addLine("urn:mpeg:dash:mp4protection:2011", "text/plain", description.DefaultKeyID[:])
	}
	return lines
}
