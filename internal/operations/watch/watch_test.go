package watch

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

type fakeStream struct {
	events []client.Event
	// remainingAtReturn is the number of unread events at the first ReturnToLive.
	remainingAtReturn int
}

func (s *fakeStream) ReadEvent(context.Context) (client.Event, error) {
	if len(s.events) == 0 {
		return nil, client.ErrExpiredToken
	}
	event := s.events[0]
	s.events = s.events[1:]
	return event, nil
}

func (s *fakeStream) ReturnToLive() { s.remainingAtReturn = max(s.remainingAtReturn, len(s.events)) }

func createSegment(sequence uint64, data string) client.Segment {
	return client.Segment{Sequence: sequence, Data: []byte(data), Container: client.ContainerSynthetic, Duration: 2 * time.Second, Bitrate: 400e3}
}

func TestEveryEventIsPrintedUntilStreamFails(t *testing.T) {
	events := []client.Event{
		client.RetryAfter{Delay: time.Second}, client.Unreachable{Cause: client.ErrNoAnswer},
		client.TransportChange{Transport: client.TransportHTTPS}, client.EdgeChange{Edge: netip.MustParseAddrPort("192.0.2.1:443")},
		createSegment(7, "a"), client.StreamLate{Sequence: 8, Cause: client.ErrSourceLate},
		client.Skip{First: 8, Last: 9, Reason: client.SkipLate}, client.Jump{Sequence: 10}, client.RenditionChange{Bitrate: 1e6},
	}
	expected := strings.Fields("retry_after unreachable transport_change edge_change segment stream_late skip jump rendition_change")
	for _, isJSON := range []bool{false, true} {
		var output bytes.Buffer
		if err := Run(t.Context(), &fakeStream{events: events}, Settings{Events: &output, IsJSON: isJSON}); !errors.Is(err, client.ErrExpiredToken) {
			t.Errorf("error is %v", err)
		}
		var names []string
		for line := range strings.Lines(output.String()) {
			var object struct{ Event string }
			if !isJSON {
				object.Event = strings.Fields(line)[1]
			} else if err := json.Unmarshal([]byte(line), &object); err != nil {
				t.Fatal(err)
			}
			names = append(names, object.Event)
		}
		if !slices.Equal(names, expected) {
			t.Errorf("output is:\n%s", &output)
		}
	}
}

func TestSegmentCountAndReplayDuration(t *testing.T) {
	stream := &fakeStream{events: []client.Event{createSegment(1, "a"), createSegment(2, "b"), createSegment(3, "c"), createSegment(4, "d")}}
	var media bytes.Buffer
	err := Run(t.Context(), stream, Settings{Events: io.Discard, Media: &media, SegmentCount: 3, ReplayDuration: 3 * time.Second})
	if err != nil || media.String() != "abc" || stream.remainingAtReturn != 2 {
		t.Errorf("wrote %q, returned to live with %d segments left, error %v", &media, stream.remainingAtReturn, err)
	}
}

func TestClipWithTwoOffsetsHasExactlyTheSegmentsBetweenThem(t *testing.T) {
	// The segments begin 12, 10, 8 and 6 s before the live point of the request.
	for _, test := range []struct {
		from, to, liveAdvance time.Duration
		expected              string
	}{
		{12 * time.Second, 10 * time.Second, 0, "a"}, {12 * time.Second, 8 * time.Second, 0, "ab"}, {11 * time.Second, 8 * time.Second, 0, "ab"},
		{11 * time.Second, 7 * time.Second, 0, "abc"}, {10*time.Second + time.Millisecond, 8 * time.Second, 0, "ab"}, {12 * time.Second, 8 * time.Second, time.Minute, "abc"},
	} {
		stream := &fakeStream{}
		for index, data := range []string{"a", "b", "c", "d"} {
			segment := createSegment(uint64(1+index), data)
			segment.LiveDistance = 12*time.Second - time.Duration(index)*segment.Duration + test.liveAdvance
			stream.events = append(stream.events, segment)
		}
		var media bytes.Buffer
		if err := Run(t.Context(), stream, Settings{Events: io.Discard, Media: &media, ClipOffset: test.from, ClipDuration: test.from - test.to}); err != nil || media.String() != test.expected {
			t.Errorf("from %v to %v: wrote %q with error %v, expected %q", test.from, test.to, &media, err, test.expected)
		}
	}
}

