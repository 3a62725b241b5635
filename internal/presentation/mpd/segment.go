package mpd

import (
	"errors"
	"fmt"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// WebVTTInitName is the name of the initialization section of a track whose WebVTT files are converted to fMP4.
const WebVTTInitName = "dash-webvtt.mp4"

const segmentPrefix, segmentExtension = "dash-", ".m4s"

// searchRadius entries on either side of its time can store a segment.
const searchRadius = 8

// maxOriginTicks is half of the integers that JavaScript holds exactly. A period that begins at a later decode time is listed in microseconds.
const maxOriginTicks = 1 << 52

// CheckFormat returns an error that names the reason if DASH cannot carry entry.
func CheckFormat(entry *media.Entry) error {
	for index := range entry.Renditions {
		if hlstag.EncryptsWholeFile(entry.Renditions[index].Keys) {
			return errors.New("DASH cannot carry AES-128: encrypt the channel with cenc or cbcs, or play it as HLS")
		}
	}
	container := entry.Container
	for _, track := range entry.Tracks {
		if presentation.IsSeparateAudio(track) && !track.IsGap() && container == media.ContainerFMP4 {
			container = track.Container
		}
	}
	switch {
	case !presentation.HasPicture(entry): // The container of a gap means nothing.
	case container != media.ContainerFMP4:
		return fmt.Errorf("DASH needs video and audio in fMP4, got %s: set the encoder's segment format to fMP4, or play the channel as HLS", container.GetName())
	case entry.TimeOrigin.Sequence == 0:
		return errors.New("DASH needs the timestamps of the segments, which nodes before version 0.6.0 neither save nor pass on: play this part of the channel as HLS")
	}
	return nil
}

// SegmentName addresses a segment of a track by its decode time, so that a gap needs no number.
type SegmentName struct {
	// OriginSequence and OriginVersion are the Sequence and SavedUnixMicros of the period's media.TimeOrigin.
	OriginSequence uint64
	OriginVersion  int64
	// DecodeTime is in TimeScale units per second.
	TimeScale  uint32
	DecodeTime int64
}

// NameSegment returns the name of segment, or false if an MPD does not list it.
func NameSegment(segment *presentation.Segment) (SegmentName, bool) {
	origin := &segment.Entry.TimeOrigin
	name := SegmentName{origin.Sequence, origin.SavedUnixMicros, segment.Format.TimeScale, segment.Format.FirstTimestamp}
	if segment.Container == media.ContainerWebVTT {
		name.TimeScale = remux.WebVTTTimeScale
		name.DecodeTime = media.ConvertToTicks(origin.Timestamp+segment.GetStart()-origin.Start, remux.WebVTTTimeScale)
	} else if segment.FileIndex > 0 {
		// FirstTimestamp is that of the first file with bytes.
		for _, file := range segment.Entry.Tracks[segment.StorageIndex-len(segment.Entry.Renditions)].Files {
			if file.Length > 0 {
				name.DecodeTime += media.ConvertToTicks(segment.StartOffset-file.StartOffset, int64(name.TimeScale))
				break
			}
		}
	}
	if origin.Timestamp.Seconds()*float64(name.TimeScale) >= maxOriginTicks {
		name.DecodeTime, name.TimeScale = name.GetTimestamp().Microseconds(), uint32(time.Second/time.Microsecond)
	}
	isReadable := (segment.Container == media.ContainerFMP4 || segment.Container == media.ContainerWebVTT) && !hlstag.EncryptsWholeFile(segment.Keys)
	return name, segment.HasData() && isReadable && origin.Sequence != 0 && name.TimeScale != 0 && name.DecodeTime >= 0
}

// formatPeriodID returns the part of the name that all tracks of a period share.
func (n SegmentName) formatPeriodID() string {
	return strconv.FormatUint(n.OriginSequence, 10) + "-" + strconv.FormatInt(n.OriginVersion, 36)
}

func (n SegmentName) formatName(decodeTime string) string {
	return segmentPrefix + n.formatPeriodID() + "-" + strconv.FormatUint(uint64(n.TimeScale), 10) + "-" + decodeTime + segmentExtension
}

func (n SegmentName) String() string { return n.formatName(strconv.FormatInt(n.DecodeTime, 10)) }

// ParseSegmentName is the inverse of String.
func ParseSegmentName(text string) (name SegmentName, isValid bool) {
	rest, hasPrefix := strings.CutPrefix(text, segmentPrefix)
	if !hasPrefix {
		return name, false
	}
	fields := strings.Split(strings.TrimSuffix(rest, segmentExtension), "-")
	if len(fields) != 4 {
		return name, false
	}
	// After an invalid number the names differ.
	name.OriginSequence, _ = strconv.ParseUint(fields[0], 10, 64)
	name.OriginVersion, _ = strconv.ParseInt(fields[1], 36, 64)
	timeScale, _ := strconv.ParseUint(fields[2], 10, 32)
	name.TimeScale = uint32(timeScale)
	name.DecodeTime, _ = strconv.ParseInt(fields[3], 10, 64)
	return name, name.OriginSequence != 0 && name.TimeScale != 0 && name.String() == text
}

// GetTimestamp converts DecodeTime.
func (n SegmentName) GetTimestamp() time.Duration {
	return media.ConvertTicks(n.DecodeTime, int64(n.TimeScale))
}

// FindPosition returns the media time of the segment, or false if timeline has no entry of its period.
func (n SegmentName) FindPosition(timeline []*media.Entry) (time.Duration, bool) {
	if len(timeline) == 0 {
		return 0, false
	}
	index := sort.Search(len(timeline)-1, func(index int) bool { return timeline[index].Sequence >= n.OriginSequence })
	origin := &timeline[index].TimeOrigin
	return origin.Start + n.GetTimestamp() - origin.Timestamp, origin.Sequence == n.OriginSequence && origin.SavedUnixMicros == n.OriginVersion
}

// StoredSegment is a segment that an MPD lists or has listed.
type StoredSegment struct {
	presentation.Segment
	// IsReplaced marks filler whose late media has another decode time, and so another name. Entry is then the result of RestoreFiller.
	IsReplaced bool
}

// FindSegment returns the segment of track with the name, or false if timeline lacks it.
func (n SegmentName) FindSegment(timeline []*media.Entry, track presentation.Track) (StoredSegment, bool) {
	if segment, isFound := n.searchRevisions(timeline, track, func(entry *media.Entry) *media.Entry { return entry }); isFound {
		return StoredSegment{Segment: segment}, true
	}
	segment, isFound := n.searchRevisions(timeline, track, (*media.Entry).RestoreFiller)
	return StoredSegment{segment, isFound}, isFound
}

// searchRevisions looks for the name in the form of each entry that selectRevision returns.
func (n SegmentName) searchRevisions(timeline []*media.Entry, track presentation.Track, selectRevision func(*media.Entry) *media.Entry) (presentation.Segment, bool) {
	position, hasPeriod := n.FindPosition(timeline)
	if !hasPeriod {
		return presentation.Segment{}, false
	}
	center := presentation.FindPosition(timeline, position+time.Millisecond)
	for step := range 2*searchRadius + 1 {
		// The indexes alternate around center, with the later one first.
		index := center + (step+1)/2*(step%2*2-1)
		if index < 0 || index >= len(timeline) {
			continue
		}
		for _, segment := range track.ListStoredSegments(selectRevision(timeline[index])) {
			if name, isListed := NameSegment(&segment); isListed && name == n && hasOwnRendition(&segment, track) {
				return segment, true
			}
		}
	}
	return presentation.Segment{}, false
}

// hasOwnRendition is false for a rendition that stands in for track. Each period lists its own, so it needs none.
func hasOwnRendition(segment *presentation.Segment, track presentation.Track) bool {
	return track.TrackID != "" || segment.StorageIndex == track.RenditionIndex
}
