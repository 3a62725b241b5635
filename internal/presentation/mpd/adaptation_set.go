package mpd

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// An entry has only the measured bitrate of a track, and a Representation's must not change. That of a rendition includes its tracks.
const audioBitratePerChannel, textBitrate = 64_000, 1000

const roleScheme = "urn:mpeg:dash:role:2011"

var (
	languagePattern = regexp.MustCompile(`^[a-zA-Z]{1,8}(-[a-zA-Z0-9]{1,8})*$`)
	codecsPattern   = regexp.MustCompile(`^[\w.+-]+(,[\w.+-]+)*$`)
	// transferCharacteristics are those of ISO/IEC 23091-2 for each VIDEO-RANGE.
	transferCharacteristics = map[string]string{"PQ": "16", "HLG": "18"}
	// dolbyChannelMasks are those that DVB-DASH requires for AC-3 and E-AC-3, by channel count.
	dolbyChannelMasks = map[int]string{1: "4000", 2: "A000", 6: "F801", 8: "FA01"}
)

// buildAdaptationSets returns none if p has no segment of a rendition.
func (p *period) buildAdaptationSets() (sets []adaptationSet, err error) {
	p.tracks = p.listTracks()
	fullest := slices.MaxFunc(p.entries, func(a, b *media.Entry) int { return cmp.Compare(len(a.Renditions), len(b.Renditions)) })
	for index := range fullest.Renditions {
		if index >= cmp.Or(p.source.RenditionCount, media.MaxRenditionCount) && media.FindLowestOfCodec(fullest.Renditions, index) < index {
			continue
		}
		if sets, err = p.addRendition(sets, index); err != nil {
			return nil, err
		}
	}
	if len(sets) == 0 {
		return nil, nil
	}
	linkVideoSets(sets)
	for index := range p.tracks {
		if track := &p.tracks[index]; !track.IsEmbedded {
			if sets, err = p.addTrack(sets, track); err != nil {
				return nil, err
			}
		}
	}
	for index := range sets {
		sets[index].shareTemplate()
	}
	return sets, nil
}

// listTracks returns each track that an entry of p has. Audio tracks do not end within a period,
// so those of the newest entry with the most replace any that have had other names.
func (p *period) listTracks() []media.Track {
	described := p.entries[0]
	for _, entry := range p.entries {
		if len(entry.Tracks) >= len(described.Tracks) {
			described = entry
		}
	}
	tracks, hasAudio := slices.Clip(described.Tracks), slices.ContainsFunc(described.Tracks, presentation.IsSeparateAudio)
	for _, entry := range p.entries {
		for index := range entry.Tracks {
			track := &entry.Tracks[index]
			isListed := slices.ContainsFunc(tracks, func(other media.Track) bool {
				return other.Kind == track.Kind && other.Group == track.Group && other.Name == track.Name
			})
			if !isListed && len(tracks) < 2*media.MaxTrackCount && (track.Kind != media.TrackAudio || !hasAudio) {
				tracks = append(tracks, *track)
			}
		}
	}
	return tracks
}

// isOwnSegment is false for a stand-in, unless that is an earlier name of the track.
func (p *period) isOwnSegment(segment *presentation.Segment, track presentation.Track) bool {
	return hasOwnRendition(segment, track) &&
		(segment.StandInID == "" || !slices.ContainsFunc(p.tracks, func(other media.Track) bool { return presentation.FormatTrackID(&other) == segment.StandInID }))
}

