package steering

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// maxCurrentReportAge is the age beyond which a load report no longer describes an edge's viewers.
const maxCurrentReportAge = loadreport.Interval * 3 / 2

// unansweredTicketDuration is the least that a viewer waits for silent candidates once it has fully backed off.
const unansweredTicketDuration = 2880 * time.Millisecond

// AudienceStatus is what one steering node knows of its region's viewers.
type AudienceStatus struct {
	// Playback adds up the current reports of the region's edges.
	Playback []qoe.Group `json:"playback,omitempty"`
	// Joins holds this node's own refusals, and the starts of HLS players whose first segment it sent.
	Joins []qoe.Group `json:"joins,omitempty"`
	// Channels lists every channel, because any may go off air. The origin bounds their number.
	Channels []ChannelStatus `json:"channels,omitempty"`
	// Changes covers the longer of AudienceLogDuration and ChangesDuration.
	Changes         []AudienceChange `json:"changes,omitempty"`
	ChangesDuration time.Duration    `json:"changes_duration,omitempty"`
	// HasCDN says that stock players can resume on the overflow CDN, where no node counts them.
	HasCDN bool `json:"has_cdn,omitempty"`
}

// ChannelStatus describes the newest segment of a channel that has reached the region's shields.
type ChannelStatus struct {
	Name           string        `json:"name"`
	NewestAge      time.Duration `json:"newest_age"`
	TargetDuration time.Duration `json:"target_duration"`
	// HasEnded is set if the publisher has marked the end of the stream.
	HasEnded bool `json:"has_ended,omitempty"`
}

// HasCurrentReport reports whether edge's figures count toward AudienceStatus.Playback.
func HasCurrentReport(edge *placement.EdgeStatus) bool {
	return edge.HasPlayback && edge.ReportAge <= maxCurrentReportAge && edge.State != placement.EdgeUnreachable
}

// SummarizePlayback returns the sum of the edges' groups. It merges each edge's own
// groups into one, so that the size of a status does not grow with edges times channels.
func SummarizePlayback(edges []placement.EdgeStatus) []qoe.Group {
	var merged []qoe.Group
	for index := range edges {
		edge := &edges[index]
		if HasCurrentReport(edge) {
			merged = append(merged, edge.Playback...)
		}
		edge.Playback = []qoe.Group{{Key: qoe.Key{Channel: qoe.OtherChannels}, Summary: qoe.SumGroups(edge.Playback)}}
	}
	return qoe.MergeGroups(merged, qoe.MaxReportedGroupCount)
}

func (s *server) getAudienceStatus(edges []placement.EdgeStatus) AudienceStatus {
	now := time.Since(s.startTime)
	return AudienceStatus{
		Playback: SummarizePlayback(edges), Joins: s.joins.ListRecent(now), Channels: s.listChannels(),
		Changes: s.audienceLog.listChanges(now), ChangesDuration: min(now, MaxAudienceLogDuration), HasCDN: len(s.listWorkingCDNs().RankCDNs(0)) > 0,
	}
}

func (s *server) listChannels() (channels []ChannelStatus) {
	for _, name := range s.relay.GetWindow().ListChannels() {
		entries := s.relay.ListRecent(name)
		// Missed media is never on air.
		if len(entries) == 0 || strings.HasSuffix(name, media.MissedSuffix) {
			continue
		}
		newest := entries[len(entries)-1]
		channel := ChannelStatus{Name: name, NewestAge: time.Since(s.relay.GetSavedTime(newest)), TargetDuration: newest.TargetDuration, HasEnded: newest.IsEnd}
		channels = append(channels, channel)
	}
	return channels
}

// recordRefusal counts a viewer that has waited for waitTime, or 0 if that is unknown, and must wait for retryAfter.
func (s *server) recordRefusal(now time.Time, channel string, player wire.PlayerKind, waitTime, retryAfter time.Duration) {
	change := qoe.Summary{Totals: qoe.Totals{RefusalCount: 1, RetryMilliseconds: retryAfter.Milliseconds()}}
	if waitTime > 0 {
		change.WaitTimes.Observe(waitTime)
	}
	s.joins.Add(now.Sub(s.startTime), qoe.Key{Channel: channel, Player: player.String()}, &change)
}

// recordDetachedViewer counts a refused viewer that has lost its edge, because no edge sees its stall.
func (s *server) recordDetachedViewer(now time.Time, request *wire.JoinRequest, retryAfter time.Duration) {
	if request.Reason == wire.ReasonFailover {
		change := qoe.Summary{Totals: qoe.Totals{DetachedMilliseconds: retryAfter.Milliseconds()}}
		s.joins.Add(now.Sub(s.startTime), qoe.Key{Channel: request.Channel, Player: wire.PlayerNative.String()}, &change)
	}
}

// recordUnreachableEdges counts the time for which a viewer that has lost its edge waits for candidates that are down.
// That time grows with the viewer's search, so one whose candidates are only cut off from this node adds almost none.
func (s *server) recordUnreachableEdges(now time.Time, request *wire.JoinRequest) {
	milliseconds := min(request.WaitTime/5, unansweredTicketDuration).Milliseconds()
	change := qoe.Summary{Totals: qoe.Totals{RetryMilliseconds: milliseconds, DetachedMilliseconds: milliseconds}}
	s.joins.Add(now.Sub(s.startTime), qoe.Key{Channel: request.Channel, Player: wire.PlayerNative.String()}, &change)
}

func (s *server) registerAudienceMetrics() {
	const prefix = "spillway_channel_"
	age := prometheus.NewDesc(prefix+"newest_segment_age_seconds", "Time since the origin saved the newest segment that has reached the region.", []string{"channel"}, nil)
	target := prometheus.NewDesc(prefix+"target_duration_seconds", "Nominal duration of the channel's segments.", []string{"channel"}, nil)
	s.env.Metrics.MustRegister(
		telemetry.NewJoinCollector(func() []qoe.Group { return s.joins.ListCumulative(time.Since(s.startTime)) }),
		prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
			for _, channel := range s.getFullStatus().Audience.Channels {
				if channel.HasEnded {
					continue
				}
				metrics <- prometheus.MustNewConstMetric(age, prometheus.GaugeValue, channel.NewestAge.Seconds(), channel.Name)
				metrics <- prometheus.MustNewConstMetric(target, prometheus.GaugeValue, channel.TargetDuration.Seconds(), channel.Name)
			}
		}))
}

// getFullStatus adds the audience to getStatus.
func (s *server) getFullStatus() Status {
	status := s.getStatus()
	status.Audience, status.TopSubjects = s.getAudienceStatus(status.Edges), s.subjects.ListTop()
	return status
}
