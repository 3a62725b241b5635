package hlsformat

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// PlaylistContentType is the media type of every playlist.
const PlaylistContentType = "application/vnd.apple.mpegurl"

// PathwayCount is the number of edges in a multivariant playlist besides the reserve: a primary and a backup.
const PathwayCount = 2

// StartPathwayID is the primary edge's pathway, except that the steering node serves its tracks and its lowest
// renditions. A player then gets its first segment on the connection that is already open.
const StartPathwayID = "start"

// PathwayParameter holds StartPathwayID in the URLs of that pathway's playlists on the edge.
const PathwayParameter = "pathway"

// BANDWIDTH is the peak bitrate, and hls.js steps up only when it measures 1.43 times that. Apple's authoring specification lets
// segments exceed it by peakTolerance. With fewer than minPeakSampleCount segments, it is maxPeakFactor times the nominal bitrate.
const (
	peakTolerance, maxPeakFactor = 1.1, 1.25
	minPeakSampleCount           = 3
)

// Multivariant describes one viewer's multivariant playlist.
type Multivariant struct {
	// Ticket is the result of SealTicket.
	Ticket string
	// Edges holds the primary edge, and then the backup and the reserve, if there are any.
	Edges      []wire.Candidate
	Renditions []media.Rendition
	// MaxBitrate, unless 0, omits the renditions above it, except the lowest of each video codec.
	MaxBitrate int64
	// Program is that of the newest entry, or of the stream of a replay.
	Program media.Program
	// Recent holds the newest entries, whose sizes give the peak bitrates.
	Recent []*media.Entry
	// ReplayOffset is how far behind the live point playback starts; 0 plays live.
	ReplayOffset time.Duration
	// LiveEnd, ClipEnd and RewindDuration are as in Route.
	LiveEnd, ClipEnd, RewindDuration time.Duration
	// StartRenditionCount, if not 0, adds StartPathwayID, on which a player with Content Steering begins. Steering serves the playlists of that many renditions.
	StartRenditionCount int
	// StartPosition, if not 0, is the media time at which that pathway starts. It excludes IsBlocking.
	StartPosition time.Duration
	// ListsStartFirst makes Media3 begin on that pathway, which it otherwise ignores. See IsMedia3.
	ListsStartFirst bool
	// IsBlocking makes live playlists offer blocking reload.
	IsBlocking bool
	// CDNs are the last pathways. With one, Edges may be empty.
	CDNs []CDNPathway

	// secret is the ticket's.
	secret [auth.SecretSize]byte
	// replayFile names a replay's media playlists on the CDN. replayPosition is the middle of its first entry.
	replayFile                  File
	replayPosition, replayStart time.Duration
	// unlistedDuration is the media time between the end of a replay's media playlists and LiveEnd.
	unlistedDuration time.Duration
	player           Player
	// firstManifestHost is set by OfferFirstManifest.
	firstManifestHost string
}

// CDNPathway is one viewer's pathway on a CDN.
type CDNPathway struct{ ID, BaseURL string }

// SetCDNs gives the playlist a pathway on each of cdns. directory and endTime are those of overflow.CDN.SignBaseURL.
func (m *Multivariant) SetCDNs(cdns overflow.List, directory string, endTime time.Time) {
	m.CDNs = nil
	for _, cdn := range cdns {
		m.CDNs = append(m.CDNs, CDNPathway{cdn.GetPathwayID(), cdn.SignBaseURL(directory, endTime)})
	}
}

// SetPlayer omits the pathways that player cannot use.
func (m *Multivariant) SetPlayer(player Player) {
	m.player = player
	m.replayFile.HadEndedAtJoin = m.replayFile.HadEndedAtJoin && player.GetProfile(m.IsBlocking) == ProfileScript
	if player.IsPinned() && m.replayFile.Scope == ScopeStream {
		// Its playhead counts from the entry at which it really starts, even if ReplayOffset reaches further back.
		m.ReplayOffset = m.LiveEnd - m.replayPosition
		m.replayFile.Epoch = time.Now().Add(-m.replayPosition).Round(time.Second).Unix()
		if player != PlayerChromium && player != PlayerGStreamer {
			m.replayFile.JoinTime = time.Now().Unix()
		}
	}
	if player.IsPinned() && len(m.Edges) > 0 {
		m.Edges, m.CDNs = m.Edges[:1], nil
	}
	// Without an edge there is no steering manifest. Only the script players are known to prefer the first pathway then.
	if len(m.Edges) == 0 && len(m.CDNs) > 1 && player != PlayerScript {
		m.CDNs = m.CDNs[:1]
	}
}

