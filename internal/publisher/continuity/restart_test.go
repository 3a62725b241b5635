package continuity

import (
	"fmt"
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

var containers = []media.Container{media.ContainerMPEGTS, media.ContainerFMP4}

// listOnsets returns the time of each frame that differs from the first and follows at least 0.8 s of its copies.
// It adds up the durations of the frames, as a player that concatenates them does.
func listOnsets(frames []mediatest.Frame) (onsets []time.Duration) {
	const minStillDuration = 800 * time.Millisecond
	position, stillDuration := frames[0].Start, time.Duration(0)
	for _, frame := range frames {
		if frame.Checksum != frames[0].Checksum {
			if stillDuration >= minStillDuration {
				onsets = append(onsets, position)
			}
			stillDuration = 0
		}
		position, stillDuration = position+frame.Duration, stillDuration+frame.Duration
	}
	return onsets
}

func TestTenRestartsKeepOneClock(t *testing.T) {
	for _, container := range containers {
		for _, isMultiplexed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/multiplexed=%t", container.GetName(), isMultiplexed), func(t *testing.T) {
				t.Parallel()
				const runCount = 11
				run := encodeRecording(t, container, isMultiplexed, "")
				f := runFixture(t, func(f *fixture) {
					for session := range uint64(runCount) {
						// Some runs crash before their last segment.
						f.submitLive(session+1, run[:3-session%2]...)
						time.Sleep(time.Duration(session*session)*77*time.Millisecond + 150*time.Millisecond)
					}
				})
				f.expectNoDiscontinuity()
				soundIndex := audioIndex
				if isMultiplexed {
					soundIndex = 0
				}
				pictures, sounds := mediatest.DecodeFrames(t, "v", "", f.listFiles(1)...), mediatest.DecodeFrames(t, "a", "", f.listFiles(soundIndex)...)
				mediatest.ExpectContiguous(t, pictures, 50*time.Microsecond)
				flashes, tones := listOnsets(pictures), listOnsets(sounds)
				cues := flashes
				if !isMultiplexed {
					cues = nil
					for _, cue := range remux.ParseWebVTT(slices.Concat(f.listFiles(subtitleIndex)...), 0).Cues {
						cues = append(cues, cue.Start)
					}
				}
				if len(flashes) != runCount || len(tones) != runCount || len(cues) != runCount {
					t.Fatalf("got flashes at %v, tones at %v and cues at %v, expected %d of each", flashes, tones, cues, runCount)
				}
				const halfAudioFrame = 11 * time.Millisecond
				for index, flash := range flashes {
					if soundError, cueError := tones[index]-flash-(tones[0]-flashes[0]), cues[index]-flash-(cues[0]-flashes[0]); soundError.Abs() > halfAudioFrame || cueError.Abs() > time.Millisecond {
						t.Errorf("after %d restarts, sound is off by %v and cues by %v", index, soundError, cueError)
					}
				}
			})
		}
	}
}

func TestPauseBecomesMarkedFiller(t *testing.T) {
	withCues, withoutCues := encodeRecording(t, media.ContainerFMP4, false, ""), encodeRecording(t, media.ContainerFMP4, true, "")
	for _, test := range []struct {
		run             recording
		pause, expected time.Duration
		isDiscontinuity bool
	}{
		{withoutCues, 3 * time.Second, 3 * time.Second, false}, {withoutCues, time.Minute, 2 * time.Second, false},
		{withCues, 10 * time.Second, 10 * time.Second, false}, {withCues, time.Minute, 2 * time.Second, true},
	} {
		run, pause, expected := test.run, test.pause, test.expected
		f := runFixture(t, func(f *fixture) {
			f.submitLive(1, run...)
			time.Sleep(pause)
			f.submitLive(2, run[0])
		})
		var total time.Duration
		for _, filler := range slices.Backward(f.saved[3 : len(f.saved)-1]) {
			if filler.HoldDuration != run[0].Duration+total {
				t.Errorf("filler is dated %v back, expected %v", filler.HoldDuration, run[0].Duration+total)
			}
			total += filler.Duration
			for index := range filler.Segments {
				if !describeSegment(filler, index).IsFiller {
					t.Errorf("segment %d in the pause is not marked", index)
				}
			}
		}
		testutil.ExpectNear(t, "filler in seconds", total.Seconds(), expected.Seconds(), 0.034)
		last, first := f.saved[len(f.saved)-2], f.saved[len(f.saved)-1]
		if jump := first.ProgramTime.Sub(last.ProgramTime) - last.Duration; first.Discontinuity != test.isDiscontinuity || (jump == 0) != (pause == expected) {
			t.Errorf("after a pause of %v, the dates jump by %v with discontinuity %t", pause, jump, first.Discontinuity)
		}
	}
}

