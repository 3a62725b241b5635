package timeline

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// withAudio gives segment i an audio track by pattern[i-1]: 'o' has its file, 'd' defers it, 'g' has a gap, and 'x' has stopped.
// 'l' defers its file and has the previous one, and 'p' has filler for the previous one and then its own.
func withAudio(pattern string) func(int) func(*upload.Entry) {
	return func(index int) func(*upload.Entry) {
		return func(entry *upload.Entry) {
			track := media.Track{Kind: media.TrackAudio, Group: "audio", Name: "en", Container: entry.Container, Rendition: media.Rendition{Bitrate: 1}}
			switch pattern[index-1] {
			case 'o':
				track.Rendition = entry.Renditions[0]
			case 'd':
				track.IsDeferred, entry.Candidate.AudioLag = true, entry.Duration
			case 'l':
				track.Rendition, entry.Candidate.AudioLag = entry.Renditions[0], entry.Duration
			case 'p':
				track.Rendition = entry.Renditions[0]
				track.Files = []media.File{{Length: 1, StartOffset: -entry.Duration, Duration: entry.Duration, IsFiller: true}, {Length: track.Length - 1, Duration: entry.Duration}}
			case 'x':
				entry.Candidate.HasStoppedTrack = true
			}
			entry.Tracks = []media.Track{track}
		}
	}
}

func TestSegmentWithoutAudioYieldsToAStandbyOnlyIfItsAudioNeverFollows(t *testing.T) {
	for name, testCase := range map[string]struct{ primary, standby, expected string }{
		"audio stops":             {"ooodxxxx", "oooooooo", "a1 a2 a3 | b4 b5 b6 b7 b8"},
		"encoder crashes":         {"oood", "oooooooo", "a1 a2 a3 | b4 b5 b6 b7 b8"},
		"audio is late":           {"ooodoooo", "oooooooo", formatRun("a", 1, 8)},
		"long audio files":        {"oddoddod", "oododdod", formatRun("a", 1, 8)},
		"audio of the input ends": {"ooodxxxx", "ooodxxxx", formatRun("a", 1, 8)},
	} {
		for _, isLocked := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				l := newTestLog(t)
				schedule := func(session, pattern string) []scheduledUpload {
					if isLocked {
						return l.scheduleRun(session, 1, len(pattern), 0, withAudio(pattern), lockTo(0))
					}
					return l.scheduleRun(session, 1, len(pattern), 0, withAudio(pattern))
				}
				l.uploadRuns(schedule("a", testCase.primary), schedule("b", testCase.standby))
				l.advanceTo(l.now + second)
				l.requireLabels("match", testCase.expected)
				l.requireLabels(missedName, "")
			})
		}
	}
}

func TestSegmentWithoutAudioWaitsOnlyBesideAStandbyAndOnlyOnce(t *testing.T) {
	const pattern = "ooddodd"
	for expected, standbyCount := range map[string]int{"held appended": len(pattern), "appended appended": 0} {
		l := newTestLog(t)
		primary, standby := l.scheduleRun("a", 1, len(pattern), 0, withAudio(pattern)), l.scheduleRun("b", 1, standbyCount, millisecond, withAudio("ooooooo"))
		l.uploadRuns(primary[:3], standby[:min(3, standbyCount)])
		actual := string(l.GetDecision("match", primary[2].entry.Candidate.GetKey()).State)
		l.uploadRuns(primary[3:6], standby[min(3, standbyCount):min(6, standbyCount)])
		if actual += " " + string(l.GetDecision("match", primary[5].entry.Candidate.GetKey()).State); actual != expected {
			t.Errorf("expected the states %q of a3 and a6, got %q", expected, actual)
		}
	}
}

// uploadLockedAudio uploads the patterns of withAudio for the primary a, and for the standby b after standbyDelay.
func (l *testLog) uploadLockedAudio(primary, standby string, standbyDelay time.Duration) {
	l.uploadRuns(l.scheduleRun("a", 1, len(primary), 0, withAudio(primary), lockTo(0)), l.scheduleRun("b", 1, len(standby), standbyDelay, withAudio(standby), lockTo(0)))
	l.advanceTo(l.now + 15*second)
}

