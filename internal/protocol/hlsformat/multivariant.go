package hlsformat

import (
	"fmt"
	"regexp"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// PlaylistContentType is the media type of every playlist.
const PlaylistContentType = "application/vnd.apple.mpegurl"

// PathwayCount is the number of edges in a multivariant playlist: a primary and a
// backup. ffmpeg opens every variant of every pathway, so only a script player gets a reserve as well.
const PathwayCount = 2

// StartPathwayID is the primary edge's pathway, except that the steering node serves its lowest
// rendition. A player then gets its first segment on the connection that is already open.
const StartPathwayID = "start"

// peakBitrateFactor estimates the largest segment from the nominal bitrate.
const peakBitrateFactor = 1.25

// validCodecs matches RFC 6381 codec lists, which cannot end a quoted string.
var validCodecs = regexp.MustCompile(`^[A-Za-z0-9.,+ -]+$`)

// Multivariant describes one viewer's multivariant playlist.
type Multivariant struct {
	// Ticket is the result of SealTicket.
	Ticket string
	// Edges holds the primary edge, and then the backup and the reserve, if there are any.
	Edges      []wire.Candidate
	Renditions []media.Rendition
	// ReplayOffset is how far behind the live point playback starts; 0 plays live.
	ReplayOffset time.Duration
	// HasStartPathway adds StartPathwayID, on which a player with Content Steering begins.
	HasStartPathway bool
	// IsBlocking makes live playlists offer blocking reload.
	IsBlocking bool
}

// Render returns the playlist.
func (m *Multivariant) Render() []byte {
	text := []byte(PlaylistHeader + "#EXT-X-INDEPENDENT-SEGMENTS\n")
	if m.ReplayOffset > 0 {
		text = append(text, FormatStartTag(m.ReplayOffset)...)
	}
	route := Route{Ticket: m.Ticket, ReplayOffset: m.ReplayOffset, IsBlocking: m.IsBlocking}
	primary, firstPathwayID := m.Edges[0], FormatPathwayID(m.Edges[0].ID)
	if m.HasStartPathway {
		firstPathwayID = StartPathwayID
	}
	// The backup serves the steering manifest, because it must outlive the primary.
	text = fmt.Appendf(text, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s\",PATHWAY-ID=\"%s\"\n",
		route.formatManifestURL(m.Edges[min(len(m.Edges), PathwayCount)-1].HTTPSHost), firstPathwayID)
	for _, edge := range m.Edges {
		text = m.appendPathway(text, FormatPathwayID(edge.ID), func(index int) string { return route.FormatVariantURL(edge.HTTPSHost, index) })
	}
	// A player without Content Steering takes the variants in order, so this pathway is last.
	if m.HasStartPathway {
		text = m.appendPathway(text, StartPathwayID, func(index int) string {
			if index == 0 {
				return route.formatVariantPath(index)
			}
			return route.FormatVariantURL(primary.HTTPSHost, index)
		})
	}
	return text
}

func (m *Multivariant) appendPathway(text []byte, pathwayID string, formatURI func(renditionIndex int) string) []byte {
	for index := range m.Renditions {
		text = appendStreamInfo(text, &m.Renditions[index])
		text = fmt.Appendf(text, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"\n%s\n", index, pathwayID, formatURI(index))
	}
	return text
}

func appendStreamInfo(text []byte, rendition *media.Rendition) []byte {
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d",
		int64(float64(rendition.Bitrate)*peakBitrateFactor), rendition.Bitrate)
	if validCodecs.MatchString(rendition.Codecs) {
		text = fmt.Appendf(text, ",CODECS=\"%s\"", rendition.Codecs)
	}
	if rendition.Width > 0 && rendition.Height > 0 {
		text = fmt.Appendf(text, ",RESOLUTION=%dx%d", rendition.Width, rendition.Height)
	}
	if rendition.FrameRate > 0 {
		text = fmt.Appendf(text, ",FRAME-RATE=%.3f", rendition.FrameRate)
	}
	return text
}
