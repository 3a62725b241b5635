package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	stallSegmentCount = 12
	// timestampStep is the unit of stalledEncoder.timestampOffset, in segments.
	timestampStep = 50
)

// stalledEncoder sends video and two languages. Uploads that are due from stallStart to stallEnd are sent at stallEnd, in order.
type stalledEncoder struct {
	directory                   string
	id                          byte
	delay, stallStart, stallEnd time.Duration
	timestampOffset             int
	sendsVideoFirst             bool
	sender                      uint32
	// failureTime, unless 0, is when the encoder stops for good. frameOffset adds to timestampOffset, in frames of 100 ms.
	failureTime time.Duration
	frameOffset int
}

func formatAudioMarker(id byte, languageIndex, segmentIndex int) []byte {
	return []byte{0xa5, 0x50 + 2*id + byte(languageIndex), byte(0x20 + segmentIndex)}
}

func (e stalledEncoder) pushSegments(target *encoder) {
	startTime, counters := time.Now(), []remux.Counters{{}, {}, {}}
	putFile := func(path string, body []byte) {
		if err := target.channel.addUpload(upload{path: e.directory + path, body: body, arrivalTime: time.Now(), sender: 1 + e.sender}); err != nil {
			target.t.Error(err)
		}
	}
	putFile("master.m3u8", []byte(`#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="es",LANGUAGE="es",DEFAULT=YES,URI="es/index.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",LANGUAGE="en",URI="en/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=300000,AUDIO="a"
video/index.m3u8
`))
	trackOrder := []int{0, 1, 2}
	if e.sendsVideoFirst {
		trackOrder = []int{2, 0, 1}
	}
	for index := range stallSegmentCount {
		for uploadIndex, trackIndex := range trackOrder {
			track := []string{"es", "en", "video"}[trackIndex]
			dueTime := e.delay + time.Duration(index+1)*2*time.Second + time.Duration(uploadIndex)*50*time.Millisecond
			if dueTime >= e.stallStart && dueTime < e.stallEnd {
				dueTime = e.stallEnd
			}
			if e.failureTime > 0 && dueTime >= e.failureTime {
				return
			}
			time.Sleep(max(10*time.Millisecond, time.Until(startTime.Add(dueTime))))
			firstFrame := 20*(index+timestampStep*e.timestampOffset) + e.frameOffset
			body := bytes.ReplaceAll(encodeAudio(target.t, 100*firstFrame, 2000), []byte{1, 2, 3}, formatAudioMarker(e.id, trackIndex, index))
			if track == "video" {
				body = encodeFrames(target.t, firstFrame, 20, time.Second/10, 100+int(e.id))
			}
			counters[trackIndex].Renumber(body)
			putFile(fmt.Sprintf("%s/%d.ts", track, index), body)
			putFile(track+"/index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2,\n%[1]d.ts\n", index))
		}
	}
}

func runStalledEncoders(t *testing.T, encoders ...stalledEncoder) []*publisher.Submission {
	source := newEncoder(t)
	for _, next := range encoders {
		go next.pushSegments(source)
	}
	time.Sleep(45 * time.Second)
	return source.sink.listSubmissions()
}

// listStallLosses returns the segments that neither encoder has got on air, and the tracks that have lost their language.
func listStallLosses(t *testing.T, encoders ...stalledEncoder) (losses []string) {
	var videoIndices []int
	var content []byte
	for _, submission := range runStalledEncoders(t, encoders...) {
		content = append(content, bytes.Join(submission.Segments, nil)...)
		if video := submission.Segments[0]; video != nil {
			videoIndices = append(videoIndices, int(testutil.RequireValue(remux.ParseMPEGTS(video, 0)).GetStart()/(2*time.Second))%timestampStep)
		}
		for _, track := range submission.Tracks {
			if track.Language == "" {
				losses = append(losses, "language of "+track.Name)
			}
		}
	}
	for index := range stallSegmentCount {
		if !slices.Contains(videoIndices, index) {
			losses = append(losses, fmt.Sprint("video ", index))
		}
		for languageIndex, language := range []string{"es", "en"} {
			if !slices.ContainsFunc(encoders, func(e stalledEncoder) bool {
				return bytes.Contains(content, formatAudioMarker(e.id, languageIndex, index))
			}) {
				losses = append(losses, fmt.Sprint(language, " ", index))
			}
		}
	}
	return losses
}

