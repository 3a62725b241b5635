package hls

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const videoTimeScale, audioTimeScale, audioFrameTicks = 90_000, 48_000, 1024

// dashEncoder saves fMP4 with separate audio, whose files are cut between its frames, and WebVTT.
type dashEncoder struct {
	source        *feedtest.Source
	discontinuity uint32
	// timestamp is that of the next entry, and audioTicks that of the next audio file.
	timestamp   time.Duration
	audioTicks  int64
	audioOffset int64
	audioInit   []byte
	tags, keys  string
	// nameSuffix is appended to the names of the tracks.
	nameSuffix   string
	defersAudio  bool
	gapIndexes   []int
	hasSubtitles bool
	// cueDelay is how far the cue of the next entry precedes its time.
	cueDelay time.Duration
}

func encodeAudioInit() []byte {
	section := mp4.CreateEmptyInit()
	if err := section.AddEmptyTrack(audioTimeScale, "audio", "eng").SetAACDescriptor(aac.AAClc, audioTimeScale); err != nil {
		panic(err)
	}
	var buffer bytes.Buffer
	if err := section.Encode(&buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

func newDASHEncoder(entryCount int) *dashEncoder {
	e := &dashEncoder{source: feedtest.NewSource(), audioInit: encodeAudioInit(), hasSubtitles: true}
	e.restartAt(time.Hour)
	e.appendEntries(entryCount)
	return e
}

func (e *dashEncoder) restartAt(timestamp time.Duration) {
	e.discontinuity, e.timestamp, e.audioTicks = e.discontinuity+1, timestamp, media.ConvertToTicks(timestamp, audioTimeScale)
}

// formatMedia returns the bytes of a file, which name it.
func formatMedia(directory string, ticks int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(directory), uint64(ticks))
}

func (e *dashEncoder) appendEntries(count int) {
	for range count {
		time.Sleep(feedtest.SegmentDuration)
		e.appendEntry()
	}
	time.Sleep(time.Millisecond)
}

func (e *dashEncoder) appendEntry() *media.Entry {
	const duration = feedtest.SegmentDuration
	entry := media.Entry{Channel: testChannel, Duration: duration, TargetDuration: duration, Container: media.ContainerFMP4, Discontinuity: e.discontinuity}
	entry.Tags, entry.IsEncrypted, e.tags = e.tags, e.keys != "", ""
	var segments [][]byte
	for index, bitrate := range testBitrates {
		initSection, ticks := formatInitSection(index, e.discontinuity), media.ConvertToTicks(e.timestamp, videoTimeScale)
		rendition := media.Rendition{Bitrate: bitrate, Codecs: "avc1.64001f", Width: 160 << index, Height: 90 << index, FrameRate: 29.97, AudioGroup: "a", Layout: 1}
		if segments = append(segments, nil); !slices.Contains(e.gapIndexes, index) {
			rendition.InitLength, rendition.FirstTimestamp, rendition.TimeScale = len(initSection), ticks, videoTimeScale
			segments[index] = slices.Concat([]byte(initSection), formatMedia(strconv.Itoa(index), ticks), make([]byte, bitrate/4))
		}
		entry.Renditions = append(entry.Renditions, rendition)
	}
	audio := media.Track{Kind: media.TrackAudio, Group: "a", Name: `<English & "more">` + e.nameSuffix, Language: "en", Container: media.ContainerFMP4, IsDeferred: e.defersAudio, SequenceOffset: e.audioOffset}
	audio.Codecs, audio.InitLength = "mp4a.40.2", len(e.audioInit)
	audioSegment := slices.Clone(e.audioInit)
	for end := media.ConvertToTicks(e.timestamp+duration, audioTimeScale); !e.defersAudio && e.audioTicks < end-audioFrameTicks; {
		startOffset := media.ConvertTicks(e.audioTicks, audioTimeScale) - e.timestamp
		ticks := (media.ConvertToTicks(e.timestamp+startOffset.Round(duration)+duration, audioTimeScale) - e.audioTicks + audioFrameTicks/2) / audioFrameTicks * audioFrameTicks
		body := formatMedia("audio", e.audioTicks)
		audio.Files = append(audio.Files, media.File{Length: len(body), StartOffset: startOffset, Duration: media.ConvertTicks(ticks, audioTimeScale), Keys: e.keys})
		if audio.TimeScale == 0 {
			audio.FirstTimestamp, audio.TimeScale = e.audioTicks, audioTimeScale
		}
		audioSegment, e.audioTicks = append(audioSegment, body...), e.audioTicks+ticks
	}
	entry.Tracks, segments = append(entry.Tracks, audio), append(segments, audioSegment)
	if e.hasSubtitles {
		entry.Tracks = append(entry.Tracks, media.Track{Kind: media.TrackSubtitles, Group: "s", Name: "Spanish" + e.nameSuffix, Language: "es", Container: media.ContainerWebVTT})
		segments = append(segments, fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:%d\n\n00:00.500 --> 00:01.000 line:0\nGol\n", media.ConvertToTicks(e.timestamp-e.cueDelay, videoTimeScale)))
	}
	e.timestamp, e.audioOffset = e.timestamp+duration, e.audioOffset+int64(len(audio.Files))-1
	return e.source.Append(entry, segments...)
}

// parsedMPD has the fields that a player reads.
type parsedMPD struct {
	Type      string   `xml:"type,attr"`
	Profiles  string   `xml:"profiles,attr"`
	Duration  string   `xml:"mediaPresentationDuration,attr"`
	Depth     string   `xml:"timeShiftBufferDepth,attr"`
	StartTime string   `xml:"availabilityStartTime,attr"`
	Delay     string   `xml:"suggestedPresentationDelay,attr"`
	Update    string   `xml:"minimumUpdatePeriod,attr"`
	BaseURLs  []string `xml:"BaseURL"`
	Locations []string `xml:"Location"`
	Clocks    []struct {
		URL string `xml:"value,attr"`
	} `xml:"UTCTiming"`
	Steering string `xml:"ContentSteering"`
	Periods  []struct {
		ID    string `xml:"id,attr"`
		Start string `xml:"start,attr"`
		Sets  []struct {
			ContentType     string          `xml:"contentType,attr"`
			Label           string          `xml:"Label"`
			Template        *parsedTemplate `xml:"SegmentTemplate"`
			Representations []struct {
				ID       string          `xml:"id,attr"`
				Template *parsedTemplate `xml:"SegmentTemplate"`
			} `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

type parsedTemplate struct {
	TimeScale      int64  `xml:"timescale,attr"`
	TimeOffset     int64  `xml:"presentationTimeOffset,attr"`
	Initialization string `xml:"initialization,attr"`
	Media          string `xml:"media,attr"`
	Runs           []struct {
		Time        int64 `xml:"t,attr"`
		Duration    int64 `xml:"d,attr"`
		RepeatCount int64 `xml:"r,attr"`
	} `xml:"SegmentTimeline>S"`
}

// mpdSegment is a segment of a parsedMPD. start and end are presentation times.
type mpdSegment struct {
	uri, initURI string
	ticks        int64
	start, end   time.Duration
}

func parseMPD(text string) (parsed parsedMPD) {
	if err := xml.Unmarshal([]byte(text), &parsed); err != nil {
		panic(err)
	}
	return parsed
}

func parseXMLDuration(text string) time.Duration {
	return testutil.RequireValue(time.ParseDuration(strings.ToLower(strings.TrimPrefix(text, "PT"))))
}

// listSegments returns those of the representations whose ID begins with prefix.
func (m parsedMPD) listSegments(prefix string) (segments []mpdSegment) {
	for _, period := range m.Periods {
		for _, set := range period.Sets {
			for _, representation := range set.Representations {
				if !strings.HasPrefix(representation.ID, prefix) {
					continue
				}
				template := cmp.Or(representation.Template, set.Template)
				ticks := template.Runs[0].Time
				getTime := func() time.Duration {
					return parseXMLDuration(period.Start) + media.ConvertTicks(ticks-template.TimeOffset, template.TimeScale)
				}
				for _, run := range template.Runs {
					for range run.RepeatCount + 1 {
						replacer := strings.NewReplacer("$RepresentationID$", representation.ID, "$Time$", strconv.FormatInt(ticks, 10))
						segment := mpdSegment{uri: replacer.Replace(template.Media), initURI: replacer.Replace(template.Initialization), ticks: ticks, start: getTime()}
						ticks += run.Duration
						segment.end = getTime()
						segments = append(segments, segment)
					}
				}
			}
		}
	}
	return segments
}

// formatMPDName returns the name that a join now gives to an MPD of kind.
func (e *testEdge) formatMPDName(kind dashformat.Kind, start, end time.Duration) string {
	recent := e.options.Timeline.ListRecent(testChannel)
	selection, newest := dashformat.Selection{Kind: kind, Start: start, End: end}, recent[len(recent)-1]
	selection.SetClock(time.Now(), newest, 0, newest.GetEnd()-media.MaxLiveLagSegments*newest.TargetDuration)
	return selection.FormatName()
}

// startDASHEdge waits until the edge has the timeline.
func startDASHEdge(t *testing.T, encoder *dashEncoder, capacity float64) *testEdge {
	edge := startTestEdge(t, encoder.source, capacity)
	synctest.Wait()
	return edge
}
