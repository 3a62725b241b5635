package timeline

import (
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// withAudio gives segment i an audio track by pattern[i-1]: 'o' has its file, 'd' defers it, and 'x' has stopped.
func withAudio(pattern string) func(int) func(*upload.Entry) {
	return func(index int) func(*upload.Entry) {
		return func(entry *upload.Entry) {
			track := media.Track{Kind: media.TrackAudio, Group: "audio", Name: "en", Container: entry.Container, Rendition: media.Rendition{Bitrate: 1}}
			switch pattern[index-1] {
			case 'o':
				track.Rendition = entry.Renditions[0]
			case 'd':
				track.IsDeferred, entry.Candidate.AudioLag = true, entry.Duration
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
