package continuity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

// expectContiguousStreams ignores the step in continuity counters at which the encoder's bytes follow filler.
func (f *fixture) expectContiguousStreams() {
	f.t.Helper()
	for segmentIndex, selector := range []string{"v", "v", "a"} {
		bodies := f.listFiles(segmentIndex)
		data := slices.Concat(bodies...)
		remux.Counters{}.Renumber(data)
		mediatest.ExpectContiguous(f.t, mediatest.DecodeFrames(f.t, selector, "", data), 50*time.Microsecond)
	}
}

func TestGapsBecomeMarkedFiller(t *testing.T) {
	for _, container := range containers {
		run := encodeRecording(t, container, false, "")
		for name, missing := range map[string][]int{"rendition": {0}, "tracks": {audioIndex, subtitleIndex}, "all": {0, 1, audioIndex, subtitleIndex}} {
			t.Run(container.GetName()+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := runFixture(t, func(f *fixture) { f.submitLive(1, run[0], withGaps(run[1], missing...), run[2]) })
				f.expectNoDiscontinuity()
				f.expectContiguousStreams()
				for index, original := range newEntry(&run[1]).parts {
					saved, isMissing := describeSegment(f.saved[1], index), slices.Contains(missing, index)
					if saved.IsFiller != isMissing || !isMissing && !bytes.Equal(f.saved[1].Segments[index], run[1].Segments[index]) ||
						!bytes.HasSuffix(f.saved[2].Segments[index], newEntry(&run[2]).parts[index].files[0].body) {
						t.Errorf("%s has the filler mark %t, or other bytes than the encoder's", original.trackID, saved.IsFiller)
					}
					if expected := original.readFirstTimestamp(); saved.FirstTimestamp != expected.Ticks || (saved.TimeScale == 0) != (index == subtitleIndex) {
						t.Errorf("%s begins at %d of %d per second, expected %+v", original.trackID, saved.FirstTimestamp, saved.TimeScale, expected)
					}
				}
			})
		}
	}
}

func TestDowntimeAfterACrashBecomesFiller(t *testing.T) {
	run := encodeRecording(t, media.ContainerFMP4, false, "")
	runFixture(t, func(f *fixture) {
		f.submitLive(1, run[0])
		statePath := filepath.Join(f.directory, "final.json")
		state := testutil.RequireValue(os.ReadFile(statePath))
		f.submitLive(1, run[1])
		f.sink.Close()
		testutil.RequireSuccess(t, os.WriteFile(statePath, state, 0o600))
		f.openSink()
		downtime := withGaps(run[2])
		downtime.Discontinuity, downtime.ResumesSource = true, true
		f.submitLive(1, downtime)
	}).expectContiguousStreams()
}

func TestGapRemainsWithoutTimestamps(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, false, "")
	encrypted, gap := newEntry(&run[1]).Submission, withGaps(run[2])
	for index := range encrypted.Renditions {
		encrypted.Renditions[index].Keys = "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/1\"\n"
	}
	runFixture(t, func(f *fixture) {
		if saved := f.submitLive(1, run[0], encrypted); saved.Renditions[0].TimeScale != 0 {
			t.Errorf("ciphertext has the time scale %d", saved.Renditions[0].TimeScale)
		}
		f.expectUnchanged(f.submitLive(1, gap), gap)
		gap.Discontinuity = true
		f.expectUnchanged(f.submitLive(1, run[0], gap), gap)
	})
}

func TestMediaThatDoesNotContinueFillerIsADiscontinuity(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "")
	runFixture(t, func(f *fixture) {
		if !f.submitLive(1, run[0], withGaps(run[1]), run[1]).Discontinuity {
			t.Error("a step back in timestamps is not marked")
		}
	})
}

func TestLateSubmissionGetsFillerOnlyBetweenItsFiles(t *testing.T) {
	run := encodeRecording(t, media.ContainerFMP4, false, "")
	late := withGaps(run[1], 0, 1, subtitleIndex)
	arrived := late.Tracks[0].Files[0]
	late.Tracks[0].Files = []media.File{arrived, {StartOffset: arrived.StartOffset + arrived.Duration, Duration: time.Second}}
	f := runFixture(t, func(f *fixture) { testutil.RequireSuccess(t, f.sink.SubmitLate(t.Context(), 1, &late)) })
	saved := f.late[0]
	if track := saved.Tracks[0]; track.IsFiller || track.Files[0] != arrived || !track.Files[1].IsFiller || saved.Segments[0] != nil || saved.Segments[subtitleIndex] != nil {
		t.Errorf("got the audio %+v and %d bytes of video", track, len(saved.Segments[0]))
	}
	mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "a", "", saved.Segments[audioIndex]), time.Microsecond)
}

