// Package dashformat defines the URLs of DASH that steering nodes and edges share, and the viewer's own part of an MPD.
//
// A steering node answers JoinPattern with a redirect to an MPD on an edge or a CDN. That lies beside
// the viewer's HLS files, so tickets, segments and steering manifests are those of package hlsformat.
package dashformat

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const (
	// PathPrefix begins the path of a join.
	PathPrefix = "/dash/"
	// JoinPattern is its http.ServeMux pattern on a steering node.
	JoinPattern = "GET " + PathPrefix + "{token}/{channel}/" + JoinFileName
	// JoinFileName is the last element of that path.
	JoinFileName = "index.mpd"
	// FilePattern matches an MPD and TimeFileName on an edge.
	FilePattern = "GET " + hlsformat.PathPrefix + "{ticket}/{file}"
	// TimeFileName is that of the clock for UTCTiming.
	TimeFileName = "time"
)

// clockPrecision is that of a Selection's clock, so that the viewers on a CDN share few MPDs.
const clockPrecision = 100 * time.Millisecond

// movingClockMarker is below clockPrecision, so no Delay has it otherwise.
const movingClockMarker = time.Millisecond

const finalSuffix = "_final"

// Kind is the part of a channel that an MPD lists.
type Kind string

const (
	// Live has the live window or, if Selection.Start is not 0, the pushed entries from that media time on.
	Live Kind = "live"
	// Rewind extends the live window to Selection.Start before the live point.
	Rewind Kind = "rewind"
	// Replay has the stream at the media time Selection.Start, which was still growing at the join.
	// Selection.End, unless 0, is the decode time of the last segment that its player has requested, and limits it to the entries around that.
	Replay Kind = "replay"
	// Clip is static, and has the media time from Selection.Start to Selection.End.
	Clip Kind = "clip"
)

// Selection is what the name of an MPD says. The name has no query, because a CDN and a cloned pathway drop that.
type Selection struct {
	Kind Kind
	// StartUnixMillis is the availabilityStartTime, at which the viewer's clock has media time 0. It is fixed at the
	// join and not for the channel, whose media time leaves the wall clock with each outage and with the encoder's drift.
	StartUnixMillis int64
	// Delay is the suggestedPresentationDelay.
	Delay      time.Duration
	Start, End time.Duration
	// NextPeriod, unless 0, makes a Rewind end with the stream that has the period before it. It has the position of End in the name.
	NextPeriod uint32
	// RenditionCount, unless 0, omits the higher renditions, except the lowest of each video codec.
	RenditionCount int
	// HasMovingClock lets the CDN's MPD follow MeasureClockLag, as an edge does for a script player. A pull does not show the player.
	// In the name it adds movingClockMarker to Delay, which an edge of the previous release accepts.
	HasMovingClock bool
	// IsFinal makes the MPD of an ended stream static. No browser player ends a dynamic MPD. They get this name last, because dash.js requests
	// no further segment of a static one, and Shaka Player shifts its periods unless a dynamic one has had the duration.
	IsFinal bool
}

// FormatJoinURL returns the URL that a player opens, on the steering node at hostPort.
func FormatJoinURL(hostPort, token, channel string) string {
	return "https://" + hostPort + PathPrefix + url.PathEscape(token) + "/" + url.PathEscape(channel) + "/" + JoinFileName
}

// FormatBaseURL returns the directory of a viewer's files on the edge at hostPort.
func FormatBaseURL(hostPort, ticket string) string {
	return "https://" + hostPort + hlsformat.PathPrefix + ticket + "/"
}

// SetClock makes a player that joins at now start at position. s has its Kind and Start. newest is the channel's newest entry, which has age.
// dash.js counts the delay from its clock, and Shaka Player from the last segment, so the clock is set to that segment's end.
func (s *Selection) SetClock(now time.Time, newest *media.Entry, age, position time.Duration) {
	// A backlog can follow a late stream, and the clock must then lie within the MPD. The delay includes that
	// lateness, which makes Shaka Player start too early, so it is only the part that the MPD would no longer list.
	lateness := max(0, age-newest.TargetDuration)
	switch s.Kind {
	case Live, Clip:
	case Replay:
		lateness = 0
	case Rewind:
		lateness = max(0, lateness-max(0, s.Start-media.MaxLiveLagSegments*newest.TargetDuration))
	}
	s.StartUnixMillis = now.Add(-lateness).Add(-newest.GetEnd()).Truncate(clockPrecision).UnixMilli()
	s.Delay = (newest.GetEnd() - position + lateness).Round(clockPrecision)
}

// MeasureClockLag returns how far the clock of s is ahead of the media at now, or 0 if that is under two target durations. newest has age.
// An outage adds almost no media time. dash.js would seek to a live point beyond the last segment, and Shaka Player would count the outage as its delay.
// The result is negative after a backlog that SetClock has omitted, because dash.js cannot seek beyond its clock.
func (s *Selection) MeasureClockLag(now time.Time, newest *media.Entry, age time.Duration) time.Duration {
	lag := now.Sub(time.UnixMilli(s.StartUnixMillis)) - newest.GetEnd() - min(max(age, 0), newest.TargetDuration)
	if lag.Abs() < 2*newest.TargetDuration || lag < 0 && s.Kind == Live || lag > 0 && newest.IsEnd {
		return 0
	}
	return lag.Truncate(clockPrecision)
}

// FormatName returns the file name of the MPD.
func (s *Selection) FormatName() string {
	name, delay := []byte(s.Kind), s.Delay
	if s.HasMovingClock {
		delay += movingClockMarker
	}
	for _, number := range [...]int64{s.StartUnixMillis, delay.Milliseconds(), s.Start.Milliseconds(), s.End.Milliseconds() + int64(s.NextPeriod), int64(s.RenditionCount)} {
		name = strconv.AppendInt(append(name, '_'), number, 10)
	}
	if s.IsFinal {
		name = append(name, finalSuffix...)
	}
	return string(append(name, ".mpd"...))
}

// ParseName is the inverse of FormatName.
func ParseName(name string) (*Selection, error) {
	const maxMillis = 1 << 43 // A time.Duration holds this.
	var numbers [5]int64
	stem, isFinal := strings.CutSuffix(strings.TrimSuffix(name, ".mpd"), finalSuffix)
	fields := strings.Split(stem, "_")
	for index, field := range fields[1:min(len(fields), 1+len(numbers))] {
		number, _ := strconv.ParseInt(field, 10, 64) // After an invalid number the names differ.
		numbers[index] = min(max(number, 0), maxMillis)
	}
	toDuration := func(millis int64) time.Duration { return time.Duration(millis) * time.Millisecond }
	s := &Selection{
		Kind: Kind(fields[0]), StartUnixMillis: numbers[0], Delay: toDuration(numbers[1]), Start: toDuration(numbers[2]),
		RenditionCount: int(min(numbers[4], media.MaxRenditionCount)), IsFinal: isFinal,
	}
	if s.HasMovingClock = s.Delay%clockPrecision == movingClockMarker; s.HasMovingClock {
		s.Delay -= movingClockMarker
	}
	if s.Kind == Rewind {
		s.NextPeriod = uint32(numbers[3])
	} else {
		s.End = toDuration(numbers[3])
	}
	if s.FormatName() != name || s.Kind != Live && s.Kind != Rewind && s.Kind != Replay && (s.Kind != Clip || s.End <= s.Start) {
		return nil, fmt.Errorf("name of an MPD must be one that a join has returned, got %.64q", name)
	}
	return s, nil
}
