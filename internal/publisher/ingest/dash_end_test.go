package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// pushOpenSegments sends an MPD without a timeline and segmentCount segments of each track in real time.
func pushOpenSegments(p *formatPublisher, encoder *dashEncoder, segmentCount int) {
	for _, source := range encoder.sources {
		p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
	}
	p.expectAccepted("live.mpd", encoder.formatMPD(0, "dynamic"))
	for segment := range segmentCount {
		time.Sleep(dashSegmentLength * sampleDuration)
		uploadSegments(p, encoder, segment)
	}
}

func uploadSegments(p *formatPublisher, encoder *dashEncoder, segment int) {
	for _, source := range encoder.sources {
		p.expectAccepted(encoder.formatSegmentPath(source, segment), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
	}
}

func TestPushWithoutATimelineEndsInAnyOrderOfItsLastUploads(t *testing.T) {
	for _, order := range []string{"segments static", "static segments", "static dynamic segments", "static segments dynamic", "segments static dynamic"} {
		for _, earlierCount := range []int{0, 4} {
			t.Run(fmt.Sprint(order, " after ", earlierCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
					pushOpenSegments(p, encoder, earlierCount)
					time.Sleep(dashSegmentLength * sampleDuration)
					for name := range strings.FieldsSeq(order) {
						if time.Sleep(100 * time.Millisecond); name == "segments" {
							uploadSegments(p, encoder, earlierCount)
						} else {
							p.expectAccepted("live.mpd", encoder.formatMPD(earlierCount+1, name))
						}
					}
					time.Sleep(time.Minute)
					p.expectSamples(encoder.sources, 0, (earlierCount+1)*dashSegmentLength)
					p.expectOneCleanStream()
				})
			})
		}
	}
}

func TestEncoderThatContinuesAfterItsStaticMPDDoesNotEnd(t *testing.T) {
	for _, mpdSegment := range []int{4, 5} {
		synctest.Test(t, func(t *testing.T) {
			p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
			pushOpenSegments(p, encoder, 4)
			p.expectAccepted("live.mpd", encoder.formatMPD(4, "static"))
			for segment := 4; segment < 10; segment++ {
				if time.Sleep(100 * time.Millisecond); segment == mpdSegment {
					p.expectAccepted("live.mpd", encoder.formatMPD(segment, "dynamic"))
				}
				time.Sleep(1900 * time.Millisecond)
				uploadSegments(p, encoder, segment)
			}
			time.Sleep(time.Minute)
			p.expectSamples(encoder.sources, 0, 10*dashSegmentLength)
			if actual, expected := p.sink.formatTimeline(), "|"+strings.Repeat("2xx ", 9)+"2xx"; actual != expected || p.sink.countEnds() != 0 {
				t.Errorf("got the timeline %q and %d ends, expected %q and none", actual, p.sink.countEnds(), expected)
			}
		})
	}
}

func TestAudioFileBeyondTheVideoIsCarriedAfterTheLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 4
		p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
		audio := encoder.sources[2]
		pushOpenSegments(p, encoder, segmentCount)
		p.expectAccepted("live.mpd", encoder.formatMPD(segmentCount, "static"))
		time.Sleep(200 * time.Millisecond)
		p.expectAccepted(encoder.formatSegmentPath(audio, segmentCount), audio.encodeFragment(segmentCount*dashSegmentLength, 1))
		time.Sleep(time.Minute)
		p.expectOneCleanStream()
		if end := p.sink.submissions[len(p.sink.submissions)-1]; !end.IsEnd || !slices.Contains(end.Omissions, lostAudioOmission) {
			t.Errorf("the last submission has IsEnd %t and the omissions %q, expected an end that names the audio", end.IsEnd, end.Omissions)
		}
		testutil.ExpectFailure(t, "audio-beyond-last-entry", "^the entries have 200 of 201 audio samples$", func() error {
			sampleCount := 0
			for _, submission := range p.sink.listSubmissions() {
				sampleCount += bytes.Count(bytes.Join(submission.Segments, nil), []byte("<<audio:"))
			}
			if expectedCount := segmentCount*dashSegmentLength + 1; sampleCount != expectedCount {
				return fmt.Errorf("the entries have %d of %d audio samples", sampleCount, expectedCount)
			}
			return nil
		})
	})
}

func TestLastAudioFileOfOneFrameJoinsItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 4
		p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
		pushOpenSegments(p, encoder, segmentCount-1)
		time.Sleep(dashSegmentLength * sampleDuration)
		audio, lastIndex := encoder.sources[2], (segmentCount-1)*dashSegmentLength
		p.expectAccepted(encoder.formatSegmentPath(audio, segmentCount-1), audio.encodeFragment(lastIndex, dashSegmentLength))
		p.expectAccepted(encoder.formatSegmentPath(audio, segmentCount), audio.encodeFragment(lastIndex+dashSegmentLength, 1))
		p.expectAccepted("live.mpd", encoder.formatMPD(segmentCount, "static"))
		for _, source := range encoder.sources[:2] {
			p.expectAccepted(encoder.formatSegmentPath(source, segmentCount-1), source.encodeFragment(lastIndex, dashSegmentLength))
		}
		time.Sleep(time.Minute)
		p.expectSamples(encoder.sources[2:], 0, segmentCount*dashSegmentLength+1)
		if files := p.sink.listSubmissions()[segmentCount-1].Tracks[0].Files; len(files) != 1 || files[0].Duration != (dashSegmentLength+1)*sampleDuration {
			t.Errorf("the last entry has the audio files %+v, expected one with all samples", files)
		}
	})
}