func TestClipEndsWithoutWaitingForALaterSegment(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, test := range []struct {
		settings       Settings
		expected       string
		remainingCount int
	}{
		{Settings{EndTime: start.Add(4 * time.Second)}, "ab", 2}, {Settings{EndTime: start.Add(5 * time.Second)}, "ab", 1}, {Settings{EndTime: start.Add(7 * time.Second)}, "abd", 0},
		// The clip can start just before the end of the first segment.
		{Settings{ClipDuration: 2 * time.Second}, "ab", 2}, {Settings{ClipDuration: 3 * time.Second}, "ab", 1}, {Settings{ClipDuration: 6 * time.Second}, "abd", 0},
	} {
		stream := &fakeStream{}
		for index, data := range []string{"a", "b", "", "d"} {
			segment := createSegment(uint64(1+index), data)
			segment.ProgramTime = start.Add(time.Duration(index) * segment.Duration)
			if stream.events = append(stream.events, segment); data == "" {
				stream.events[index] = client.Skip{First: 3, Last: 3, Duration: segment.Duration}
			}
		}
		var media bytes.Buffer
		test.settings.Events, test.settings.Media = io.Discard, &media
		if err := Run(t.Context(), stream, test.settings); err != nil || media.String() != test.expected || len(stream.events) != test.remainingCount {
			t.Errorf("%v, %v: wrote %q with %d events left, error %v", test.settings.EndTime, test.settings.ClipDuration, &media, len(stream.events), err)
		}
	}
}

func TestClipContinuesInTheNextStream(t *testing.T) {
	stream := &fakeStream{events: []client.Event{createSegment(1, "a"), client.End{Sequence: 2, HasRestarted: true}, createSegment(3, "b")}}
	var media bytes.Buffer
	if err := Run(t.Context(), stream, Settings{Events: io.Discard, Media: &media, ClipDuration: time.Second}); err != nil || media.String() != "ab" {
		t.Errorf("wrote %q with error %v, expected both segments", &media, err)
	}
}

func TestClipAfterTheEndOfItsStreamIsAnError(t *testing.T) {
	stream := &fakeStream{events: []client.Event{client.End{Sequence: 3}}}
	if err := Run(t.Context(), stream, Settings{Events: io.Discard, EndTime: time.Unix(1e9, 0)}); !errors.Is(err, errEmptyClip) {
		t.Errorf("got error %v, expected %v", err, errEmptyClip)
	}
}

func TestClipWithinAGapIsAnError(t *testing.T) {
	later := createSegment(3, "a")
	later.ProgramTime = time.Unix(1e9, 0)
	for _, settings := range []Settings{{Events: io.Discard, ClipDuration: time.Second}, {Events: io.Discard, EndTime: later.ProgramTime}} {
		stream := &fakeStream{events: []client.Event{client.Skip{First: 1, Last: 2, Duration: 4 * time.Second}, later}}
		if err := Run(t.Context(), stream, settings); !errors.Is(err, errEmptyClip) {
			t.Errorf("got error %v, expected %v", err, errEmptyClip)
		}
	}
}

func TestBlockedPipeDoesNotPreventExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, &fakeStream{events: []client.Event{createSegment(1, "a")}}, Settings{Events: io.Discard, Media: writer}); err != nil {
			t.Error(err)
		}
	})
}

// endedStream is a Stream whose context ended before any event.
type endedStream struct{ fakeStream }

func (*endedStream) ReadEvent(ctx context.Context) (client.Event, error) { return nil, ctx.Err() }

func TestDurationWithoutSegmentIsAnError(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if err := copyEvents(ctx, &endedStream{}, Settings{Events: io.Discard}); !errors.Is(err, ErrNoSegment) {
		t.Errorf("got error %v, expected %v", err, ErrNoSegment)
	}
}

func TestMissingTrackIsNamedOnce(t *testing.T) {
	var output strings.Builder
	settings := Settings{Events: &output, RequestedTracks: map[client.TrackKind]string{client.TrackAudio: "ES", client.TrackSubtitles: "es"}}
	var segment client.Segment
	segment.Tracks = []client.Track{{Kind: client.TrackAudio, Language: "es-MX"}}
	for range 2 {
		if err := settings.PrintEvent(0, segment); err != nil {
			t.Fatal(err)
		}
	}
	if strings.Count(output.String(), "the channel has no subtitles \"es\"\n") != 1 {
		t.Errorf("got %q, expected one line that names only the subtitles", &output)
	}
}

func TestSubtitlesFollowEachTimestampMap(t *testing.T) {
	var output strings.Builder
	recorder := newRecorder(&Settings{Subtitles: &output})
	for _, text := range []string{"90000\n\n00:02.200 --> 00:02.500\nfirst", "270000\n\n00:00.200 --> 00:00.500\nfirst\n\n00:01.000 --> 00:01.500 line:1\nsecond"} {
		data := []byte("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00.000,MPEGTS:" + text)
		if err := recorder.writeSubtitles([]client.Track{{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: data}}); err != nil {
			t.Fatal(err)
		}
	}
	if expected := "90000\n\n00:02.200 --> 00:02.500\nfirst\n\n00:00:03.000 --> 00:00:03.500 line:1\nsecond\n\n"; !strings.HasSuffix(output.String(), expected) {
		t.Errorf("got %q, expected the suffix %q", &output, expected)
	}
}

