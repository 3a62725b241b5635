package remux

import (
	"bytes"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/asticode/go-astits"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	videoInput = "-f lavfi -i testsrc2=size=160x96:rate=10:duration=1 "
	h264Input  = videoInput + "-c:v libx264 -preset ultrafast "
	audioInput = "-f lavfi -i sine=sample_rate=48000:duration=1 "
)

// runTool fails the test if ffmpeg or ffprobe reports an error.
func runTool(t *testing.T, name, arguments string, input []byte) []byte {
	t.Helper()
	testutil.SkipWithoutPrograms(t, name)
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), name, strings.Fields("-v error "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil || messages.Len() > 0 {
		t.Fatalf("%s: %v: %s", command, err, &messages)
	}
	return output
}

func createFMP4Clip(t *testing.T, arguments string) *Clip {
	t.Helper()
	return parseFile(runTool(t, "ffmpeg", arguments+" -f mp4 -movflags delay_moov+default_base_moof -frag_duration 2000000 -", nil))
}

func parseFile(data []byte) *Clip {
	return testutil.RequireValue(ParseSegment(media.ContainerFMP4, data, bytes.Index(data, []byte("moof"))-typeOffset, 0))
}

func encodeClip(t *testing.T, clip *Clip) []byte {
	t.Helper()
	segment, _, err := clip.Encode()
	testutil.RequireSuccess(t, err)
	return segment
}

func expectDecodedCount(t *testing.T, segment []byte, entries, text string, minCount int) {
	t.Helper()
	if output := runTool(t, "ffprobe", "-show_entries "+entries+" -", segment); bytes.Count(output, []byte(text)) < minCount {
		t.Errorf("expected %q at least %d times in:\n%s", text, minCount, output)
	}
}

func TestSurroundAudioDecodesAfterMultiplexingAndConversion(t *testing.T) {
	for codec, layout := range map[string]string{"aac": "5.1(side)", "libopus": "5.1", "ac3": "5.1(side)", "eac3": "5.1(side)"} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			merged := createFMP4Clip(t, h264Input).Merge(createFMP4Clip(t, audioInput+"-c:a "+codec+" -af aformat=channel_layouts="+layout))
			expectDecodedCount(t, encodeClip(t, merged), "frame=channels", "channels=6", 30)
			expectDecodedCount(t, testutil.RequireValue(merged.ConvertToMPEGTS()), "frame=channels", "channels=6", 30)
		})
	}
}

func TestPackedAndPausedDolbyAudioIsMultiplexedIntoFMP4(t *testing.T) {
	video := createFMP4Clip(t, h264Input)
	for format, codecName := range map[string]string{"ac3": "ac-3", "eac3": "ec-3"} {
		packed := testutil.RequireValue(ParsePackedAudio(runTool(t, "ffmpeg", audioInput+"-ac 6 -f "+format+" -", nil), 0))
		merged := video.Merge(testutil.RequireValue(packed.ConvertAudio(media.ContainerFMP4)))
		expectDecodedCount(t, encodeClip(t, merged), "frame=channels", "channels=6", 30)

		paused := encodeClip(t, video.Merge(testutil.RequireValue(DeclareAudio(media.ContainerFMP4, codecName, nil))))
		fragment := testutil.RequireValue(merged.EncodeFragment(parseFile(paused), time.Second))
		expectDecodedCount(t, slices.Concat(paused, fragment), "frame=channels", "channels=6", 30)
	}
}

func TestMultiplexingKeepsTheColorDescription(t *testing.T) {
	video := createFMP4Clip(t, videoInput+"-c:v libvpx-vp9 -deadline realtime -color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc")
	expectDecodedCount(t, encodeClip(t, video.Merge(createFMP4Clip(t, audioInput))), "stream=color_transfer", "smpte2084", 1)
}

func TestMultiplexingKeepsProgramDescriptors(t *testing.T) {
	_, body := encodeSample(t, media.ContainerMPEGTS, 0)
	testutil.RequireSuccess(t, addProgramDescriptors(body, []*track{{programDescriptors: []byte("\x05\x04CUEI")}}))
	clip := testutil.RequireValue(ParseMPEGTS(body, 0))
	for demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(encodeClip(t, clip.Merge(clip)))); ; {
		if table := testutil.RequireValue(demuxer.NextData()).PMT; table != nil {
			if len(table.ProgramDescriptors) != 1 || table.ProgramDescriptors[0].Registration == nil {
				t.Errorf("got the program descriptors %v, expected one registration", table.ProgramDescriptors)
			}
			return
		}
	}
}

