package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// countSamples returns how many samples of source the submitted entries have.
func (p *formatPublisher) countSamples(source cmafSource) (sampleCount int) {
	for _, submission := range p.sink.listSubmissions() {
		sampleCount += bytes.Count(slices.Concat(submission.Segments...), []byte("<<"+source.name+":"))
	}
	return sampleCount
}

// sendCMAFRun sends the headers and segmentCount segments in real time. The audio has fragments of 400 ms, and extraAudioCount more of them.
func (p *formatPublisher) sendCMAFRun(sources []cmafSource, segmentCount, extraAudioCount int) {
	const audioLength = 10
	for _, source := range sources {
		p.expectAccepted("Streams("+source.name+")", source.encodeHeader())
	}
	for end := audioLength; end <= segmentCount*dashSegmentLength+extraAudioCount*audioLength; end += audioLength {
		time.Sleep(audioLength * sampleDuration)
		for _, source := range sources {
			if source.width == 0 {
				p.expectAccepted("Streams(audio)", source.encodeFragment(end-audioLength, audioLength))
			} else if end%dashSegmentLength == 0 {
				p.expectAccepted("Streams("+source.name+")", source.encodeFragment(end-dashSegmentLength, dashSegmentLength))
			}
		}
	}
}

func TestEarlyCMAFRestartOnTheSameFileKeepsItsVideo(t *testing.T) {
	t.Parallel()
	// After 2 segments, only the audio has passed the age up to which its first fragment can be a retransmission.
	for _, segmentCount := range []int{2, 3, 4, 5} {
		synctest.Test(t, func(t *testing.T) {
			p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)
			p.sendCMAFRun(sources, segmentCount, 1)
			time.Sleep(time.Second)
			p.sendCMAFRun(sources, 6, 0)
			for _, source := range sources {
				p.expectAccepted("Streams("+source.name+")", endOfTrack)
			}
			if time.Sleep(time.Minute); !p.getChannelStatus().IsEnded {
				t.Errorf("after a first run of %d segments, the stream has not ended with the second run", segmentCount)
			}
			for _, source := range sources {
				if actual, expected := p.countSamples(source), (segmentCount+6)*dashSegmentLength; actual != expected {
					t.Errorf("after a first run of %d segments, %s has %d samples, expected %d; the timeline is %s", segmentCount, source.name, actual, expected, p.sink.formatTimeline())
				}
			}
		})
	}
}

// A restart within two segments has the same requests, and continues the stream in the same way.
func TestCMAFReconnectCanRepeatTheFirstTwoSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(dashSegmentLength, 0)
		p.sendCMAFRun(sources, 2, 0)
		p.sendCMAFRun(sources, 6, 0)
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, 6*dashSegmentLength)
	})
}

// pushEditedStream sends 8 segments. replacer changes each path and each version of the MPD. afterSegment can be nil.
func (e *dashEncoder) pushEditedStream(p *formatPublisher, replacer *strings.Replacer, afterSegment func(segment int)) {
	const segmentCount = 8
	for _, source := range e.sources {
		p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
	}
	for segment := range segmentCount {
		time.Sleep(dashSegmentLength * sampleDuration)
		for _, source := range e.sources {
			p.expectAccepted(replacer.Replace(e.formatSegmentPath(source, segment)), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
		}
		if p.expectAccepted("live.mpd", []byte(replacer.Replace(string(e.formatMPD(segment+1, "dynamic"))))); afterSegment != nil {
			afterSegment(segment)
		}
	}
	p.expectAccepted("live.mpd", []byte(replacer.Replace(string(e.formatMPD(segmentCount, "static")))))
	time.Sleep(time.Minute)
	p.expectSamples(e.sources, 0, segmentCount*dashSegmentLength)
}

func TestFirstDASHSegmentCanHaveANegativeTimeInItsName(t *testing.T) {
	t.Parallel()
	for _, crashSegment := range []int{-1, 0, 1} {
		synctest.Test(t, func(t *testing.T) {
			p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), hasTimeline: true, usesTime: true, windowLength: 5}
			encoder.pushEditedStream(p, strings.NewReplacer("audio/0.m4s", "audio/-21.m4s"), func(segment int) {
				if segment == crashSegment {
					p.crashAndRestart()
				}
			})
			if status := p.getChannelStatus(); status.ErrorCount > 0 {
				t.Errorf("with a crash after segment %d, got the error %q, expected none", crashSegment, status.LastError)
			}
		})
	}
}