func TestAudioThatIsNotMultiplexedFailsTheRecording(t *testing.T) {
	segment := client.Segment{Sequence: 1, Container: client.ContainerMPEGTS}
	segment.Tracks = []client.Track{{Kind: client.TrackAudio, IsSelected: true, Data: []byte("audio")}}
	if err := newRecorder(&Settings{Media: io.Discard}).writeSegment(&segment); !errors.Is(err, errSeparateAudio) {
		t.Errorf("got the error %v, expected %v", err, errSeparateAudio)
	}
}

// recordRestart returns the subtitles of three segments of 2 s with the given bytes and track, each from a new encoder.
func recordRestart(t *testing.T, data []byte, track client.Track) string {
	var output strings.Builder
	recorder := newRecorder(&Settings{Subtitles: &output})
	for index := range uint32(3) {
		segment := client.Segment{Sequence: uint64(index + 1), Data: data, Container: client.ContainerMPEGTS, Discontinuity: index, Duration: 2 * time.Second}
		segment.Tracks = []client.Track{track}
		testutil.RequireSuccess(t, recorder.writeSegment(&segment))
	}
	return output.String()
}

// encodeFMP4WebVTT returns the boxes that give the format and the times of WebVTT in fMP4.
func encodeFMP4WebVTT(startMilliseconds ...int) (initSection, fragments string) {
	encodeField := func(value int) string { return string(binary.BigEndian.AppendUint32(nil, uint32(value))) }
	encodeBox := func(contents string) string { return encodeField(4+len(contents)) + contents }
	zero := encodeField(0)
	for _, start := range startMilliseconds {
		fragments += encodeBox("moof" + encodeBox("traf"+encodeBox("tfdt"+encodeField(1<<24)+zero+encodeField(start))))
	}
	header, handler := encodeBox("mdhd"+zero+zero+zero+encodeField(1000)+zero+zero), encodeBox("hdlr"+zero+zero+"text"+zero+zero+zero+"\x00")
	return encodeBox("moov" + encodeBox("trak"+encodeBox("mdia"+header+handler))), fragments
}

// encodeVideo returns 2 s of MPEG-TS whose first timestamp is startSeconds.
func encodeVideo(t *testing.T, startSeconds int) []byte {
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	arguments := fmt.Sprintf("-f lavfi -i testsrc2=size=64x36 -t 2 -c:v libx264 -output_ts_offset %d -muxdelay 0 -f mpegts -", startSeconds)
	return testutil.RequireValue(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output())
}

