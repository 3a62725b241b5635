package remux

import (
	"bytes"
	"encoding/json"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

const (
	pictureInput = "-f lavfi -i testsrc2=size=328x184:rate=25:duration=6 "
	toneInput    = "-f lavfi -i sine=sample_rate=48000:duration=6 "
	x264Output   = "-c:v libx264 -preset veryfast -threads 1 -g 50 -sc_threshold 0 "
	x265Output   = "-c:v libx265 -preset superfast -x265-params log-level=none:pools=1:frame-threads=1:keyint=50:min-keyint=50:scenecut=0"
)

var segmentContainers = []media.Container{media.ContainerMPEGTS, media.ContainerFMP4}

// parseStoredTemplate passes the Template through JSON.
func parseStoredTemplate(t testing.TB, source mediatest.Track, index int) (stored *Template) {
	t.Helper()
	template, err := ParseTemplate(source.Container, source.InitSection, source.Bodies[index], 0)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, json.Unmarshal(testutil.RequireValue(json.Marshal(template)), &stored))
	return stored
}

// replaceSecondSegment returns the initialization section and the first three segments of source, of which the second is filler.
func replaceSecondSegment(t *testing.T, source mediatest.Track) [][]byte {
	t.Helper()
	first, third := parseStoredTemplate(t, source, 0), parseStoredTemplate(t, source, 2)
	filler, err := first.BuildFiller(first.End, third.Start, third)
	testutil.RequireSuccess(t, err)
	parts, counters := [][]byte{source.InitSection, source.Bodies[0], filler.Body, source.Bodies[2]}, Counters{}
	for _, part := range parts {
		counters.Renumber(part)
	}
	return parts
}

func expectHeldPicture(t *testing.T, frames []mediatest.Frame, keyframe mediatest.Frame) {
	t.Helper()
	if index := slices.IndexFunc(frames, func(frame mediatest.Frame) bool { return frame.Checksum != keyframe.Checksum }); index >= 0 || len(frames) != 50 {
		t.Errorf("got %d frames of which the one at %d differs, expected 50 copies of the keyframe", len(frames), index)
	}
}

func expectSilence(t *testing.T, frames []mediatest.Frame) {
	t.Helper()
	var duration time.Duration
	for _, frame := range frames {
		if frame.Checksum == 0 {
			duration += frame.Duration
		}
	}
	// A decoder's overlap carries sound into the first frames.
	if duration < 1850*time.Millisecond || duration > 2100*time.Millisecond {
		t.Errorf("got %v of silence, expected 2s", duration)
	}
}

func TestFillerHoldsTheKeyframe(t *testing.T) {
	for name, arguments := range map[string]string{
		"CABAC":          x264Output,
		"CAVLC":          x264Output + "-profile:v baseline",
		"MBAFF":          x264Output + "-flags +ildct",
		"slices":         x264Output + "-slices 4 -bf 0 -weightp 0",
		"10-bit 4:2:2":   x264Output + "-pix_fmt yuv422p10le",
		"H.265":          x265Output + ":open-gop=0",
		"H.265 CRA":      x265Output + ":bframes=0:sao=1:weightp=1:ctu=64",
		"H.265 no WPP":   x265Output + ":open-gop=0:wpp=0:ctu=16:deblock=1,1 -pix_fmt yuv420p10le",
		"H.265 lossless": x265Output + ":open-gop=0:lossless=1",
	} {
		for _, container := range segmentContainers {
			t.Run(name+"/"+container.GetName(), func(t *testing.T) {
				t.Parallel()
				source := mediatest.EncodeTrack(t, container, strings.Replace(pictureInput, "=6", "=8", 1)+arguments)
				source.Bodies = source.Bodies[1:]
				parts := replaceSecondSegment(t, source)
				frames := mediatest.DecodeFrames(t, "v", "", parts...)
				if mediatest.ExpectContiguous(t, frames, time.Microsecond); len(frames) != 150 {
					t.Fatalf("got %d frames, expected 150", len(frames))
				}
				expectHeldPicture(t, frames[50:100], frames[0])
				if len(parts[2]) > len(parts[1])/2 && name != "H.265 lossless" {
					t.Errorf("filler has %d bytes, expected under half of %d", len(parts[2]), len(parts[1]))
				}
			})
		}
	}
}