// addRendition adds a rendition to the set of those with its codec, video range and key.
func (p *period) addRendition(sets []adaptationSet, index int) ([]adaptationSet, error) {
	template, newest := p.buildTemplate(presentation.Track{RenditionIndex: index})
	if template == nil {
		return sets, nil
	}
	format := newest.Format
	set := adaptationSet{ContentType: "video", MIMEType: "video/mp4", Accessibility: describeCaptions(p.tracks), InbandEventStreams: p.source.describeInbandEventStreams()}
	if format.GetVideoCodec() == "" && format.Width == 0 {
		set.ContentType, set.MIMEType = "audio", "audio/mp4"
	}
	if err := p.describeSet(&set, newest); err != nil {
		return nil, err
	}
	videoRange := attribute.ParseList(format.Attributes).GetValue("VIDEO-RANGE")
	if value := transferCharacteristics[videoRange]; value != "" {
		set.Properties = []descriptor{{"urn:mpeg:mpegB:cicp:TransferCharacteristics", value}}
	}
	set.ID, set.Roles = computeSetID(fmt.Sprint(format.GetVideoCodec(), set.Properties, set.Protections)), []descriptor{{roleScheme, "main"}}
	setIndex := slices.IndexFunc(sets, func(other adaptationSet) bool { return other.ID == set.ID })
	if setIndex < 0 {
		setIndex, sets = len(sets), append(sets, set)
	}
	added := representation{
		ID: strconv.Itoa(index), Bandwidth: min(format.Bitrate, math.MaxUint32), Codecs: formatCodecs(format.Codecs),
		Width: format.Width, Height: format.Height, FrameRate: formatFrameRate(format.FrameRate), Template: template,
	}
	target := &sets[setIndex]
	target.MaxWidth, target.MaxHeight = max(target.MaxWidth, added.Width), max(target.MaxHeight, added.Height)
	if target.maxFrameRate < format.FrameRate {
		target.maxFrameRate, target.MaxFrameRate = format.FrameRate, added.FrameRate
	}
	target.Representations, p.isMultiplexed = append(target.Representations, added), p.isMultiplexed || strings.Contains(added.Codecs, ",")
	target.videoFormat = format.GetVideoCodec() + videoRange
	return sets, nil
}

// linkVideoSets lets a player switch between the sets that differ only in their keys.
func linkVideoSets(sets []adaptationSet) {
	for index := range sets {
		var ids []string
		for _, other := range sets {
			if other.ID != sets[index].ID && other.videoFormat == sets[index].videoFormat {
				ids = append(ids, strconv.FormatUint(uint64(other.ID), 10))
			}
		}
		if ids != nil {
			sets[index].Properties = append(sets[index].Properties, descriptor{"urn:mpeg:dash:adaptation-set-switching:2016", strings.Join(ids, ",")})
		}
	}
}

func (p *period) addTrack(sets []adaptationSet, track *media.Track) ([]adaptationSet, error) {
	id := presentation.FormatTrackID(track)
	template, newest := p.buildTemplate(presentation.Track{TrackID: id})
	if template == nil {
		p.lacksAudio = p.lacksAudio || track.Kind == media.TrackAudio
		return sets, nil
	}
	set := adaptationSet{ID: computeSetID(id), ContentType: "text", MIMEType: "application/mp4", Label: track.Name, Language: "und"}
	if languagePattern.MatchString(track.Language) {
		set.Language = track.Language
	}
	if track.Kind == media.TrackAudio {
		set.ContentType, set.MIMEType = "audio", "audio/mp4"
	}
	if err := p.describeSet(&set, newest); err != nil {
		return nil, err
	}
	added := representation{ID: id, Bandwidth: textBitrate, Codecs: formatCodecs(newest.Format.Codecs), Template: template}
	if track.Kind == media.TrackAudio {
		added.Bandwidth = max(set.audioBitrate, audioBitratePerChannel*int64(cmp.Or(set.channelCount, 2)))
	} else if newest.Container == media.ContainerWebVTT {
		added.Codecs = "wvtt"
	}
	set.Roles, set.Accessibility = describeRoles(p.tracks, track)
	set.Representations = []representation{added}
	return append(sets, set), nil
}