func TestNoSilenceOverlapsALateFile(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, false, "")
	runFixture(t, func(f *fixture) {
		late := withGaps(run[1], 0, 1, subtitleIndex)
		late.Session, late.ProgramTime = 1, f.submitLive(1, run[0], withGaps(run[1], audioIndex)).ProgramTime
		testutil.RequireSuccess(t, f.sink.SubmitLate(t.Context(), 2, &late))
		f.expectUnchanged(f.late[0], late)
		f.expectUnchanged(f.submitLive(1, run[2]), run[2])
	})
}

func TestSilenceEndsBeforeTheEncodersNextCut(t *testing.T) {
	e := &entry{Submission: publisher.Submission{Duration: 2 * time.Second}}
	for start, nextCut := range map[time.Duration]time.Duration{-2020 * time.Millisecond: 1980 * time.Millisecond, -3 * time.Second: time.Second} {
		audio := &part{files: []file{{File: media.File{StartOffset: start, Duration: -start}}, {File: media.File{Duration: e.Duration}}}}
		new(trackState).shortenOpenGaps(audio, e)
		if hole := nextCut - audio.files[1].getEndOffset(); hole < cutJitter || hole > 2*cutJitter || audio.files[0].StartOffset != start {
			t.Errorf("got the gaps %+v, expected them to end just before %v", audio.files, nextCut)
		}
	}
}

func TestMultiplexedSilenceMeetsShiftedAudio(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "")
	f := runFixture(t, func(f *fixture) {
		f.submitLive(1, run...)
		// Each pause moves the audio by another part of a frame.
		for session := range uint64(12) {
			time.Sleep(time.Second + time.Duration(session)*40*time.Millisecond)
			f.submitLive(session+2, run[0], withGaps(run[1]), run[2])
		}
	})
	f.expectNoDiscontinuity()
	mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "a", "", f.listFiles(0)...), 50*time.Microsecond)
}

func TestFFmpegAcceptsTheEncodersCountersAfterFiller(t *testing.T) {
	t.Parallel()
	run := newRecording(mediatest.EncodeTrack(t, media.ContainerMPEGTS, "-f lavfi -i testsrc2=size=96x64:rate=30:duration=5.8 "+toneInput+videoOutput+audioOutput))
	bodies := runFixture(t, func(f *fixture) { f.submitLive(1, run[0], withGaps(run[1], 0), run[2]) }).listFiles(0)
	if (remux.Counters{}).Advance(slices.Concat(bodies...)) {
		t.Fatal("the continuity counters do not step")
	}
	mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "v", "-xerror", bodies...), 50*time.Microsecond)
}

func TestCountersContinueAfterFiller(t *testing.T) {
	t.Parallel()
	run := newRecording(mediatest.EncodeTrack(t, media.ContainerMPEGTS, "-f lavfi -i testsrc2=size=96x64:rate=30:duration=5.8 "+toneInput+videoOutput+audioOutput))
	bodies, counters := runFixture(t, func(f *fixture) { f.submitLive(1, run[0], withGaps(run[1], 0), run[2]) }).listFiles(0), remux.Counters{}
	testutil.ExpectFailure(t, "continuity-counters-step-after-filler", "step before the last file", func() error {
		if lastIndex := len(bodies) - 1; !counters.Advance(slices.Concat(bodies[:lastIndex]...)) {
			return errors.New("the continuity counters step before or within the filler")
		} else if !counters.Advance(bodies[lastIndex]) {
			return errors.New("the continuity counters step before the last file, which is the encoder's")
		}
		return nil
	})
}

// ffmpeg states this layout only in the first frame of MPEG-TS.
func TestFillerHasTheChannelLayoutOfAnEarlierSegment(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "-channel_layout 5.1(side)")
	f := runFixture(t, func(f *fixture) {
		f.submitLive(1, run[0], run[1], withGaps(run[2]))
		time.Sleep(time.Second)
		f.submitLive(2, run...)
	})
	f.expectNoDiscontinuity()
	data := slices.Concat(f.listFiles(0)...)
	remux.Counters{}.Renumber(data)
	if frames := mediatest.DecodeFrames(t, "a", "-guess_layout_max 0", data); frames[len(frames)-1].Start-frames[0].Start < 12*time.Second {
		t.Errorf("got %d audio frames, expected over 12s", len(frames))
	}
}
