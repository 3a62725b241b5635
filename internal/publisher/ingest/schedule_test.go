package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	// tick is the duration of an audio and of a video frame in a scheduled broadcast, whose media times are in ticks.
	tick         = 128 * time.Millisecond
	segmentTicks = 16
	// roundDuration is the interval between the uploads of full segments.
	roundDuration    = segmentTicks * tick
	discontinuityTag = "#EXT-X-DISCONTINUITY\n"
	// otherSenderPrefix is no part of a scheduled path. Each repetition selects another sender.
	otherSenderPrefix = "other sender/"
)

var labelPattern = regexp.MustCompile(`<<(\w+):([\w.]+)>>`)

// testSegment is an interval of a broadcast. Each track's file for it contains the label <<TRACK:name>>.
type testSegment struct {
	name                 string
	startTick, tickCount int
	tags                 string
}

// testTrack describes how an encoder uploads one playlist.
type testTrack struct {
	// name is the track's directory. One that begins with 'a' has audio, with 's' subtitles, and any other video.
	name, directory string
	delay           time.Duration
	firstSequence   int
	isEncrypted     bool
	isEnded         bool
	// width, unless 0, selects fMP4 and identifies its initialization section.
	width int
}

type timedUpload struct {
	offset time.Duration
	path   string
	body   []byte
}

// cutPeriod returns segments that are named prefix0, prefix1 and so on.
func cutPeriod(prefix string, startTick, tickCount int) (segments []testSegment) {
	for offset := 0; offset < tickCount; offset += segmentTicks {
		segments = append(segments, testSegment{name: fmt.Sprint(prefix, len(segments)), startTick: startTick + offset, tickCount: min(segmentTicks, tickCount-offset)})
	}
	return segments
}

// splicePeriods joins periods with marked discontinuities.
func splicePeriods(periods ...[]testSegment) []testSegment {
	for _, period := range periods[1:] {
		period[0].tags = discontinuityTag + period[0].tags
	}
	return slices.Concat(periods...)
}

func joinNames(segments []testSegment) string {
	var names []string
	for index, segment := range segments {
		names = append(names, map[bool]string{true: "|"}[index == 0 || strings.Contains(segment.tags, discontinuityTag)]+segment.name)
	}
	return strings.Join(names, " ")
}

func encodeInitSection(t *testing.T, width int) []byte {
	var buffer seekablebuffer.Buffer
	codec := &codecs.VP9{Width: width, Height: 90, BitDepth: 8, ChromaSubsampling: 1}
	testutil.RequireSuccess(t, fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 1000, Codec: codec}}}.Marshal(&buffer))
	return buffer.Bytes()
}

func (k testTrack) encodeSegment(t *testing.T, segment testSegment) []byte {
	const packetLength, tickMillis = 188, int(tick / time.Millisecond)
	label := fmt.Sprintf("<<%s:%s>>", k.name, segment.name)
	nullPacket := fmt.Appendf(nil, "\x47\x1f\xff\x10%-*s", packetLength-4, label)
	switch {
	case k.isEncrypted:
		return fmt.Appendf(nil, "%-48s", label)
	case k.name[0] == 's':
		return fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:00:00:00.000\n\n00:00.010 --> 00:00.110\n%s\n", segment.startTick*tickMillis*90, label)
	case k.name[0] == 'a':
		return append(encodeAudio(t, segment.startTick*tickMillis, segment.tickCount*tickMillis), nullPacket...)
	case k.width > 0:
		var buffer seekablebuffer.Buffer
		samples := slices.Repeat([]*fmp4.Sample{{Duration: uint32(tickMillis), Payload: []byte{0}}}, segment.tickCount)
		samples[0] = &fmp4.Sample{Duration: uint32(tickMillis), Payload: []byte(label)}
		testutil.RequireSuccess(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 1, BaseTime: uint64(segment.startTick * tickMillis), Samples: samples}}}).Marshal(&buffer))
		return buffer.Bytes()
	default:
		return append(encodeFrames(t, segment.startTick, segment.tickCount, tick, segmentTicks), nullPacket...)
	}
}

// scheduleUploads returns each file at the end of its media, followed by a sliding playlist. Files are named by their sequence number.
func (k testTrack) scheduleUploads(t *testing.T, segments []testSegment) (uploads []timedUpload) {
	offset, directory, header := k.delay, k.directory+k.name, ""
	if k.isEncrypted {
		header = initKey
	} else if k.width > 0 {
		header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
		uploads = append(uploads, timedUpload{offset + roundDuration, directory + "/init.mp4", encodeInitSection(t, k.width)})
	}
	for index, segment := range segments {
		offset += time.Duration(segment.tickCount) * tick
		playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s", k.firstSequence+max(0, index-4), header)
		for listed := max(0, index-4); listed <= index; listed++ {
			playlist = fmt.Appendf(playlist, "%s#EXTINF:%.3f,\n%d.seg\n", segments[listed].tags, float64(segments[listed].tickCount)*tick.Seconds(), k.firstSequence+listed)
		}
		if k.isEnded && index == len(segments)-1 {
			playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
		}
		uploads = append(uploads, timedUpload{offset, fmt.Sprintf("%s/%d.seg", directory, k.firstSequence+index), k.encodeSegment(t, segment)},
			timedUpload{offset, directory + "/index.m3u8", playlist})
	}
	return uploads
}