func TestFillerRepeatsTheKeyframeOfAnotherCodec(t *testing.T) {
	source := mediatest.EncodeTrack(t, media.ContainerFMP4, pictureInput+"-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50")
	frames := mediatest.DecodeFrames(t, "v", "", replaceSecondSegment(t, source)...)
	expectHeldPicture(t, frames[50:100], frames[0])
}

func TestFillerIsSilent(t *testing.T) {
	for _, arguments := range []string{
		"aac -ac 1", "aac -ac 2 -ar 44100", "aac -channel_layout 3.0", "aac -channel_layout 4.0", "aac -channel_layout 5.0", "aac -ac 6", "aac -ac 8",
		"aac -channel_layout 5.1(side)", "aac -channel_layout 6.1", "aac -channel_layout 2.1",
		"ac3 -ac 1", "ac3 -ac 2 -ar 44100", "ac3 -ac 6", "eac3 -ac 1", "eac3 -ac 2", "eac3 -ac 6", "libmp3lame -ac 2 -ar 44100", "libopus -ac 1", "libopus -ac 2", "libopus -ac 6",
	} {
		for _, container := range segmentContainers {
			if container == media.ContainerMPEGTS && strings.Contains(arguments, "opus") {
				continue
			}
			t.Run(arguments+"/"+container.GetName(), func(t *testing.T) {
				t.Parallel()
				parts := replaceSecondSegment(t, mediatest.EncodeTrack(t, container, toneInput+"-aac_coder fast -c:a "+arguments))
				frames := mediatest.DecodeFrames(t, "a", "-err_detect crccheck+bitstream -guess_layout_max 0", parts...)
				mediatest.ExpectContiguous(t, frames[1:], 50*time.Microsecond)
				expectSilence(t, frames)
			})
		}
	}
}

func TestSilenceAfterOneShortenedFrameHasWholeFrames(t *testing.T) {
	for _, codec := range []string{"aac", "ac3"} {
		clip := createFMP4Clip(t, audioInput+"-c:a "+codec)
		audio := clip.tracks[0]
		expected := convertTicks(audio.getUsualDuration(), audio.timeScale)
		audio.samples, clip.body = audio.samples[1:2], nil
		audio.samples[0].duration /= 2
		template := testutil.RequireValue(ParseTemplate(clip.Container, clip.initSection, encodeClip(t, clip)[len(clip.initSection):], 0))
		if actual := template.Tracks[0].measureFrames(1); actual != expected || template.Tracks[0].End-template.Start != expected {
			t.Errorf("%s: a frame lasts %v, expected %v", codec, actual, expected)
		}
	}
}

func TestMultiplexedFillerContinuesBothTracks(t *testing.T) {
	for container, arguments := range map[media.Container]string{
		// The timestamps wrap within the filler.
		media.ContainerMPEGTS: "-output_ts_offset 95439.5 -hls_segment_options mpegts_start_pid=300:mpegts_pmt_start_pid=200", media.ContainerFMP4: "",
	} {
		source := mediatest.EncodeTrack(t, container, pictureInput+toneInput+x264Output+"-r 30000/1001 -g 60 -c:a aac "+arguments)
		parts := replaceSecondSegment(t, source)
		audio := mediatest.DecodeFrames(t, "a", "", parts...)
		mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "v", "", parts...), time.Microsecond)
		mediatest.ExpectContiguous(t, audio, 50*time.Microsecond)
		expectSilence(t, audio)
		parseLayout := func(body []byte) uint32 {
			return testutil.RequireValue(ParseSegment(container, slices.Concat(parts[0], body), len(parts[0]), 0)).ComputeLayout()
		}
		if source.Bodies = parts[1:]; parseLayout(parts[2]) != parseLayout(parts[1]) || parseStoredTemplate(t, source, 1).ClockLead != parseStoredTemplate(t, source, 0).ClockLead {
			t.Errorf("%s filler has other streams or another program clock than the encoder's segment", container.GetName())
		}
	}
}