func TestAudioThatMissesARestartStaysContiguous(t *testing.T) {
	for _, container := range containers {
		run := encodeRecording(t, container, false, "")
		// Each audio file travels in the next entry, and the last is lost.
		delayed := slices.Clone(run)
		for index := range delayed {
			delayed[index] = withGaps(run[index], audioIndex)
			track := &delayed[index].Tracks[0]
			if track.Files, track.IsDeferred = nil, index == 0; index > 0 {
				delayed[index].Segments[audioIndex], track.InitLength, track.Files = run[index-1].Segments[audioIndex], run[0].Tracks[0].InitLength, slices.Clone(run[index-1].Tracks[0].Files)
				track.Files[0].StartOffset -= run[index-1].Duration
			}
		}
		f := runFixture(t, func(f *fixture) {
			for session, submissions := range []recording{delayed, delayed, run} {
				f.submitLive(uint64(session+1), submissions...)
				time.Sleep(time.Second)
			}
		})
		f.expectNoDiscontinuity()
		f.saved = f.saved[1:]
		mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "a", "", f.listFiles(audioIndex)...), 50*time.Microsecond)
	}
}

func TestEncryptedRestartNeedsTheSameProtection(t *testing.T) {
	packageRun := func(arguments string) recording {
		tracks := mediatest.PackageTracks(t, pictureInput+toneInput+videoOutput+audioOutput, "", "--clear_lead 0 --protection_scheme "+arguments, "m4s:in=media.mp4,stream=video", "m4s:in=media.mp4,stream=audio")
		return newRecording(tracks[0], tracks[1])
	}
	// Shaka Packager draws an IV at each start. That of cbcs is in the initialization section.
	for arguments, isContinued := range map[string]bool{"cenc": true, "cenc --crypto_period_duration 2": true, "cbcs --iv " + mediatest.Key: true, "cbcs": false} {
		first, second := packageRun(arguments), packageRun(arguments)
		runFixture(t, func(f *fixture) {
			f.submitLive(1, first...)
			time.Sleep(time.Second)
			if saved := f.submitLive(2, second[0]); isContinued {
				f.expectNoDiscontinuity()
				f.listFiles(audioIndex)
			} else {
				f.expectUnchanged(saved, second[0])
			}
		})
	}
}

func TestSessionKeepsItsOwnTimestamps(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, false, "")
	end := withGaps(run[0])
	end.IsEnd = true
	otherSize := encodeRecording(t, media.ContainerMPEGTS, false, "-s 128x64")[0]
	for name, prepare := range map[string]func(f *fixture, first *publisher.Submission){
		"beside a running encoder": func(f *fixture, _ *publisher.Submission) { f.submitNow(1, run[2]) },
		"with shared timestamps":   func(_ *fixture, first *publisher.Submission) { first.HasSharedTimestamps = true },
		"after the end":            func(f *fixture, _ *publisher.Submission) { f.submitNow(1, end) },
		"after an operator's end":  func(f *fixture, _ *publisher.Submission) { f.submitNow(9, end) },
		"after a long outage":      func(*fixture, *publisher.Submission) { time.Sleep(maxSilence) },
		"with another encoding":    func(_ *fixture, first *publisher.Submission) { *first = otherSize },
		"with another track":       func(_ *fixture, first *publisher.Submission) { first.Tracks[0].Name = "es" },
		"with AES-128": func(_ *fixture, first *publisher.Submission) {
			first.Renditions[1].Keys = "#EXT-X-KEY:METHOD=AES-128\n"
		},
		"with a malformed segment": func(_ *fixture, first *publisher.Submission) { first.Segments[subtitleIndex] = []byte("Goal") },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.expectUnchanged(f.submitLive(1, run[:2]...), run[1])
				time.Sleep(5 * time.Second)
				first := newEntry(&run[0]).Submission
				prepare(f, &first)
				savedCount := len(f.saved)
				saved := f.submitNow(2, first)
				if f.expectUnchanged(saved, first); !saved.Discontinuity || len(f.saved) != savedCount+1 {
					t.Errorf("got %d entries and discontinuity %t, expected one with a discontinuity", len(f.saved)-savedCount, saved.Discontinuity)
				}
				f.expectUnchanged(f.submitLive(2, run[1]), run[1])
			})
		})
	}
}