func TestSubtitlesFollowTheTimestampsOfTheRecordedVideo(t *testing.T) {
	const hour = 3600
	type input struct{ sequence, discontinuity, startSeconds, durationSeconds, expectedSeconds int }
	formatTiming := func(seconds int) string {
		return fmt.Sprintf("%02d:%02d:%02d.000 --> %02[1]d:%02[2]d:%02[3]d.500\ngoal\n\n", seconds/hour, seconds/60%60, seconds%60)
	}
	for name, inputs := range map[string][]input{
		"gaps before a discontinuity": {{1, 0, 60, 2, 0}, {4, 1, 66, 2, 6}},
		"skip that ffmpeg closes":     {{1, 0, 60, 2, 0}, {3, 0, 64, 2, 4}, {20, 0, 98, 2, 6}},
		"splice to later timestamps":  {{1, 0, 60, 2, 0}, {2, 1, 1000, 2, 2}},
		"old encoder":                 {{1, 0, 14 * hour, 2, 0}},
		"long recording":              {{1, 0, hour, 10 * hour, 0}, {2, 0, 11 * hour, 10 * hour, 10 * hour}, {3, 0, 28 * hour, 2, 27 * hour}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var output strings.Builder
			recorder := newRecorder(&Settings{Subtitles: &output})
			for _, c := range inputs {
				segment := client.Segment{
					Sequence: uint64(c.sequence), Discontinuity: uint32(c.discontinuity), Duration: time.Duration(c.durationSeconds) * time.Second,
					Container: client.ContainerMPEGTS, Data: encodeVideo(t, c.startSeconds),
				}
				segment.Tracks = []client.Track{{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\n" + formatTiming(c.startSeconds))}}
				testutil.RequireSuccess(t, recorder.writeSegment(&segment))
				if expected := formatTiming(c.expectedSeconds); !strings.HasSuffix(output.String(), expected) {
					t.Fatalf("got %q, expected the suffix %q", &output, expected)
				}
			}
		})
	}
}

func TestSubtitlesOfAnOldEncoderKeepTheirTimesBesideEncryptedVideo(t *testing.T) {
	const cue = "14:00:00.000 --> 14:00:01.000\ngoal"
	track := client.Track{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\n" + cue)}
	if actual := recordRestart(t, []byte("ciphertext"), track); !strings.Contains(actual, cue) {
		t.Errorf("got %q, expected the cue %q", actual, cue)
	}
}

func TestSubtitlesHaveTheTimesOfTheRecording(t *testing.T) {
	checkTimes := func(data []byte) error {
		const expected = "MPEGTS:5400000\n\n00:00:00.500 --> 00:00:01.000\ngoal\n\n00:00:02.500 --> 00:00:03.000\ngoal\n\n00:00:04.500 --> 00:00:05.000\ngoal\n\n"
		track := client.Track{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\n01:00.500 --> 01:01.000\ngoal")}
		if actual := recordRestart(t, data, track); !strings.HasSuffix(actual, expected) {
			return fmt.Errorf("got %q, expected the suffix %q", actual, expected)
		}
		return nil
	}
	video := encodeVideo(t, 60)
	testutil.RequireSuccess(t, checkTimes(video))
	initSection, fragment := encodeFMP4WebVTT(60_000)
	_, expected := encodeFMP4WebVTT(60_000, 62_000, 64_000)
	track := client.Track{Kind: client.TrackSubtitles, Container: client.ContainerFMP4, Data: []byte(initSection + fragment), InitLength: len(initSection)}
	if actual := recordRestart(t, video, track); actual != initSection+expected {
		t.Errorf("got the fMP4 subtitles %q, expected %q", actual, initSection+expected)
	}
}

// Ciphertext that begins at 59 s looks like one that begins at 60 s, so only the encoder's times are exact (journal/bug-recorded-cues-beside-aes-128.md).
func TestSubtitlesBesideEncryptedVideoHaveTheTimesOfTheRecording(t *testing.T) {
	var output strings.Builder
	recorder := newRecorder(&Settings{Subtitles: &output})
	for index, timing := range []string{"00:01:00.500 --> 00:01:01.000", "00:00:00.500 --> 00:00:01.000"} {
		segment := client.Segment{Sequence: uint64(index + 1), Data: []byte("ciphertext"), Container: client.ContainerMPEGTS, Discontinuity: uint32(index), Duration: 2 * time.Second}
		segment.Tracks = []client.Track{{Kind: client.TrackSubtitles, Container: client.ContainerWebVTT, Data: []byte("WEBVTT\n\n" + timing + "\ngoal")}}
		testutil.RequireSuccess(t, recorder.writeSegment(&segment))
	}
	const cues = "WEBVTT\n\n00:%[1]s:00.500 --> 00:%[1]s:01.000\ngoal\n\n00:%[1]s:02.500 --> 00:%[1]s:03.000\ngoal\n\n"
	testutil.ExpectFailure(t, "recorded-cues-count-from-encoder-with-aes-128", "^the cues count from the first encoder's start$", func() error {
		switch output.String() {
		case fmt.Sprintf(cues, "00"):
			return nil
		case fmt.Sprintf(cues, "01"):
			return errors.New("the cues count from the first encoder's start")
		default:
			return fmt.Errorf("got %q, expected two cues 2 s apart", &output)
		}
	})
}

func TestTagsOfAPartlyDeliveredSegmentArePrintedOnce(t *testing.T) {
	var output strings.Builder
	settings, program := Settings{Events: &output}, client.Program{Tags: []string{"#EXT-X-CUE-IN"}}
	for _, event := range []client.Event{client.Part{Program: program}, client.Segment{Program: program}, client.Skip{}, client.Part{Program: program}, client.Skip{}} {
		testutil.RequireSuccess(t, settings.PrintEvent(0, event))
	}
	if strings.Count(output.String(), "CUE-IN") != 2 {
		t.Errorf("got %q, expected the tag once for each of two segments", &output)
	}
}

func TestReplayDurationContinuesAcrossTheEndOfAnEarlierStream(t *testing.T) {
	stream := &fakeStream{events: []client.Event{createSegment(1, "a"), client.End{HasRestarted: true}, createSegment(3, "b"), client.End{}}}
	var media bytes.Buffer
	if err := Run(t.Context(), stream, Settings{Events: io.Discard, Media: &media, ReplayDuration: 3 * time.Second}); err != nil || media.String() != "ab" {
		t.Errorf("wrote %q with the error %v, expected both segments", &media, err)
	}
}

func TestRemainderIsRecorded(t *testing.T) {
	stream := &fakeStream{events: []client.Event{createSegment(1, "a"), client.Skip{Remainder: new(createSegment(2, "b"))}, createSegment(3, "c"), client.End{}}}
	var media bytes.Buffer
	if err := Run(t.Context(), stream, Settings{Events: io.Discard, Media: &media}); err != nil || media.String() != "abc" {
		t.Errorf("wrote %q with the error %v, expected abc", &media, err)
	}
}