func TestMultiplexedSilenceEndsWhereUnseenAudioBegins(t *testing.T) {
	for _, container := range segmentContainers {
		source := mediatest.EncodeTrack(t, container, strings.ReplaceAll(pictureInput+toneInput, "=6", "=30")+x264Output+"-s 96x64 -r 30000/1001 -g 60 -aac_coder fast")
		template := parseStoredTemplate(t, source, 1)
		for index := 3; index < len(source.Bodies); index++ {
			next := parseStoredTemplate(t, source, index)
			filler := testutil.RequireValue(template.BuildFiller(template.End, next.Start, nil))
			audio := testutil.RequireValue(ParseTemplate(container, source.InitSection, filler.Body, 0)).Tracks[1]
			// An edit list rounds to milliseconds, which can hide the order of two frames.
			if hole := next.Tracks[1].Start - audio.End; hole < -time.Microsecond || hole > time.Microsecond && container == media.ContainerMPEGTS || hole > 22*time.Millisecond {
				t.Errorf("%s: silence ends %v before the audio of segment %d", container.GetName(), hole, index)
			}
		}
	}
}

func TestShortFillerHasEnoughPacketsToBeRecognized(t *testing.T) {
	template := parseStoredTemplate(t, mediatest.EncodeTrack(t, media.ContainerMPEGTS, toneInput+"-t 1"), 0)
	if filler := testutil.RequireValue(template.BuildFiller(template.End, template.End, nil)); len(filler.Body) < 2048 {
		t.Errorf("got %d bytes, expected the 2048 that GStreamer probes", len(filler.Body))
	}
}

func TestEncryptedFillerNeedsNoKey(t *testing.T) {
	// Shaka Packager rotates the bytes of the key in each period. The third segment's decode time is in the second period.
	rotatedKey := mediatest.Key[2:] + mediatest.Key[:2]
	for _, test := range []struct{ encoding, arguments, key string }{
		{x264Output, "--protection_scheme cenc --clear_lead 0", mediatest.Key},
		{x264Output, "--protection_scheme cenc --clear_lead 0 --iv " + mediatest.Key, mediatest.Key},
		{x264Output, "--protection_scheme cbcs --clear_lead 0", mediatest.Key},
		{x264Output, "--protection_scheme cenc --clear_lead 0 --crypto_period_duration 2", rotatedKey},
		{x265Output + ":bframes=0", "--protection_scheme cbcs --clear_lead 0", mediatest.Key},
	} {
		t.Run(test.arguments, func(t *testing.T) {
			t.Parallel()
			tracks := mediatest.PackageTracks(t, pictureInput+toneInput+test.encoding, "", test.arguments, "m4s:in=media.mp4,stream=video", "m4s:in=media.mp4,stream=audio")
			decodeFiller := func(source mediatest.Track, stream string) []mediatest.Frame {
				template := parseStoredTemplate(t, source, 2)
				filler := testutil.RequireValue(template.BuildFiller(template.End, template.End+2*time.Second, nil))
				for _, path := range []string{"moof/pssh", "moof/traf/sgpd"} {
					if actual, expected := findBoxes(filler.Body, path), findBoxes(source.Bodies[2], path); test.key == rotatedKey && !slices.ContainsFunc(expected, func(box []byte) bool { return bytes.Equal(box, actual[0]) }) {
						t.Errorf("filler has %x at %s, expected %x", actual, path, expected)
					}
				}
				return mediatest.DecodeFrames(t, stream, "-decryption_key "+test.key, source.InitSection, filler.Body)
			}
			keyframe := mediatest.DecodeFrames(t, "v", "-decryption_key "+test.key, tracks[0].InitSection, tracks[0].Bodies[2])[0]
			expectHeldPicture(t, decodeFiller(tracks[0], "v"), keyframe)
			expectSilence(t, decodeFiller(tracks[1], "a"))
		})
	}
}

func TestFillerInAClearLeadUsesTheClearSampleEntry(t *testing.T) {
	source := mediatest.PackageTracks(t, pictureInput+x264Output, "", "--protection_scheme cbcs --clear_lead 4", "m4s:in=media.mp4,stream=video")[0]
	filler := replaceSecondSegment(t, source)[2]
	if header := parseTrackFragment(findBoxes(filler, "moof/traf")[0]).header; header.SampleDescriptionIndex != 2 || findBoxes(filler, "moof/traf/senc") != nil {
		t.Errorf("got sample entry %d, expected 2 and no senc box", header.SampleDescriptionIndex)
	}
}