func TestStoppedSessionIsContinuedAtOnce(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "")
	runFixture(t, func(f *fixture) {
		f.submitLive(1, run...)
		first := run[0]
		first.ContinuedSession = 1
		f.submitNow(2, first)
		f.expectNoDiscontinuity()
		first.ContinuedSession, first.Container = 2, media.ContainerFMP4
		if saved := f.submitNow(3, first); saved.ContinuedSession != 2 || !saved.Discontinuity {
			t.Errorf("another encoding follows session %d with discontinuity %t, expected 2 and true", saved.ContinuedSession, saved.Discontinuity)
		}
	})
}

func TestBackupThatWasTakenForARestartGetsItsTimestampsBack(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "")
	runFixture(t, func(f *fixture) {
		f.submitLive(1, run[0])
		time.Sleep(time.Second)
		shifted, index := f.submitLive(2, withGaps(run[0], 1)), uint64(len(f.saved))
		f.submitLive(1, run[1])
		for index, submission := range run[1:] {
			saved := f.submitNow(2, submission)
			if f.expectUnchanged(saved, submission); saved.Discontinuity != (index == 0) {
				t.Errorf("entry %d with the encoder's timestamps has discontinuity %t", index, saved.Discontinuity)
			}
		}
		late := withGaps(run[0], 0)
		late.Session = 2
		testutil.RequireSuccess(t, f.sink.SubmitLate(t.Context(), index, &late))
		if actual, expected := f.late[0].Renditions[1].FirstTimestamp, shifted.Renditions[0].FirstTimestamp; actual != expected {
			t.Errorf("the late rendition begins at %d, expected its entry's %d", actual, expected)
		}
	})
}

func TestOffsetSurvivesThePublishersCrash(t *testing.T) {
	run := encodeRecording(t, media.ContainerFMP4, false, "")
	f := runFixture(t, func(f *fixture) {
		f.submitLive(1, run...)
		// A publisher that stops cleanly can continue its session.
		f.sink.Close()
		f.openSink()
		time.Sleep(time.Second)
		f.submitLive(2, run[0])
		statePath := filepath.Join(f.directory, "final.json")
		state := testutil.RequireValue(os.ReadFile(statePath))
		f.submitLive(2, run[1])
		f.sink.Close()
		testutil.RequireSuccess(t, os.WriteFile(statePath, state, 0o600))
		f.openSink()
		f.submitLive(2, run[2])
	})
	f.expectNoDiscontinuity()
	mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, "v", "", f.listFiles(0)...), 50*time.Microsecond)
}

func TestFailedShiftIsADiscontinuity(t *testing.T) {
	run, later := encodeRecording(t, media.ContainerFMP4, true, ""), encodeRecording(t, media.ContainerFMP4, true, "-output_ts_offset 1000 -hls_segment_options movflags=+frag_discont")
	runFixture(t, func(f *fixture) {
		f.submitLive(1, run...)
		time.Sleep(time.Second)
		f.submitLive(2, later...)
		f.expectNoDiscontinuity()
		// The offset would make these times negative.
		saved := f.submitLive(2, run[1])
		if f.expectUnchanged(saved, run[1]); !saved.Discontinuity {
			t.Error("the return to the encoder's timestamps is not marked")
		}
	})
}

func TestClockContinuesAcrossTheTimestampWrap(t *testing.T) {
	beforeWrap, run := encodeRecording(t, media.ContainerMPEGTS, true, "-output_ts_offset 95436"), encodeRecording(t, media.ContainerMPEGTS, true, "")
	f := runFixture(t, func(f *fixture) {
		for session, submissions := range []recording{beforeWrap, run, beforeWrap} {
			f.submitLive(uint64(session+1), submissions...)
			time.Sleep(time.Second)
		}
	})
	f.expectNoDiscontinuity()
	for _, selector := range []string{"v", "a"} {
		mediatest.ExpectContiguous(t, mediatest.DecodeFrames(t, selector, "", f.listFiles(0)...), 50*time.Microsecond)
	}
}