// OfferFirstManifest lets the node at host serve FirstManifestPattern, if getEdgeHost knows the edge of the later manifests.
func (m *Multivariant) OfferFirstManifest(host string, getEdgeHost func(wire.EdgeID) string) {
	if len(m.Edges) > 1 && getEdgeHost(m.Edges[len(m.Edges)-1].ID) != "" {
		m.firstManifestHost = host
	}
}

// SetHeaders sets the playlist's type, and lets a browser open its connection to the primary edge early.
func (m *Multivariant) SetHeaders(header http.Header) {
	header.Set("Content-Type", PlaylistContentType)
	if len(m.Edges) > 0 {
		setPreconnectLink(header, m.Edges[0].HTTPSHost)
	}
}

// Render returns the playlist.
func (m *Multivariant) Render() []byte {
	playlist := hlsplaylist.Multivariant{HeadTags: m.Program.Declarations, Tracks: m.Program.Tracks, Variants: m.listVariants(), KeyframeVariants: m.listKeyframeVariants()}
	if m.ReplayOffset > 0 {
		playlist.HeadTags += FormatStartTag(m.getStartOffset())
	}
	if len(m.Edges) > 0 {
		m.addEdgePathways(&playlist)
	}
	for _, cdn := range m.CDNs {
		addPathway(&playlist, cdn.ID, func(directory string) string { return cdn.BaseURL + m.formatOverflowPath(directory) })
	}
	return playlist.Render()
}

// HasHEVCInMPEGTS reports whether a rendition has a form that video.js cannot decode in any browser.
func (m *Multivariant) HasHEVCInMPEGTS() bool {
	return len(m.Recent) > 0 && m.Recent[len(m.Recent)-1].Container == media.ContainerMPEGTS && slices.ContainsFunc(m.Renditions, isHEVC)
}

func isHEVC(rendition media.Rendition) bool {
	return strings.Contains(rendition.Codecs, "hvc1") || strings.Contains(rendition.Codecs, "hev1")
}

// listVariants returns each rendition with its own audio group, and then with each further one.
func (m *Multivariant) listVariants() []hlsplaylist.Variant {
	var own, further []hlsplaylist.Variant
	for index := range m.Renditions {
		rendition, peakFactor := &m.Renditions[index], m.measurePeakFactor(index)
		for groupIndex, group := range rendition.ListAudioGroups() {
			listed := rendition.WithAudioGroup(group, m.Program.Tracks)
			if m.MaxBitrate > 0 && listed.Bitrate > m.MaxBitrate && (group != rendition.AudioGroup || media.FindLowestOfCodec(m.Renditions, index) < index) {
				continue
			}
			variant := hlsplaylist.Variant{Rendition: &listed, RenditionIndex: index, PeakBitrate: int64(float64(listed.Bitrate) * peakFactor)}
			if groupIndex == 0 {
				own = append(own, variant)
				continue
			}
			if m.player == PlayerUnknown { // Media3 drops a variant whose URL another has, and with Content Steering also its audio group.
				variant.Query = "group=" + strconv.Itoa(groupIndex)
			}
			further = append(further, variant)
		}
	}
	return append(own, further...)
}

// formatOverflowPath returns the path of a CDN's media playlist in directory, relative to its BaseURL.
func (m *Multivariant) formatOverflowPath(directory string) string {
	return directory + "/" + m.formatOverflowTarget()
}

// formatOverflowTarget returns the name and the query of the CDN's media playlists.
func (m *Multivariant) formatOverflowTarget() string {
	profile := m.player.GetProfile(m.IsBlocking)
	if m.RewindDuration > 0 {
		return profile.formatName(formatRewindName(m.RewindDuration, m.getNextPeriod()))
	}
	if m.ReplayOffset == 0 {
		return profile.formatName(string(LivePlaylist))
	}
	target := profile.formatName(m.replayFile.formatReplayName())
	if m.player.IsBrowser() {
		// video.js reads EXT-X-START only in a media playlist. All viewers share the CDN's, so the CDN inserts the tag.
		target += fmt.Sprintf("?start=%.3f", -m.getStartOffset().Seconds())
	}
	return target
}

// getStartOffset returns how far before the end of its media playlists a replay starts.
func (m *Multivariant) getStartOffset() time.Duration { return m.ReplayOffset - m.unlistedDuration }

// newRoute counts a replay's position from the end of its own stream, so that its URLs name that stream.
func (m *Multivariant) newRoute() *Route {
	return &Route{
		Ticket: m.Ticket, ReplayOffset: m.getStartOffset(), LiveEnd: m.LiveEnd - m.unlistedDuration, ClipEnd: m.ClipEnd,
		RewindDuration: m.RewindDuration, NextPeriod: m.getNextPeriod(), IsBlocking: m.IsBlocking,
	}
}