func TestStoppedAudioOfTheInputCausesNoChangeToADelayedStandby(t *testing.T) {
	const pattern = "ooooooodxxxxxxxx"
	for standbyDelay := 300 * millisecond; standbyDelay < 14*second; standbyDelay += 900 * millisecond {
		t.Run(standbyDelay.String(), func(t *testing.T) {
			l := newTestLog(t)
			l.uploadLockedAudio(pattern, pattern, standbyDelay)
			l.requireLabels("match", formatRun("a", 1, len(pattern)))
		})
	}
}

func TestDelayedStandbyReplacesStoppedAudio(t *testing.T) {
	const primary = "ooooooodxxxxxxxx"
	for _, standby := range []string{strings.Repeat("o", len(primary)), "ooooooodoooooooo"} {
		l := newTestLog(t)
		l.uploadLockedAudio(primary, standby, 6*second)
		testutil.RequireSuccess(t, l.checkState("b9", upload.StateAppended))
	}
	l := newTestLog(t)
	l.uploadLockedAudio(primary, strings.Repeat("o", len(primary)), 12*second)
	testutil.ExpectFailure(t, "delayed-standby-leaves-audio-stopped", "^b12 is covered", func() error { return l.checkState("b12", upload.StateAppended) })
}

func TestStandbysAudioIsKeptIfTheChannelHasAGapForADeferredFile(t *testing.T) {
	// The key is the primary's pattern and the standby's. The value has the standby's segments with the audio of the gap.
	for patterns, indexes := range map[[2]string][]uint64{
		{"ooooooodgooo", "oooooooooooo"}: {8, 9},
		{"oodoooodgooo", "oooooooooooo"}: {8, 9},
		{"ooooooogoooo", "ooooooodoooo"}: {9},
	} {
		for _, standbyDelay := range []time.Duration{300 * millisecond, 3 * second, 6 * second} {
			t.Run(fmt.Sprint(patterns, standbyDelay), func(t *testing.T) {
				l := newTestLog(t)
				l.uploadLockedAudio(patterns[0], patterns[1], standbyDelay)
				for _, index := range indexes {
					if !l.hasCopy("match", upload.CandidateKey{Session: 'b', Index: index}) {
						t.Errorf("expected a copy of b%d", index)
					}
				}
				testutil.RequireSuccess(t, l.checkState("a12", upload.StateAppended))
			})
		}
	}
}

func TestStandbysAudioIsKeptIfTheChannelHasFillerBesideAnotherFile(t *testing.T) {
	for _, standbyDelay := range []time.Duration{300 * millisecond, 3 * second} {
		l := newTestLog(t)
		l.uploadLockedAudio("oodoooodpooo", "oooooooooooo", standbyDelay)
		if !l.hasCopy("match", upload.CandidateKey{Session: 'b', Index: 8}) {
			t.Errorf("standby delay %v: expected a copy of b8", standbyDelay)
		}
	}
}

func TestLockedTakeoverPlaysEachAudioFileOnce(t *testing.T) {
	for symptom, patterns := range map[string][2]string{"1 2 3 4 4 5 6 7,": {"oooo", "dlllllll"}, "1 2 3 5 6 7 8,": {"dlll", "oooooooo"}} {
		l := newTestLog(t)
		l.uploadLockedAudio(patterns[0], patterns[1], 300*millisecond)
		var fileIndexes []int
		for _, entry := range l.Channels["match"].Entries {
			label := l.labels[entry.Renditions[0].Digest]
			switch index := int(label[1] - '0'); patterns[label[0]-'a'][index-1] {
			case 'o':
				fileIndexes = append(fileIndexes, index)
			case 'l':
				fileIndexes = append(fileIndexes, index-1)
			}
		}
		testutil.ExpectFailure(t, "takeover-misaligns-late-audio", "^got the audio files "+symptom, func() error {
			if actual := strings.Trim(fmt.Sprint(fileIndexes), "[]"); !strings.HasPrefix(actual, formatRun("", 1, 7)) {
				return fmt.Errorf("got the audio files %s, expected each once", actual)
			}
			return nil
		})
	}
}
