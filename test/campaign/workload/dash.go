package workload

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// mpdDocument has the elements of an MPD that locate its video segments.
type mpdDocument struct {
	Duration string `xml:"mediaPresentationDuration,attr"`
	Periods  []struct {
		ID   string `xml:"id,attr"`
		Sets []struct {
			ContentType string `xml:"contentType,attr"`
			Template    struct {
				TimeScale      int64  `xml:"timescale,attr"`
				Initialization string `xml:"initialization,attr"`
				Media          string `xml:"media,attr"`
				Runs           []struct {
					Time        *int64 `xml:"t,attr"`
					Duration    int64  `xml:"d,attr"`
					RepeatCount int    `xml:"r,attr"`
				} `xml:"SegmentTimeline>S"`
			} `xml:"SegmentTemplate"`
			Representations []struct {
				ID string `xml:"id,attr"`
			} `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

// dashSegment is one listed video segment. Its period and timestamp identify it on every edge.
type dashSegment struct {
	periodID       string
	timestamp      time.Duration
	renditionIndex int
	entry          playlistEntry
}

// listSegments returns the segments of the representation that choice selects, in order.
func (d *mpdDocument) listSegments(choice int) (segments []dashSegment) {
	for _, period := range d.Periods {
		for _, set := range period.Sets {
			if set.ContentType != "video" || len(set.Representations) == 0 || set.Template.TimeScale == 0 {
				continue
			}
			index := choice % len(set.Representations)
			var ticks int64
			for _, run := range set.Template.Runs {
				if run.Time != nil {
					ticks = *run.Time
				}
				for range run.RepeatCount + 1 {
					names := strings.NewReplacer("$RepresentationID$", set.Representations[index].ID, "$Time$", strconv.FormatInt(ticks, 10))
					segments = append(segments, dashSegment{
						periodID: period.ID, timestamp: time.Duration(ticks) * time.Second / time.Duration(set.Template.TimeScale), renditionIndex: index,
						entry: playlistEntry{fileName: names.Replace(set.Template.Media), initFileName: names.Replace(set.Template.Initialization)},
					})
					ticks += run.Duration
				}
			}
		}
	}
	return segments
}

// dashPlayer follows the MPD of one edge, and joins again after any error.
type dashPlayer struct {
	*hlsPlayer
	choice int
	// previous is the last segment that it has received.
	previous dashSegment
}

func (w *Workload) playDASH(ctx context.Context, viewer Viewer, addEvent func(record.Event)) error {
	player := &dashPlayer{hlsPlayer: &hlsPlayer{workload: w, httpClient: newHTTPClient(w.viewerTLS), addEvent: addEvent}, choice: viewer.Choice}
	defer player.httpClient.CloseIdleConnections()
	return player.repeatJoins(ctx, viewer.Choice, func(attempt int) error {
		joinURL := strings.NewReplacer("/hls/", "/dash/", ".m3u8", ".mpd").Replace(w.formatJoinURL(viewer.Channel, attempt))
		return player.followMPD(player.traceMachine(ctx), joinURL)
	})
}

func (p *dashPlayer) followMPD(ctx context.Context, address string) error {
	for {
		body, finalURL, err := fetchURL(ctx, p.httpClient, address)
		if err != nil {
			return err
		}
		var document mpdDocument
		location, err := url.Parse(finalURL)
		if err := errors.Join(err, xml.Unmarshal(body, &document)); err != nil {
			return errors.Join(errProtocol, err)
		}
		segments := document.listSegments(p.choice)
		if len(segments) == 0 {
			return fmt.Errorf("%w: no video segment in MPD %q", errProtocol, body)
		}
		nextIndex := 1 + slices.IndexFunc(segments, func(segment dashSegment) bool {
			return segment.periodID == p.previous.periodID && segment.timestamp == p.previous.timestamp
		})
		if nextIndex == 0 {
			p.addEvent(record.Event{Type: record.EventRestart})
			nextIndex = len(segments) - 1
		}
		for _, segment := range segments[nextIndex:] {
			if err := p.fetchListedSegment(ctx, location, segment); err != nil {
				return err
			}
		}
		if document.Duration != "" {
			return errChannelEnded
		}
		if address = finalURL; !Sleep(ctx, playlistPollInterval) {
			return ctx.Err()
		}
	}
}

func (p *dashPlayer) fetchListedSegment(ctx context.Context, location *url.URL, segment dashSegment) error {
	base := *location
	base.RawQuery = ""
	data, _, err := fetchEntry(ctx, p.httpClient, &base, segment.entry)
	if err != nil {
		return fmt.Errorf("%s: %w", segment.entry.fileName, err)
	}
	if timestamp, isFound := parseStartTimestamp(ctx, data); !isFound || timestamp != segment.timestamp {
		return fmt.Errorf("%w: %s begins at %v, expected %v", errProtocol, segment.entry.fileName, timestamp, segment.timestamp)
	}
	p.previous = segment
	p.addEvent(record.Event{
		Type: record.EventSegment, Edge: p.workload.edgeNames[location.Host], Machine: p.machine, RenditionIndex: segment.renditionIndex, Digest: computeDigest(data),
	})
	return nil
}