func TestPackedAudioFillerHasATimestamp(t *testing.T) {
	for _, arguments := range []string{"", "--protection_scheme cbcs --clear_lead 0"} {
		source := mediatest.PackageTracks(t, toneInput, "", arguments, "aac:in=media.mp4,stream=audio")[0]
		filler := replaceSecondSegment(t, source)[2]
		if actual, expected := ReadFirstTimestamp(source.Container, nil, filler), ReadFirstTimestamp(source.Container, nil, source.Bodies[1]); actual != expected || actual.Ticks == 0 {
			t.Errorf("filler begins at %v, expected %v", actual, expected)
		}
		if bytes.Contains(filler, []byte("audioDescription")) != (arguments != "") {
			t.Errorf("with the arguments %q, filler begins with %q", arguments, filler[:150])
		}
		expectSilence(t, mediatest.DecodeFrames(t, "a", "-v error -f aac", filler))
	}
}

func TestSubtitleFillerIsEmpty(t *testing.T) {
	for _, source := range packageSubtitles(t) {
		filler := testutil.RequireValue(parseStoredTemplate(t, source, 0).BuildFiller(2*time.Second, 4*time.Second, nil))
		if source.Container == media.ContainerWebVTT {
			if !IsWebVTT(filler.Body) || len(ParseWebVTT(filler.Body, 0).Cues) > 0 {
				t.Errorf("got %q, expected only a header", filler.Body)
			}
		} else if text := testutil.RequireValue(ParseFMP4Text(source.InitSection, filler.Body)); text.Cues[0].Start != 2*time.Second || bytes.Contains(filler.Body, []byte("Goal")) {
			t.Errorf("got %q at %v, expected an empty fragment at 2s", filler.Body, text.Cues[0].Start)
		}
	}
}

func TestFillerHoldsTheKeyframeOfAnOpenGOP(t *testing.T) {
	for _, arguments := range []string{"-coder cabac", "-coder cavlc -slices 3", "-flags +ildct"} {
		for _, container := range segmentContainers {
			t.Run(arguments+"/"+container.GetName(), func(t *testing.T) {
				t.Parallel()
				source := mediatest.EncodeTrack(t, container, pictureInput+x264Output+"-x264-params open-gop=1:repeat-headers=1 "+arguments)
				template := parseStoredTemplate(t, source, 1)
				parts, counters := [][]byte{source.InitSection, source.Bodies[0], source.Bodies[1]}, Counters{}
				for _, start := range []time.Duration{template.End, template.End + 2*time.Second} {
					parts = append(parts, testutil.RequireValue(template.BuildFiller(start, start+2*time.Second, nil)).Body)
				}
				for _, part := range parts {
					counters.Renumber(part)
				}
				frames := mediatest.DecodeFrames(t, "v", "", parts...)
				expectHeldPicture(t, frames[len(frames)-100:][:50], frames[50])
				expectHeldPicture(t, frames[len(frames)-50:], frames[50])
			})
		}
	}
}

func FuzzFillerAndShift(f *testing.F) {
	sources := packageSubtitles(f)
	for _, container := range segmentContainers {
		for _, arguments := range []string{x264Output + "-c:a aac", x265Output + " -c:a eac3 -b:a 32k"} {
			sources = append(sources, mediatest.EncodeTrack(f, container, pictureInput+toneInput+arguments+" -s 96x64 -t 0.12"))
		}
	}
	sources = append(sources, mediatest.PackageTracks(f, pictureInput+toneInput+x264Output+"-s 96x64 -t 0.12", "", "--clear_lead 0 --crypto_period_duration 2",
		"m4s:in=media.mp4,stream=video", "m4s:in=media.mp4,stream=audio", "aac:in=media.mp4,stream=audio,skip_encryption=1")...)
	for _, source := range sources {
		f.Add(uint8(source.Container), source.InitSection, source.Bodies[0], int64(100*time.Hour))
	}
	f.Fuzz(func(t *testing.T, containerValue uint8, initSection, body []byte, offset int64) {
		container, original := media.Container(containerValue), bytes.Clone(body)
		ReadFirstTimestamp(container, initSection, body)
		_, _ = ExtractKeyframe(container, initSection, body)
		ShiftSpliceTags(string(body), time.Duration(offset))
		_, _ = Shift{Offset: time.Duration(offset)}.ShiftSegment(container, initSection, body)
		if template, err := ParseTemplate(container, initSection, body, 0); err == nil {
			_, _ = template.BuildFiller(template.End, template.End+100*time.Millisecond, template)
			template.ComputeShift(template, time.Duration(offset))
			testutil.RequireValue(json.Marshal(template))
		}
		if !bytes.Equal(body, original) {
			t.Error("the encoder's bytes have been changed")
		}
	})
}

