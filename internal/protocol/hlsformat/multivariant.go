package hlsformat

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// PlaylistContentType is the media type of every playlist.
const PlaylistContentType = "application/vnd.apple.mpegurl"

// PathwayCount is the number of edges in a multivariant playlist: a primary and a
// backup. ffmpeg opens every variant of every pathway, so a third would cost more than it saves.
const PathwayCount = 2

// peakBitrateFactor estimates the largest segment from the nominal bitrate.
const peakBitrateFactor = 1.25

// validCodecs matches RFC 6381 codec lists, which cannot end a quoted string.
var validCodecs = regexp.MustCompile(`^[A-Za-z0-9.,+ -]+$`)

// Multivariant describes one viewer's multivariant playlist.
type Multivariant struct {
	// Ticket is the result of SealTicket.
	Ticket string
	// Edges holds the primary edge and then the backup, if there is one.
	Edges      []wire.Candidate
	Renditions []media.Rendition
	// ReplayOffset is how far behind the live point playback starts; 0 plays live.
	ReplayOffset time.Duration
}

// Render returns the playlist.
func (m *Multivariant) Render() []byte {
	text := []byte("#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n")
	kind := LivePlaylist
	if m.ReplayOffset > 0 {
		kind = ReplayPlaylist
		text = fmt.Appendf(text, "#EXT-X-START:TIME-OFFSET=%.3f\n", -m.ReplayOffset.Seconds())
	}
	if len(m.Edges) > 1 {
		// The backup serves the steering manifest, because it must outlive the primary.
		text = fmt.Appendf(text, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s\",PATHWAY-ID=\"%s\"\n",
			formatURL(m.Edges[1].HTTPSHost, m.Ticket, SteeringFileName), FormatPathwayID(m.Edges[0].ID))
	}
	for _, edge := range m.Edges {
		for index := range m.Renditions {
			text = appendStreamInfo(text, &m.Renditions[index])
			text = fmt.Appendf(text, ",STABLE-VARIANT-ID=\"%d\",PATHWAY-ID=\"%s\"\n%s\n",
				index, FormatPathwayID(edge.ID), formatURL(edge.HTTPSHost, m.Ticket, strconv.Itoa(index), string(kind)))
		}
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
	return text
}
