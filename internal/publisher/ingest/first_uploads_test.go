package ingest

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// faultyUploadCount uploads of each recording get each fault in turn.
const faultyUploadCount = 20

var (
	recordedCuePattern = regexp.MustCompile(`cue\d+\.`)
	firstVideoPattern  = regexp.MustCompile(`gstreamer-hls/0\.ts|mpegts/[01]/0\.ts|subtitles/0/0\.m4s|stream[01]-00001\.m4s|video/1\.m4s`)
)

// uploadFaults each return uploads with a fault at index.
var uploadFaults = map[string]func(uploads []timedUpload, index int, delay time.Duration) []timedUpload{
	"overtaken": func(uploads []timedUpload, index int, delay time.Duration) []timedUpload {
		uploads[index].offset += delay
		return uploads
	},
	"encoder stalls": func(uploads []timedUpload, index int, delay time.Duration) []timedUpload {
		return stallUploads(uploads, index, delay, func(timedUpload) bool { return true })
	},
	"track stalls": func(uploads []timedUpload, index int, delay time.Duration) []timedUpload {
		directory := path.Dir(uploads[index].path)
		return stallUploads(uploads, index, delay, func(next timedUpload) bool { return path.Dir(next.path) == directory })
	},
}

// stallUploads postpones the selected uploads from index on until delay has passed, and keeps their order.
func stallUploads(uploads []timedUpload, index int, delay time.Duration, isSelected func(timedUpload) bool) []timedUpload {
	const uploadDuration = 20 * time.Millisecond
	minOffset := uploads[index].offset + delay
	for position := index; position < len(uploads); position++ {
		if next := &uploads[position]; isSelected(*next) && next.offset < minOffset {
			next.offset, minOffset = minOffset, minOffset+uploadDuration
		}
	}
	return uploads
}

// listAbsentMedia pushes uploads, ends the stream, and returns the segments and cues that the timeline lacks.
func (e *encoder) listAbsentMedia(id string, uploads []timedUpload) (absent []string) {
	e.channel.reporter.logger = slog.New(slog.DiscardHandler)
	for index := range uploads {
		uploads[index].path = id + uploads[index].path
	}
	e.pushUploads(uploads)
	e.putFile("index.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n"))
	time.Sleep(DefaultEndDelay + roundDuration)
	var saved []byte
	entries := e.sink.listSubmissions()
	for _, entry := range entries {
		for index, segment := range entry.Segments {
			// A viewer gets the subtitles only under their final name.
			if index -= len(entry.Renditions); index < 0 || entry.Tracks[index].Kind != media.TrackSubtitles ||
				slices.ContainsFunc(entries[len(entries)-1].Tracks, func(track media.Track) bool { return track.Name == entry.Tracks[index].Name }) {
				saved = append(saved, segment...)
			}
		}
	}
	// ffmpeg's last audio file has a frame or two after the end of the video.
	const minMediaLength = 1000
	for _, sent := range uploads {
		switch classifyFile(upload{path: sent.path, body: sent.body}) {
		case kindMPEGTS, kindFMP4:
			if len(sent.body) >= minMediaLength && !bytes.Contains(saved, sent.body) {
				absent = append(absent, sent.path)
			}
		case kindWebVTT:
			for _, cue := range recordedCuePattern.FindAll(sent.body, -1) {
				if !bytes.Contains(saved, cue) {
					absent = append(absent, string(cue))
				}
			}
		default:
		}
	}
	return absent
}

func TestFaultInFirstUploadsLosesNoOtherMedia(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(recordedPushes)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recording := readRecording(t, name)
			check := func(faultName string, uploads []timedUpload) {
				// Half of the cases have an @ID.
				id := []string{"", "@1/"}[crc32.ChecksumIEEE([]byte(faultName))%2]
				runScheduled(t, faultName, func(t *testing.T, source *encoder) {
					sampleIfShort(t)
					absent, status := source.listAbsentMedia(id, slices.Clone(uploads)), source.getStatus()
					// No entry can precede a stream's first, or gain a rendition.
					isKept := len(absent) == 1 && status.UnplacedCount == 1 && firstVideoPattern.MatchString(name+"/"+strings.TrimPrefix(absent[0], id))
					if !isKept && (len(absent) > 0 || status.UnplacedCount > 0) {
						t.Errorf("the timeline %q of %d sessions lacks %v; the last error is %q, and %q is not carried", source.sink.formatTimeline(), len(status.Sessions), absent, status.LastError, status.Omissions)
					}
				})
			}
			check("no fault", recording)
			for index, faulty := range recording[:faultyUploadCount] {
				subject := fmt.Sprint(index, " ", path.Dir(faulty.path), "-", path.Base(faulty.path))
				// An initialization section that is sent only once is indispensable.
				isRepeat := func(other timedUpload) bool { return other.path == faulty.path }
				if classifyFile(upload{body: faulty.body}) != kindInitSection || slices.ContainsFunc(recording[index+1:], isRepeat) {
					check(subject+" lost", slices.Delete(slices.Clone(recording), index, index+1))
				}
				for faultName, applyFault := range uploadFaults {
					for _, delay := range []time.Duration{time.Second, 2500 * time.Millisecond, 5 * time.Second} {
						check(fmt.Sprint(subject, " ", faultName, " ", delay), applyFault(slices.Clone(recording), index, delay))
					}
				}
			}
		})
	}
}
