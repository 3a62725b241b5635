package continuity

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

// Each recording has three segments. At 1 s, its picture turns from black to white, a tone begins, and a cue is shown.
const (
	pictureInput = "-f lavfi -i color=black:size=96x64:rate=30000/1001:duration=5.8,negate=enable='gte(t,1)' "
	toneInput    = "-f lavfi -i aevalsrc='gte(t,1)*sin(3000*t)/2':s=48000:d=5.8 "
	videoOutput  = "-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 60 -sc_threshold 0 -x264-params b-adapt=0 "
	audioOutput  = "-c:a aac -aac_coder fast "
	// The indexes of the segments of a recording with separate audio. Its two renditions are equal.
	audioIndex, subtitleIndex = 2, 3
)

// recording is what ingest submits for one run of an encoder.
type recording []publisher.Submission

func encodeRecording(t *testing.T, container media.Container, isMultiplexed bool, arguments string) recording {
	t.Helper()
	if isMultiplexed {
		return newRecording(mediatest.EncodeTrack(t, container, pictureInput+toneInput+videoOutput+audioOutput+arguments))
	}
	if container == media.ContainerMPEGTS {
		arguments += " -avoid_negative_ts disabled"
	}
	return newRecording(mediatest.EncodeTrack(t, container, pictureInput+videoOutput+arguments), mediatest.EncodeTrack(t, container, toneInput+audioOutput+arguments))
}

func newRecording(video mediatest.Track, audioTracks ...mediatest.Track) (submissions recording) {
	for index := range 3 {
		parseFile := func(track mediatest.Track) ([]byte, *remux.Clip) {
			segment := slices.Concat(track.InitSection, track.Bodies[index])
			return segment, testutil.RequireValue(remux.ParseSegment(track.Container, segment, len(track.InitSection), 0))
		}
		segment, picture := parseFile(video)
		next := publisher.Submission{
			Channel: "final", Duration: picture.GetDuration(), TargetDuration: 2 * time.Second, Container: video.Container, Discontinuity: index == 0,
			Renditions: slices.Repeat([]media.Rendition{{Bitrate: 1, InitLength: len(video.InitSection)}}, 2), Segments: [][]byte{segment, segment},
		}
		for _, audio := range audioTracks {
			segment, sound := parseFile(audio)
			cues := "WEBVTT\n\n"
			if index == 0 {
				cues += fmt.Sprintf("00:00:%06.3f --> 00:00:59.000\nGoal\n\n", picture.GetStart().Seconds()+1)
			}
			next.Segments, next.Tracks = append(next.Segments, segment, []byte(cues)), []media.Track{
				{Kind: media.TrackAudio, Container: audio.Container, Rendition: media.Rendition{InitLength: len(audio.InitSection)}, Files: []media.File{
					{Length: len(audio.Bodies[index]), StartOffset: sound.GetStart() - picture.GetStart(), Duration: sound.GetDuration()},
				}},
				{Kind: media.TrackSubtitles, Container: media.ContainerWebVTT},
			}
		}
		submissions = append(submissions, next)
	}
	return submissions
}

// withGaps returns submission without the segments at indexes, or without any if there are no indexes.
func withGaps(submission publisher.Submission, indexes ...int) publisher.Submission {
	submission = newEntry(&submission).Submission
	for index := range submission.Segments {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			if submission.Segments[index], describeSegment(&submission, index).InitLength = nil, 0; index == audioIndex {
				start := submission.Tracks[0].Files[0].StartOffset
				submission.Tracks[0].Files = []media.File{{StartOffset: start, Duration: submission.Duration - start}}
			}
		}
	}
	return submission
}

func describeSegment(submission *publisher.Submission, index int) *media.Rendition {
	return (&media.Entry{Renditions: submission.Renditions, Program: submission.Program}).GetSegment(index)
}

// fixture is a Sink and its Spool, in simulated time. The index of a submission is its position in saved, plus 1.
type fixture struct {
	t           *testing.T
	sink        *Sink
	directory   string
	saved, late []*publisher.Submission
}

func runFixture(t *testing.T, run func(f *fixture)) *fixture {
	t.Helper()
	f := &fixture{directory: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		f.t = t
		f.openSink()
		defer func() { f.sink.Close() }()
		run(f)
	})
	f.t = t
	return f
}

func (f *fixture) openSink() {
	f.sink = Open(f, f.directory, slog.New(slog.NewTextHandler(f.t.Output(), nil)))
}

func (f *fixture) Submit(_ context.Context, submission *publisher.Submission) (uint64, error) {
	f.saved = append(f.saved, submission)
	return uint64(len(f.saved)), nil
}

func (f *fixture) SubmitLate(_ context.Context, _ uint64, submission *publisher.Submission) error {
	f.late = append(f.late, submission)
	return nil
}

func (f *fixture) GetLastSubmission(_ string, session uint64) (uint64, json.RawMessage) {
	for index, submission := range slices.Backward(f.saved) {
		if submission.Session == session {
			return uint64(index + 1), nil
		}
	}
	return 0, nil
}

// submitNow returns the last submission that the Spool has got.
func (f *fixture) submitNow(session uint64, submission publisher.Submission) *publisher.Submission {
	f.t.Helper()
	submission.Session, submission.ProgramTime = session, time.Now().Add(-submission.Duration)
	before := testutil.RequireValue(json.Marshal(&submission))
	testutil.RequireValue(f.sink.Submit(f.t.Context(), &submission))
	if !reflect.DeepEqual(before, testutil.RequireValue(json.Marshal(&submission))) {
		f.t.Error("Submit has changed its argument")
	}
	synctest.Wait()
	return f.saved[len(f.saved)-1]
}

// submitLive submits each at its end.
func (f *fixture) submitLive(session uint64, submissions ...publisher.Submission) (last *publisher.Submission) {
	f.t.Helper()
	for _, submission := range submissions {
		time.Sleep(submission.Duration)
		last = f.submitNow(session, submission)
	}
	return last
}

// listFiles returns the initialization section, which must not change, and the files of one track.
func (f *fixture) listFiles(segmentIndex int) (bodies [][]byte) {
	f.t.Helper()
	for index, submission := range f.saved {
		p := newEntry(submission).parts[segmentIndex]
		if bodies == nil {
			bodies = [][]byte{p.initSection}
		}
		for _, next := range p.files {
			if bodies = append(bodies, next.body); len(next.body) == 0 || !slices.Equal(p.initSection, bodies[0]) {
				f.t.Fatalf("entry %d has a gap or another initialization section in %s", index, p.trackID)
			}
		}
	}
	return bodies
}

func (f *fixture) expectNoDiscontinuity() {
	f.t.Helper()
	for index, submission := range f.saved[1:] {
		if previous := f.saved[index].Session; submission.Discontinuity || (submission.Session != previous) != (submission.ContinuedSession == previous) {
			f.t.Fatalf("entry %d of session %d continues %d with discontinuity %t, after session %d", index+1, submission.Session, submission.ContinuedSession, submission.Discontinuity, previous)
		}
	}
}

func (f *fixture) expectUnchanged(actual *publisher.Submission, expected publisher.Submission) {
	f.t.Helper()
	if !reflect.DeepEqual(actual.Segments, expected.Segments) || actual.ContinuedSession != 0 && !actual.Discontinuity {
		f.t.Errorf("session %d does not have the encoder's bytes, or continues session %d", actual.Session, actual.ContinuedSession)
	}
}