// BenchmarkSegment uses 2 s of 1080p at 8 Mbit/s.
func BenchmarkSegment(b *testing.B) {
	for _, container := range segmentContainers {
		source := mediatest.EncodeTrack(b, container, "-f lavfi -i testsrc2=size=1920x1080:rate=25:duration=2,noise=alls=20:allf=t "+toneInput+x264Output+"-t 2 -b:v 8M -maxrate 8M -bufsize 2M")
		template := parseStoredTemplate(b, source, 0)
		for name, run := range map[string]func(){
			"timestamp": func() { ReadFirstTimestamp(container, source.InitSection, source.Bodies[0]) },
			"digest":    func() { media.ComputeDigest(source.Bodies[0]) },
			"shift":     func() { _, _ = Shift{Offset: time.Hour}.ShiftSegment(container, source.InitSection, source.Bodies[0]) },
			"counters":  func() { Counters{}.Renumber(source.Bodies[0]) },
			"template":  func() { _, _ = ParseTemplate(container, source.InitSection, source.Bodies[0], 0) },
			"filler":    func() { _, _ = template.BuildFiller(template.End, template.End+2*time.Second, nil) },
		} {
			b.Run(container.GetName()+"/"+name, func(b *testing.B) {
				for b.SetBytes(int64(len(source.Bodies[0]))); b.Loop(); {
					run()
				}
			})
		}
	}
}

func TestFillerHoldsAKeyframeOfShortFragments(t *testing.T) {
	source := mediatest.PackageTracks(t, pictureInput+"-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50", "", "--fragment_duration 0.5 --fragment_sap_aligned=false", "m4s:in=media.mp4,stream=video")[0]
	if count := len(findBoxes(source.Bodies[0], "moof")); count < 2 {
		t.Fatalf("the segment has %d fragments, expected several", count)
	}
	frames := mediatest.DecodeFrames(t, "v", "", replaceSecondSegment(t, source)...)
	expectHeldPicture(t, frames[50:100], frames[0])
}

func TestFillerMarksAudioWithAConstantIVAsClear(t *testing.T) {
	source := mediatest.PackageTracks(t, toneInput+"-c:a ac3 -ac 6", "", "--protection_scheme cbcs --clear_lead 0", "m4s:in=media.mp4,stream=audio")[0]
	buildFiller := func() []byte {
		template := parseStoredTemplate(t, source, 1)
		return testutil.RequireValue(template.BuildFiller(template.End, template.End+2*time.Second, nil)).Body
	}
	expected := buildFiller()
	for _, name := range []string{"senc", "saiz", "saio"} {
		for _, box := range findBoxes(source.Bodies[1], "moof/traf/"+name) {
			copy(box[typeOffset:], "free")
		}
	}
	if actual := buildFiller(); findBoxes(actual, "moof/traf/senc") == nil || !bytes.Equal(actual, expected) {
		t.Error("filler after a fragment without a senc box lacks the box that marks its samples as clear")
	}
}

// ffmpeg refuses subsamples without a pattern, and ignores sample groups, so nothing can mark a clear frame of 16 bytes or more for it.
func TestFFmpegDecryptsFillerOfSurroundAudio(t *testing.T) {
	source := mediatest.PackageTracks(t, toneInput+"-c:a ac3 -ac 6", "", "--protection_scheme cbcs --clear_lead 0", "m4s:in=media.mp4,stream=audio")[0]
	template := parseStoredTemplate(t, source, 1)
	filler := testutil.RequireValue(template.BuildFiller(template.End, template.End+2*time.Second, nil))
	testutil.ExpectFailure(t, "ffmpeg-refuses-cbcs-surround-filler", "pattern encryption is not present", func() error {
		command := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-decryption_key", mediatest.Key, "-i", "-", "-f", "null", "-")
		command.Stdin = bytes.NewReader(slices.Concat(source.InitSection, filler.Body))
		if output, err := command.CombinedOutput(); len(output) > 0 || err != nil {
			return errors.Join(errors.New(string(output)), err)
		}
		return nil
	})
}