// describeRoles maps the attributes of HLS. The main audio is the default track, or else the first.
func describeRoles(tracks []media.Track, track *media.Track) (roles, accessibility []descriptor) {
	const purposeScheme = "urn:tva:metadata:cs:AudioPurposeCS:2007"
	attributes := attribute.ParseList(track.Attributes)
	if characteristics := attributes.GetValue("CHARACTERISTICS"); strings.Contains(characteristics, "describes-video") {
		accessibility = []descriptor{{purposeScheme, "1"}}
	} else if strings.Contains(characteristics, "describes-music-and-sound") {
		accessibility = []descriptor{{purposeScheme, "2"}}
	}
	mainIndex := slices.IndexFunc(tracks, func(other media.Track) bool { return presentation.IsSeparateAudio(other) && other.IsDefault })
	if mainIndex < 0 {
		mainIndex = slices.IndexFunc(tracks, presentation.IsSeparateAudio)
	}
	role := "alternate"
	switch {
	case attributes.GetValue("FORCED") == "YES":
		role = "forced-subtitle"
	case track.Kind != media.TrackAudio:
		role = "subtitle"
	case track.IsDefault || track == &tracks[mainIndex]:
		role = "main"
	}
	return []descriptor{{roleScheme, role}}, accessibility
}

// describeSet sets the fields that come from the initialization section of newest. Only those of encrypted media are indispensable.
func (p *period) describeSet(set *adaptationSet, newest *presentation.Segment) error {
	set.IsAligned, set.AccessPointType = true, 1
	isEncrypted := newest.Entry.IsEncrypted || newest.Keys != ""
	if set.ContentType == "text" || set.ContentType == "video" && !isEncrypted {
		return nil
	}
	description, err := p.source.DescribeInit(newest)
	if err != nil && isEncrypted {
		return err
	}
	set.SampleRate, set.channelCount, set.Protections = description.SampleRate, description.ChannelCount, describeProtection(&description, newest.Keys)
	set.audioBitrate = description.AudioBitrate
	if mask := dolbyChannelMasks[set.channelCount]; mask != "" && (newest.Format.Codecs == "ac-3" || newest.Format.Codecs == "ec-3") {
		set.Channels = []descriptor{{"tag:dolby.com,2014:dash:audio_channel_configuration:2011", mask}}
	} else if set.channelCount > 0 {
		set.Channels = []descriptor{{"urn:mpeg:dash:23003:3:audio_channel_configuration:2011", strconv.Itoa(set.channelCount)}}
	}
	return nil
}

// describeProtection lists the DRM systems of an initialization section, and those that only the EXT-X-KEY lines in keys name.
// The latter get a pssh box only for the default key, because others rotate and an AdaptationSet must not change. The segments then have the boxes.
func describeProtection(description *remux.InitDescription, keys string) []contentProtection {
	if description.Scheme == "" {
		return nil
	}
	protections := []contentProtection{{descriptor: descriptor{"urn:mpeg:dash:mp4protection:2011", description.Scheme}}}
	if description.DefaultKeyID != [16]byte{} {
		protections[0].DefaultKeyID = formatUUID(description.DefaultKeyID)
	}
	for _, system := range description.Systems {
		protections = append(protections, contentProtection{descriptor: descriptor{Scheme: "urn:uuid:" + formatUUID(system.ID)}, SystemHeader: base64.StdEncoding.EncodeToString(system.Box)})
	}
	for line := range strings.Lines(keys) {
		scheme := strings.ToLower(attribute.ParseList(line).GetValue("KEYFORMAT"))
		if scheme = cmp.Or(keyFormatSchemes[scheme], scheme); strings.HasPrefix(scheme, "urn:uuid:") && !slices.ContainsFunc(protections, func(other contentProtection) bool { return other.Scheme == scheme }) {
			protections = append(protections, contentProtection{descriptor: descriptor{Scheme: scheme}, SystemHeader: findSystemHeader(description, line, scheme)})
		}
	}
	// dash.js gets no licence under the ID of the common format, and needs a key ID under that of DASH-IF.
	if index := slices.IndexFunc(protections, func(other contentProtection) bool { return other.Scheme == commonFormatScheme }); index >= 0 && protections[0].DefaultKeyID != "" {
		protections[index] = contentProtection{descriptor: descriptor{"urn:uuid:e2719d58-a985-b3c9-781a-b030af78d30e", "ClearKey1.0"}}
	}
	return protections
}