func TestConversionKeepsManySlicesTimesAndID3Tags(t *testing.T) {
	const tag, editOffset = "ID3\x04\x00\x00\x00\x00\x00\x04goal", time.Hour
	clip := createFMP4Clip(t, h264Input+"-x264-params slice-max-mbs=1")
	clip.tracks[0].editOffset, clip.events = editOffset, appendID3Event(nil, sample{decodeTime: convertToTicks(editOffset, mpegTSTimeScale), payload: []byte(tag)})
	segment := testutil.RequireValue(clip.ConvertToMPEGTS())
	expectDecodedCount(t, segment, "frame=width", "width=160", 10)
	converted := testutil.RequireValue(ParseMPEGTS(segment, 0))
	if tags := converted.tracks[len(converted.tracks)-1]; converted.GetStart() != editOffset || string(tags.samples[0].payload) != tag || tags.getSampleTime(0) != editOffset {
		t.Errorf("%d tracks start at %s, expected video and the ID3 tag at %s", len(converted.tracks), converted.GetStart(), editOffset)
	}
}

func TestFragmentWithAnotherAudioConfigurationIsAnError(t *testing.T) {
	if _, err := createFMP4Clip(t, audioInput).EncodeFragment(createFMP4Clip(t, audioInput+"-ar 24000"), 0); !errors.Is(err, ErrCodecChanged) {
		t.Errorf("got the error %v, expected ErrCodecChanged", err)
	}
}

func TestStreamsKeepTheirPacketIDsAndCodecs(t *testing.T) {
	var mapper StreamMapper
	var output []byte
	for _, order := range []string{"-map 0 -map 1", "-map 1 -map 0 -output_ts_offset 1.1"} {
		segment := runTool(t, "ffmpeg", audioInput+h264Input+order+" -c:a aac -f mpegts -", nil)
		testutil.RequireSuccess(t, mapper.MapPackets(segment))
		output = append(output, segment...)
	}
	Counters{}.Renumber(output)
	expectDecodedCount(t, output, "frame=width", "width=160", 20)
	if err := mapper.MapPackets(runTool(t, "ffmpeg", audioInput+h264Input+"-c:a ac3 -f mpegts -", nil)); !errors.Is(err, ErrCodecChanged) {
		t.Errorf("got the error %v for AC-3 after AAC, expected ErrCodecChanged", err)
	}
}

func TestMP3ContinuesAtAnySampleRate(t *testing.T) {
	var mapper StreamMapper
	for _, sampleRate := range []string{"24000", "48000", "22050"} {
		testutil.RequireSuccess(t, mapper.MapPackets(runTool(t, "ffmpeg", audioInput+"-c:a libmp3lame -ar "+sampleRate+" -f mpegts -", nil)))
	}
	if len(mapper.streams) != 1 {
		t.Errorf("the output has the streams %v, expected one", mapper.streams)
	}
}

func TestConversionKeepsEveryEventScheme(t *testing.T) {
	// A splice_null command, with enough stuffing for two transport packets.
	section := append([]byte("\xfc\x30\xd9\x00\x00\x00\x00\x00\x00\x00\xff\xf0\x00\x00\x00\x00"), make([]byte, 204)...)
	updateChecksum(section)
	// The event is 1/2 s after the start of the segment.
	const fields = "\x00\x00\x00\x00\x00\x02\x00\x00\x00\x01\x00\x00\x00\x04\x00\x00\x00\x07"
	boxes := [][]byte{
		encodeBox("emsg", make([]byte, 4), []byte(spliceScheme+fields), section),
		encodeBox("emsg", make([]byte, 4), []byte("urn:example:score"+fields+"1:0")),
	}
	clip := createFMP4Clip(t, h264Input)
	clip.events = slices.Concat(boxes...)
	segment := testutil.RequireValue(clip.ConvertToMPEGTS())
	expectDecodedCount(t, segment, "stream=codec_name", "scte_35", 1)
	expectDecodedCount(t, segment, "packet=size", "size=220\n", 1)
	tags := testutil.RequireValue(ParseMPEGTS(segment, 0)).tracks[1]
	for index, box := range boxes {
		if tag := tags.samples[index].payload; measureID3Tag(tag) != len(tag) || !bytes.HasSuffix(tag, box) || tags.getSampleTime(index) != time.Second/2 {
			t.Errorf("got %q at %s, expected an ID3 tag with %q at 500ms", tag, tags.getSampleTime(index), box)
		}
	}
}