func TestNegativeRepeatCountKeepsEverySample(t *testing.T) {
	t.Parallel()
	for name, replacements := range map[string][]string{
		"only run":    {` r="0"`, ` r="-1"`, ` r="1"`, ` r="-1"`, ` r="2"`, ` r="-1"`},
		"last run":    {` r="0"`, `/><S d="2000" r="-1"`, ` r="1"`, `/><S d="2000" r="-1"`, ` r="2"`, `/><S d="2000" r="-1"`},
		"until a run": {`t="0" d="2000" r="2"`, `t="0" d="2000" r="-1"/><S t="4000" d="2000"`},
	} {
		for _, usesTime := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", usesTime), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), hasTimeline: true, usesTime: usesTime, windowLength: 3}
					encoder.pushEditedStream(p, strings.NewReplacer(replacements...), nil)
					p.expectOneCleanStream()
				})
			})
		}
	}
}

// pushTrailingAudio imitates Shaka Packager's low-latency mode: the audio is cut 400 ms after the video,
// its last file follows the last video by lateness, and the MPD stays dynamic.
func pushTrailingAudio(p *formatPublisher, lateness time.Duration) []cmafSource {
	const segmentCount, audioOffset = 4, 10
	encoder := &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), windowLength: 5}
	audio := encoder.sources[2]
	for _, source := range encoder.sources {
		p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
	}
	p.expectAccepted("live.mpd", encoder.formatMPD(0, "dynamic"))
	for segment := range segmentCount {
		firstIndex := max(0, (segment-1)*dashSegmentLength+audioOffset)
		time.Sleep(audioOffset * sampleDuration)
		p.expectAccepted(encoder.formatSegmentPath(audio, segment-1), audio.encodeFragment(firstIndex, segment*dashSegmentLength+audioOffset-firstIndex))
		time.Sleep((dashSegmentLength - audioOffset) * sampleDuration)
		for _, source := range encoder.sources[:2] {
			p.expectAccepted(encoder.formatSegmentPath(source, segment-1), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
		}
	}
	time.Sleep(lateness)
	p.expectAccepted(encoder.formatSegmentPath(audio, segmentCount-1), audio.encodeFragment((segmentCount-1)*dashSegmentLength+audioOffset, dashSegmentLength-audioOffset))
	return encoder.sources
}

// The last entry waits briefly for that file. A later one is held, because the encoder may only have paused.
func TestTrailingDASHAudioIsKeptWithoutAnEnd(t *testing.T) {
	t.Parallel()
	for lateness, timeout := range map[time.Duration]time.Duration{100 * time.Millisecond: time.Second, 700 * time.Millisecond: audioQueueTimeout + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := startFormatPublisher(t)
			sources := pushTrailingAudio(p, lateness)
			time.Sleep(timeout)
			p.expectSamples(sources, 0, 4*dashSegmentLength)
		})
	}
}

func TestTrailingDASHAudioPrecedesTheOperatorsEnd(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := startFormatPublisher(t)
		sources := pushTrailingAudio(p, 700*time.Millisecond)
		time.Sleep(time.Second)
		p.expectAccepted("end.m3u8", []byte("#EXTM3U\n#EXT-X-ENDLIST\n"))
		time.Sleep(5 * time.Second)
		p.expectSamples(sources, 0, 4*dashSegmentLength)
	})
}