// findSystemHeader returns the pssh box, in base64, for an EXT-X-KEY line of the default key, or "". The line of PlayReady has only the data of the box.
func findSystemHeader(description *remux.InitDescription, line, scheme string) string {
	attributes := attribute.ParseList(line)
	_, text, _ := strings.Cut(attributes.GetValue("URI"), ";base64,")
	data, err := base64.StdEncoding.DecodeString(text)
	keyID := attributes.GetBytes("KEYID")
	if err != nil || len(data) == 0 || description.DefaultKeyID == [16]byte{} || keyID != nil && !bytes.Equal(keyID, description.DefaultKeyID[:]) {
		return ""
	}
	if scheme == keyFormatSchemes["com.microsoft.playready"] && remux.ParseProtectionSystems(data) == nil {
		systemID, _ := hex.DecodeString(strings.NewReplacer("urn:uuid:", "", "-", "").Replace(scheme)) // The constant is valid.
		data = remux.EncodeSystemHeader(systemID, data)
	}
	if remux.ParseProtectionSystems(data) == nil {
		return ""
	}
	return base64.StdEncoding.EncodeToString(data)
}

// commonFormatScheme is that of the W3C's common pssh box, which players take for Clear Key.
const commonFormatScheme = "urn:uuid:1077efec-c0b2-4d02-ace3-3c1e52e2fb4b"

// keyFormatSchemes has the values of KEYFORMAT that are no UUID.
var keyFormatSchemes = map[string]string{
	"com.microsoft.playready": "urn:uuid:9a04f079-9840-4286-ab92-e65be0885f95", "org.w3.clearkey": commonFormatScheme,
}

func formatUUID(id [16]byte) string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// describeCaptions declares the CEA-608 channels and CEA-708 services in the video (SCTE 214-1).
func describeCaptions(tracks []media.Track) (descriptors []descriptor) {
	var channels, services []string
	for _, track := range tracks {
		id := attribute.ParseList(track.Attributes).GetValue("INSTREAM-ID")
		if number, isService := strings.CutPrefix(id, "SERVICE"); isService {
			services = append(services, number+"=lang:"+cmp.Or(track.Language, "und"))
		} else if id != "" {
			channels = append(channels, id+"="+cmp.Or(track.Language, "und"))
		}
	}
	return slices.DeleteFunc([]descriptor{
		{"urn:scte:dash:cc:cea-608:2015", strings.Join(channels, ";")}, {"urn:scte:dash:cc:cea-708:2015", strings.Join(services, ";")},
	}, func(element descriptor) bool { return element.Value == "" })
}

// shareTemplate moves the template of the representations to s, if they all have the same.
func (s *adaptationSet) shareTemplate() {
	first := s.Representations[0].Template
	if !slices.ContainsFunc(s.Representations, func(other representation) bool { return *other.Template != *first }) {
		s.Template = first
		for index := range s.Representations {
			s.Representations[index].Template = nil
		}
	}
}

// computeSetID returns an ID that does not depend on the other sets. It is positive as a signed 32-bit number, which players store.
func computeSetID(identity string) uint32 { return crc32.ChecksumIEEE([]byte(identity)) >> 1 }

func formatCodecs(codecs string) string {
	return codecsPattern.FindString(strings.ReplaceAll(codecs, " ", ""))
}

// formatFrameRate returns a whole number or a fraction, or "" for 0.
func formatFrameRate(rate float64) string {
	const tolerance = 0.002
	switch {
	case rate < 1e-3:
		return ""
	case math.Abs(rate-math.Round(rate)) < tolerance:
		return fmt.Sprintf("%.0f", rate)
	case math.Abs(rate*1.001-math.Round(rate*1.001)) < tolerance:
		return fmt.Sprintf("%.0f000/1001", rate*1.001)
	default:
		return fmt.Sprintf("%.0f/1000", rate*1000)
	}
}