func (m *Multivariant) addEdgePathways(playlist *hlsplaylist.Multivariant) {
	hasStartPathway := m.StartRenditionCount > 0
	route := m.newRoute()
	for _, track := range m.Program.Tracks {
		if !track.IsEmbedded {
			route.TrackDirectories = append(route.TrackDirectories, formatTrackDirectory(&track, m.Program.Tracks))
		}
	}
	for _, variant := range playlist.KeyframeVariants {
		route.TrackDirectories = append(route.TrackDirectories, presentation.NewKeyframeTrack(variant.RenditionIndex).TrackID)
	}
	primary, firstPathwayID := m.Edges[0], FormatPathwayID(m.Edges[0].ID)
	if hasStartPathway {
		firstPathwayID = StartPathwayID
	}
	// The last edge serves the steering manifest, which must outlive the primary and, given a reserve, its region.
	if len(m.Edges) > PathwayCount {
		route.BackupHost = m.Edges[PathwayCount-1].HTTPSHost
	}
	manifestURL := route.formatManifestURL(m.Edges[len(m.Edges)-1].HTTPSHost, SteeringFileName)
	if m.firstManifestHost != "" {
		manifestURL = route.formatManifestURL(m.firstManifestHost, firstManifestFileName)
	}
	steeringTag := `#EXT-X-CONTENT-STEERING:SERVER-URI="` + manifestURL + `"`
	playlist.HeadTags += steeringTag + `,PATHWAY-ID="` + firstPathwayID + "\"\n"
	// With PATHWAY-ID, video.js excludes the other pathways before it checks their codecs, and a move enables all their variants.
	// It reads the last tag, and without the attribute starts on the pathway that is listed first. Shaka Player ignores such a tag.
	// video.js cannot play a ladder that has only HEVC, so that needs no second tag.
	if m.player == PlayerScript && m.HasHEVCInMPEGTS() && slices.ContainsFunc(m.Renditions, func(rendition media.Rendition) bool { return !isHEVC(rendition) }) {
		playlist.HeadTags += steeringTag + "\n"
	}
	for _, edge := range m.Edges {
		addPathway(playlist, FormatPathwayID(edge.ID), func(directory string) string { return route.formatPlaylistURL(edge.HTTPSHost, directory) })
	}
	// A player without Content Steering takes the variants in order, so this pathway is last.
	// Its tracks always are, because Media3 before 1.10 stays on the first playlist of a language even after an error.
	if hasStartPathway {
		addPathway(playlist, StartPathwayID, func(directory string) string {
			switch index, err := strconv.Atoi(directory); {
			case err == nil && index >= m.StartRenditionCount, presentation.Track{TrackID: directory}.IsKeyframes():
				// Media3 drops a variant whose URL another has, and then rejects the incomplete pathway.
				return hlsplaylist.AppendQuery(route.formatPlaylistURL(primary.HTTPSHost, directory), PathwayParameter+"="+StartPathwayID)
			case m.StartPosition != 0:
				return hlsplaylist.AppendQuery(route.formatPlaylistPath(directory), fmt.Sprintf("%s=%dns", PositionParameter, m.StartPosition))
			default:
				return route.formatPlaylistPath(directory)
			}
		})
		playlist.Pathways[len(playlist.Pathways)-1].HasFirstVariants = m.ListsStartFirst
	}
}

func addPathway(playlist *hlsplaylist.Multivariant, pathwayID string, formatURI func(directory string) string) {
	playlist.Pathways = append(playlist.Pathways, hlsplaylist.Pathway{ID: pathwayID, FormatURI: func(track *media.Track, video presentation.Track) string {
		if track != nil {
			return formatURI(formatTrackDirectory(track, playlist.Tracks))
		}
		return formatURI(cmp.Or(video.TrackID, strconv.Itoa(video.RenditionIndex)))
	}})
}

// measurePeakFactor returns the ratio of a rendition's BANDWIDTH to its nominal bitrate. RFC 8216 leaves short segments out of the peak.
func (m *Multivariant) measurePeakFactor(renditionIndex int) float64 {
	factor, sampleCount := 1.0, 0
	for _, entry := range m.Recent {
		if rendition := &entry.Renditions[presentation.ClampRenditionIndex(entry, renditionIndex)]; !rendition.IsGap() && 2*entry.Duration >= entry.TargetDuration {
			factor = max(factor, 8*float64(rendition.Length)/entry.Duration.Seconds()/float64(rendition.Bitrate)/peakTolerance)
			sampleCount++
		}
	}
	if sampleCount < minPeakSampleCount {
		return maxPeakFactor
	}
	return min(factor, maxPeakFactor)
}
