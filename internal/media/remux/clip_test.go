package remux

import (
	"bytes"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

// encodeSample returns a segment of 6 sync samples of 1 s each, from firstTick of a 90 kHz clock.
func encodeSample(t testing.TB, container media.Container, firstTick int64) (initSection, body []byte) {
	source := &track{
		kind: kindAudio, timeScale: mpegTSTimeScale,
		stream:    &astits.PMTElementaryStream{StreamType: astits.StreamTypeMPEG1Audio},
		initTrack: &fmp4.InitTrack{TimeScale: mpegTSTimeScale, Codec: &codecs.Opus{ChannelCount: 2}},
	}
	for index := range int64(6) {
		source.samples = append(source.samples, sample{firstTick + index*mpegTSTimeScale, 0, mpegTSTimeScale, true, bytes.Repeat([]byte{byte(index)}, 30)})
	}
	segment, initLength, err := (&Clip{Container: container, tracks: []*track{source}}).Encode()
	if err != nil {
		t.Fatal(err)
	}
	return segment[:initLength], segment[initLength:]
}

func TestSegmentAcrossTimestampWrapIsSplit(t *testing.T) {
	_, body := encodeSample(t, media.ContainerMPEGTS, timestampModulus-3*mpegTSTimeScale)
	clip, err := ParseMPEGTS(body, 0)
	if err != nil {
		t.Fatal(err)
	}
	parts := clip.Split(2*time.Second, 2499*time.Millisecond)
	for index, part := range parts {
		if expected := clip.GetStart() + time.Duration(index)*2*time.Second; len(parts) != 3 || part.GetStart() != expected || part.GetDuration() != 2*time.Second {
			t.Errorf("part %d of %d starts at %v and lasts %v, expected %v and 2s", index, len(parts), part.GetStart(), part.GetDuration(), expected)
		}
	}
}

func TestSplitLeavesOnlyHeldSampleBeyondMaxDuration(t *testing.T) {
	for _, test := range []struct {
		frameCount                   int
		frameMillis, lastFrameMillis int64
		expectedCount                int
	}{
		{62, 40, 40, 1}, {63, 40, 40, 2}, {64, 40, 40, 2}, {113, 40, 40, 3}, {3, 1000, 1000, 2}, {58, 40, 300, 2},
		{50, 40, 560, 1}, {58, 40, 3000, 1}, {64, 40, 3000, 2}, {1, 0, 3000, 1},
	} {
		video := &track{kind: kindVideo, timeScale: 1000}
		for index := range test.frameCount {
			video.samples = append(video.samples, sample{decodeTime: int64(index) * test.frameMillis, duration: test.frameMillis, isSync: index == 0})
		}
		video.samples[test.frameCount-1].duration = test.lastFrameMillis
		if parts := (&Clip{tracks: []*track{video}}).Split(2*time.Second, 2499*time.Millisecond); len(parts) != test.expectedCount {
			t.Errorf("%+v: got %d parts", test, len(parts))
		}
	}
}

// checkSplit verifies that splitting loses no sample, and that the parts can be merged and encoded without a panic.
func checkSplit(t *testing.T, clip *Clip) {
	sampleCount := 0
	for _, part := range clip.Split(2*time.Second, 2499*time.Millisecond) {
		sampleCount += len(part.getMainTrack().samples)
		_, _, _ = part.Merge(part).Encode()
	}
	if sampleCount != len(clip.getMainTrack().samples) {
		t.Errorf("parts have %d samples, expected %d", sampleCount, len(clip.getMainTrack().samples))
	}
}

func FuzzParseMPEGTS(f *testing.F) {
	_, body := encodeSample(f, media.ContainerMPEGTS, 0)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if clip, err := ParseMPEGTS(body, 0); err == nil {
			checkSplit(t, clip)
		}
	})
}

func FuzzParseFMP4(f *testing.F) {
	initSection, body := encodeSample(f, media.ContainerFMP4, 0)
	f.Add(initSection, body)
	f.Fuzz(func(t *testing.T, initSection, body []byte) {
		if clip, err := ParseFMP4(initSection, body); err == nil {
			checkSplit(t, clip)
		}
	})
}

func FuzzParsePackedAudioAndText(f *testing.F) {
	f.Add([]byte("ID3\x04\x00\x00\x00\x00\x00\x01a\xff\xf1\x4c\x40\x01\x3f\xfc\x01\x02"))
	f.Add([]byte("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00.000,MPEGTS:9000\n\n00:01.000 --> 00:02.000\nGoal\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if clip, err := ParsePackedAudio(body, 0); err == nil {
			checkSplit(t, clip)
			_, _ = clip.ConvertAudio(media.ContainerFMP4)
		}
		ParseWebVTT(body, 0)
		_, _ = ParseFMP4Text(body, body)
	})
}

func TestSplitPartsKeepTheEncodersPacketIDs(t *testing.T) {
	source := mediatest.EncodeTrack(t, media.ContainerMPEGTS, pictureInput+toneInput+x264Output+"-hls_time 6 -hls_segment_options mpegts_start_pid=4096:mpegts_pmt_start_pid=480:mpegts_service_id=7")
	whole := testutil.RequireValue(ParseMPEGTS(source.Bodies[0], 0))
	parts := whole.Split(time.Second, 1200*time.Millisecond)
	var bodies [][]byte
	for _, part := range parts {
		body := encodeClip(t, part)
		if bodies = append(bodies, body); testutil.RequireValue(ParseMPEGTS(body, 0)).ComputeLayout() != whole.ComputeLayout() || !bytes.Equal(findProgramTables(body, 480), findProgramTables(source.Bodies[0], 480)) {
			t.Errorf("the part at %v has other packet IDs or tables than the encoder's segment", part.GetStart())
		}
	}
	if actual, expected := len(mediatest.DecodeFrames(t, "v", "", bodies...)), len(whole.tracks[0].samples); len(parts) < 2 || actual != expected {
		t.Errorf("%d parts have %d frames, expected several with %d", len(parts), actual, expected)
	}
}