func TestStallOfBothEncodersLosesNothing(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	for _, delay := range []time.Duration{300 * millisecond, 1300 * millisecond} {
		for _, start := range []time.Duration{8025 * millisecond, 8075 * millisecond, 8200 * millisecond, 8325 * millisecond, 8375 * millisecond, 9500 * millisecond} {
			for _, end := range []time.Duration{10500 * millisecond, 11300 * millisecond, 12300 * millisecond, 14500 * millisecond} {
				for _, backupLag := range []time.Duration{-203 * millisecond, -3 * millisecond, 3 * millisecond, 203 * millisecond, 1503 * millisecond} {
					t.Run(fmt.Sprint(delay, " ", start, " ", end, " ", backupLag), func(t *testing.T) {
						sampleIfShort(t)
						synctest.Test(t, func(t *testing.T) {
							backup := stalledEncoder{directory: "backup/", id: 1, delay: delay, stallStart: start, stallEnd: end + backupLag}
							if losses := listStallLosses(t, stalledEncoder{stallStart: start, stallEnd: end}, backup); len(losses) > 0 {
								t.Errorf("the timeline lacks %q", losses)
							}
						})
					})
				}
			}
		}
	}
}

func TestEncodersThatStartTogetherKeepTheirAudio(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3 * time.Millisecond, 23 * time.Millisecond, 73 * time.Millisecond, 303 * time.Millisecond} {
		for offset := range 2 {
			t.Run(fmt.Sprint(delay, " ", offset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					if losses := listStallLosses(t, stalledEncoder{timestampOffset: offset}, stalledEncoder{id: 1, delay: delay, timestampOffset: 1 - offset}); len(losses) > 0 {
						t.Errorf("the timeline lacks %q", losses)
					}
				})
			})
		}
	}
}

func TestBackupAudioAloneBeforeTheFirstVideoLeavesTheAir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary := stalledEncoder{delay: 73 * time.Millisecond, sendsVideoFirst: true}
		if losses := listStallLosses(t, primary, stalledEncoder{id: 1, timestampOffset: 1, sender: 1}); len(losses) > 0 {
			t.Errorf("the timeline lacks %q", losses)
		}
	})
}

func TestAudioOfAnotherSenderThatStartsFirstStaysOnAir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstVideoIndex = 6
		options, sink := newTestOptions(t)
		source := &encoder{t, newChannel("final", &options, newReporter(&options, prometheus.NewRegistry()), &memoryBudget{freeLength: maxHeldMemory}), sink}
		source.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"es\",URI=\"es/index.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=300000,AUDIO=\"a\"\nvideo/index.m3u8\n"))
		putSegment := func(track string, sender uint32, number int, body []byte) {
			testutil.RequireSuccess(t, source.channel.addUpload(upload{path: fmt.Sprintf("%s/%d.ts", track, number), body: body, arrivalTime: time.Now(), sender: sender}))
			source.putFile(track+"/index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2,\n%[1]d.ts\n", number))
		}
		for index := range stallSegmentCount {
			time.Sleep(2 * time.Second)
			if putSegment("es", 1, index, encodeAudio(t, 2000*index, 2000)); index >= firstVideoIndex {
				putSegment("video", 2, index-firstVideoIndex, encodeFrames(t, 20*index, 20, time.Second/10, 100))
			}
		}
		time.Sleep(time.Second)
		submissions := sink.listSubmissions()
		if len(submissions) != stallSegmentCount-firstVideoIndex || slices.ContainsFunc(submissions[0].Segments, func(segment []byte) bool { return segment == nil }) {
			t.Errorf("got %d entries, expected %d without a gap in the first", len(submissions), stallSegmentCount-firstVideoIndex)
		}
	})
}