func formatMultivariant(tracks ...testTrack) []byte {
	playlist, groups := []byte("#EXTM3U\n"), ""
	for _, track := range tracks {
		if kind := map[byte]string{'a': "AUDIO", 's': "SUBTITLES"}[track.name[0]]; kind != "" {
			playlist = fmt.Appendf(playlist, "#EXT-X-MEDIA:TYPE=%s,GROUP-ID=\"%[1]s\",NAME=\"%s\",URI=\"%[2]s/index.m3u8\"\n", kind, track.name)
			groups += fmt.Sprintf(",%s=\"%[1]s\"", kind)
		}
	}
	for index, track := range tracks {
		if track.name[0] != 'a' && track.name[0] != 's' {
			playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:BANDWIDTH=%d00000%s\n%s/index.m3u8\n", index+1, groups, track.name)
		}
	}
	return playlist
}

// scheduleBroadcast returns a multivariant playlist, and segments in each of tracks.
func scheduleBroadcast(t *testing.T, segments []testSegment, tracks ...testTrack) []timedUpload {
	uploads := []timedUpload{{tracks[0].delay, tracks[0].directory + "master.m3u8", formatMultivariant(tracks...)}}
	for _, track := range tracks {
		uploads = append(uploads, track.scheduleUploads(t, segments)...)
	}
	return uploads
}

// delayUpload postpones the uploads to path.
func delayUpload(uploads []timedUpload, path string, delay time.Duration) []timedUpload {
	for index := range uploads {
		if uploads[index].path == path {
			uploads[index].offset += delay
		}
	}
	return uploads
}

// pushUploads sends uploads at their offsets from now, and waits until no entry is pending.
// The paths "restart" and "crash" replace the publisher instead, and "pause" stops it until the next upload.
// Writes to the state directory fail from "disk failure" to "disk repair".
func (e *encoder) pushUploads(uploads ...[]timedUpload) {
	startTime, all := time.Now(), slices.Concat(uploads...)
	slices.SortStableFunc(all, func(a, b timedUpload) int { return cmp.Compare(a.offset, b.offset) })
	directory, hasFailedDisk := e.channel.options.StateDirectory, false
	for index := range all {
		time.Sleep(max(time.Microsecond, time.Until(startTime.Add(all[index].offset))))
		// Serve accepts further uploads in this state.
		if all[index].path == "restart" && e.channel.awaitsRendition() {
			all[index], all[index+1] = all[index+1], all[index]
			time.Sleep(time.Until(startTime.Add(all[index].offset)))
		}
		next := all[index]
		e.sink.origin.isPaused.Store(next.path == "pause")
		switch next.path {
		case "restart", "crash":
			e.restartPublisher(next.path == "crash")
		case "pause":
			e.channel.mutex.Lock()
			if e.channel.timer != nil {
				e.channel.timer.Stop()
			}
			e.channel.mutex.Unlock()
		case "disk failure":
			testutil.RequireSuccess(e.t, errors.Join(os.Rename(directory, directory+".failed"), os.WriteFile(directory, nil, 0o600)))
			hasFailedDisk = true
		case "disk repair":
			testutil.RequireSuccess(e.t, errors.Join(os.Remove(directory), os.Rename(directory+".failed", directory)))
			hasFailedDisk = false
		default:
			path, sender := strings.ReplaceAll(next.path, otherSenderPrefix, ""), uint32(1+strings.Count(next.path, otherSenderPrefix))
			if err := e.channel.addUpload(upload{path: path, body: next.body, arrivalTime: time.Now(), sender: sender}); !hasFailedDisk || !errors.Is(err, syscall.ENOTDIR) {
				testutil.RequireSuccess(e.t, err)
			}
		}
	}
	time.Sleep(2 * roundDuration)
}

func (e *encoder) restartPublisher(isCrash bool) {
	if !isCrash {
		e.channel.closeChannel()
	}
	e.channel.mutex.Lock()
	e.channel.isClosed = true
	e.channel.mutex.Unlock()
	e.channel = newChannel("final", e.channel.options, e.channel.reporter, &memoryBudget{freeLength: maxHeldMemory})
}

// formatLabels writes one word per entry: '|' for a discontinuity, and the names of the track's files or '-'.
func (e *encoder) formatLabels(track string) string {
	var words []string
	for _, entry := range e.sink.listSubmissions() {
		var names []string
		for _, label := range labelPattern.FindAllSubmatch(slices.Concat(entry.Segments...), -1) {
			if string(label[1]) == track {
				names = append(names, string(label[2]))
			}
		}
		words = append(words, map[bool]string{true: "|"}[entry.Discontinuity]+cmp.Or(strings.Join(names, "+"), "-"))
	}
	return strings.Join(words, " ")
}

func (e *encoder) checkLabels(expected string, tracks ...string) {
	e.t.Helper()
	for _, track := range tracks {
		if labels := e.formatLabels(track); labels != expected {
			e.t.Errorf("track %s is\n%q, expected\n%q", track, labels, expected)
		}
	}
}

func (e *encoder) getStatus() ChannelStatus { return e.channel.reporter.getStatus().Channels["final"] }

// sampleIfShort skips seven of eight subtests of a large table under -short.
func sampleIfShort(t *testing.T) {
	if crc32.ChecksumIEEE([]byte(t.Name()))%8 != 0 {
		testutil.SkipIfShort(t)
	}
}

// runScheduled runs a subtest with a new encoder on a fake clock.
func runScheduled(t *testing.T, name any, test func(t *testing.T, source *encoder)) {
	t.Run(fmt.Sprint(name), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(t, newEncoder(t)) })
	})
}