func TestDamagedStateLosesNoMedia(t *testing.T) {
	submission := publisher.Submission{Channel: "final", Duration: time.Second, Container: media.ContainerMPEGTS, Renditions: make([]media.Rendition, 2), Segments: [][]byte{{1}, nil}}
	for _, state := range []string{"", `{"version":2}`, `{"version":1,"sessions":[null,{"id":1,"ladder":"1 \"\" \"\" \"\" \"\"","clock_stream":"x","streams":{"rendition 0":{"ends_in_filler":true}}}]}`} {
		runFixture(t, func(f *fixture) {
			f.sink.Close()
			testutil.RequireSuccess(t, os.WriteFile(filepath.Join(f.directory, "final.json"), []byte(state), 0o600))
			f.openSink()
			f.expectUnchanged(f.submitLive(1, submission), submission)
			f.expectUnchanged(f.submitLive(1, submission), submission)
		})
	}
}

func TestRestartWithSharedTimestampsOnlyGetsFiller(t *testing.T) {
	run := encodeRecording(t, media.ContainerFMP4, false, "")
	run[0].HasSharedTimestamps, run[2].HasSharedTimestamps, run[2].Discontinuity = true, true, true
	f := runFixture(t, func(f *fixture) {
		f.submitLive(1, run[0])
		time.Sleep(run[1].Duration)
		f.expectUnchanged(f.submitLive(2, run[2]), run[2])
	})
	f.expectNoDiscontinuity()
	f.expectContiguousStreams()
}

func TestCleanRestartOfThePublisherIsADiscontinuityOnlyWithAStep(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, false, "")
	for index, first := range run {
		runFixture(t, func(f *fixture) {
			f.submitLive(1, run[0])
			f.sink.Close()
			f.openSink()
			first.Discontinuity, first.ResumesSource = true, true
			if saved := f.submitLive(1, first); saved.Discontinuity != (index != 1) {
				t.Errorf("segment %d after segment 0 has discontinuity %t", index, saved.Discontinuity)
			}
		})
	}
}

func TestDatesNeverStepBackWithoutADiscontinuity(t *testing.T) {
	run := encodeRecording(t, media.ContainerMPEGTS, true, "")
	for _, hasEncoderDate := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			// These dates lead, as after a history.
			early, first := run[0], run[0]
			early.Session, early.ProgramTime, first.HasEncoderDate = 1, time.Now().Add(time.Minute), hasEncoderDate
			testutil.RequireValue(f.sink.Submit(t.Context(), &early))
			time.Sleep(time.Second)
			saved := f.submitLive(2, first)
			filler := f.saved[1]
			if isContinued := saved.ProgramTime.Equal(filler.ProgramTime.Add(filler.Duration)) && filler.Duration >= time.Second; isContinued == hasEncoderDate || saved.Discontinuity != hasEncoderDate {
				t.Errorf("encoder's date %t: got %v and discontinuity %t after %v of filler from %v", hasEncoderDate, saved.ProgramTime, saved.Discontinuity, filler.Duration, filler.ProgramTime)
			}
		})
	}
}

func TestRestartOfThePublisherFollowsThePlaylistsOfAES128(t *testing.T) {
	encrypted := publisher.Submission{
		Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS, Discontinuity: true,
		Renditions: []media.Rendition{{Bitrate: 1, Keys: "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.test/1\"\n"}}, Segments: [][]byte{make([]byte, 32)},
	}
	for _, followsLastSegment := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.submitLive(1, encrypted)
			f.sink.Close()
			f.openSink()
			first := encrypted
			first.ResumesSource, first.FollowsLastSegment = true, followsLastSegment
			if saved := f.submitLive(1, first); saved.Discontinuity == followsLastSegment {
				t.Errorf("with FollowsLastSegment %t, the entry has discontinuity %t", followsLastSegment, saved.Discontinuity)
			}
		})
	}
}
