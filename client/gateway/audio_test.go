package gateway

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// newSegmentWithLateAudio returns an encrypted segment that stores the audio of the previous one.
func newSegmentWithLateAudio(sequence uint64) client.Segment {
	segment := newSegmentWithAudio(sequence, client.ContainerMPEGTS, "", false)
	track := &segment.Tracks[0]
	segment.IsEncrypted, track.Data, track.Files[0].StartOffset = true, fmt.Appendf(nil, "a%04d", sequence-1), -segment.Duration
	return segment
}

func TestLateAudioIsCutAtTheTimesOfItsVideo(t *testing.T) {
	otherRendition, remainder, spliced := newSegmentWithLateAudio(3), newSegmentWithLateAudio(3), newSegmentWithAudio(4, client.ContainerMPEGTS, "", false)
	otherRendition.Bitrate, remainder.Data, spliced.Discontinuity = 2e6, nil, 1
	for name, test := range map[string]struct {
		events   []client.Event
		expected string
	}{
		"join":                {[]client.Event{newSegmentWithLateAudio(3)}, "a0001 a0002"},
		"change of rendition": {[]client.Event{otherRendition, newSegmentWithLateAudio(4)}, "a0001 a0002 DISCONTINUITY a0003"},
		"skip":                {[]client.Event{client.Skip{First: 3, Last: 6}, newSegmentWithLateAudio(7), newSegmentWithLateAudio(8)}, "a0001 GAP DISCONTINUITY a0007"},
		"splice":              {[]client.Event{client.Skip{First: 3, Last: 3, Remainder: &remainder}, spliced}, "a0001 a0002 DISCONTINUITY audio"},
	} {
		p := newWindowPlayback(selection{})
		for _, event := range append([]client.Event{newSegmentWithLateAudio(1), newSegmentWithLateAudio(2)}, test.events...) {
			p.applyEvent(event)
		}
		audio, video := p.window.BuildPlaylist("audio-00000000.m3u8"), p.window.BuildPlaylist("media.m3u8")
		var words []string
		for _, word := range regexp.MustCompile(`(?m)(GAP|DISCONTINUITY|^audio.*)$`).FindAllString(string(audio.Render()), -1) {
			if data, playlistName, _ := p.window.FindFile(word); playlistName != "" {
				word = string(data)
			}
			words = append(words, strings.Fields(word)...)
		}
		if actual := strings.Join(words, " "); actual != test.expected || len(audio.Items) != len(video.Items) {
			t.Errorf("%s: the audio of %d segments is %q, expected %q", name, len(video.Items), actual, test.expected)
		}
	}
}

func TestBrowserWithLateAudioJoinsOnce(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegmentWithLateAudio(1), newSegmentWithLateAudio(2)}, nil)
	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetURL(), nil))
	request.Close, request.Header = true, http.Header{"Sec-Fetch-Mode": {"cors"}}
	if _, playlist := testutil.SendRequest(http.DefaultClient, request); !strings.Contains(playlist, "0/audio-00000000.m3u8") || len(f.streams) != 1 {
		t.Errorf("got\n%s\nfrom %d streams, expected an audio playlist from 1", playlist, len(f.streams))
	}
}

func TestMultiplexedSegmentHasItsOwnAudioOrSilence(t *testing.T) {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields("-f lavfi -i testsrc2=s=64x36:r=10 -f lavfi -i sine=r=48000 -t 8 -map 0 -map 1 -c:v libx264 -g 20 -bf 0 -c:a aac "+
		"-f hls -hls_segment_type fmp4 -hls_fmp4_init_filename %v.mp4 -hls_segment_filename %v-%d.m4s -start_number 1 -var_stream_map"), "v:0 a:0", "%v.m3u8")...)
	command.Dir = directory
	testutil.RequireSuccess(t, command.Run())
	readSegment := func(trackIndex int, sequence uint64) (data []byte, initLength int) {
		initSection := testutil.RequireValue(os.ReadFile(filepath.Join(directory, fmt.Sprint(trackIndex, ".mp4"))))
		return slices.Concat(initSection, testutil.RequireValue(os.ReadFile(filepath.Join(directory, fmt.Sprintf("%d-%d.m4s", trackIndex, sequence))))), len(initSection)
	}
	p := newWindowPlayback(selection{})
	for sequence := uint64(2); sequence <= 4; sequence++ {
		segment := newSegmentWithAudio(sequence, client.ContainerFMP4, "", true)
		segment.SavedData, segment.SavedInitLength = readSegment(0, sequence)
		track := &segment.Tracks[0]
		track.Data, track.InitLength = readSegment(1, sequence-1)
		track.Container, track.Files[0] = client.ContainerFMP4, client.File{Offset: track.InitLength, Length: len(track.Data) - track.InitLength, StartOffset: -segment.Duration, Duration: segment.Duration}
		p.applyEvent(segment)
	}
	// The audio of segment 4 never arrives.
	p.applyEvent(client.End{Sequence: 5})
	initSection, _, _ := p.window.FindFile("init-2.mp4")
	for sequence := 2; sequence <= 4; sequence++ {
		body, _, _ := p.window.FindFile(fmt.Sprint(sequence, ".m4s"))
		video, audio, err := testutil.RequireValue(remux.ParseFMP4(initSection, body)).SplitAudio()
		testutil.RequireSuccess(t, err)
		if max((audio.GetStart()-video.GetStart()).Abs(), (audio.GetDuration()-video.GetDuration()).Abs()) > 50*time.Millisecond {
			t.Errorf("segment %d has %v of video from %v, and %v of audio from %v", sequence, video.GetDuration(), video.GetStart(), audio.GetDuration(), audio.GetStart())
		}
	}
}
