package bundle

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRemainderContinuesTheMultiplexedAudio(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	encodeSource := func(arguments string) []byte {
		return testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f lavfi -i "+arguments+" -t 1 -f mpegts -")...).Output())
	}
	segments := [][]byte{encodeSource("testsrc2=size=64x36 -c:v libx264"), encodeSource("sine -c:a aac")}
	entry := &media.Entry{Container: media.ContainerMPEGTS, Renditions: []media.Rendition{{Length: len(segments[0])}}}
	entry.Tracks = []media.Track{{Container: media.ContainerMPEGTS, Rendition: media.Rendition{Length: len(segments[1])}}}
	selection := WithRemainders(FormatSelection("", ""), 128)
	buildBundle := func() Media {
		data, _, err := Build(entry, 0, selection, func(index int) ([]byte, error) { return segments[index], nil })
		testutil.RequireSuccess(t, err)
		return Media{Data: data, Container: entry.Container, Length: len(data)}
	}
	var unpacker Unpacker
	_, _, err := unpacker.UnpackSegment(buildBundle())
	testutil.RequireSuccess(t, err)

	entry.Duration, entry.Renditions[0].Length = media.RemainderDuration, 0
	if !HasRemainder(entry, 0, selection) || HasRemainder(entry, 0, FormatSelection("", "")) {
		t.Fatal("HasRemainder must hold exactly for the selection of WithRemainders")
	}
	output, _, err := unpacker.UnpackRemainder(buildBundle())
	testutil.RequireSuccess(t, err)
	clip := testutil.RequireValue(remux.ParseMPEGTS(output.Data, 0))
	if !output.IsMultiplexed || !clip.HasAudioSamples() || clip.GetDuration().Round(time.Second/4) != time.Second {
		t.Errorf("got %v of media with IsMultiplexed %t, expected 1s of multiplexed audio", clip.GetDuration(), output.IsMultiplexed)
	}
}

func TestFillerEntryCarriesTheAudioOfThePreviousVideo(t *testing.T) {
	segments, selection := [][]byte{[]byte("held picture"), []byte("soundsilence")}, WithRemainders(FormatSelection("", ""), 128)
	entry := &media.Entry{Duration: 2 * time.Second, Container: media.ContainerMPEGTS, Renditions: []media.Rendition{{Length: len(segments[0]), IsFiller: true}}}
	files := []media.File{{Length: 5, StartOffset: -time.Second, Duration: time.Second}, {Length: 7, Duration: 2 * time.Second, IsFiller: true}}
	entry.Tracks = []media.Track{{Container: media.ContainerMPEGTS, Rendition: media.Rendition{Length: len(segments[1])}, Files: files}}
	if !HasRemainder(entry, 0, selection) {
		t.Fatal("the entry has no remainder")
	}
	data, _, err := Build(entry, 0, selection, func(index int) ([]byte, error) { return segments[index], nil })
	testutil.RequireSuccess(t, err)
	if header, video, err := Split(data); err != nil || len(video) > 0 || string(header.Tracks[0].Data) != "sound" || len(header.Tracks[0].Files) != 1 {
		t.Errorf("got the video %q, the tracks %+v and the error %v, expected only the first file", video, header.Tracks, err)
	}
	if files[0].StartOffset = -10 * time.Millisecond; HasRemainder(entry, 0, selection) {
		t.Error("audio of the dropout's own time is a remainder")
	}
}
