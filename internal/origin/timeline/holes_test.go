package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestStandbysSegmentIsKeptIfTheChannelLacksOneOfItsRenditions(t *testing.T) {
	const holeIndex = 40
	// A pattern has a letter for each rendition of that segment: 'o' is punctual, 'l' late, and 'x' lost.
	for _, testCase := range []struct {
		primary, standby string
		isKept           bool
	}{{"ox", "oo", true}, {"ox", "xo", true}, {"ox", "ol", true}, {"ol", "oo", false}, {"ol", "ol", false}, {"ox", "ox", false}, {"oo", "ox", false}} {
		for _, isLocked := range []bool{false, true} {
			t.Run(fmt.Sprint(testCase, isLocked), func(t *testing.T) {
				l := newTestLog(t)
				var uploads []scheduledUpload
				addSegment := func(session string, index int, pattern string) {
					next := l.scheduleRun(session, index, index, 0)[0]
					if isLocked {
						lockTo(0)(index)(&next.entry)
					}
					whole := next.entry.Renditions[0]
					selectRenditions := func(letter byte) (entry upload.Entry) {
						entry, entry.Renditions = next.entry, nil
						for renditionIndex := range pattern {
							entry.Renditions = append(entry.Renditions, whole)
							if entry.Renditions[renditionIndex].Bitrate += int64(renditionIndex); pattern[renditionIndex] != letter {
								upload.RemoveSegment(&entry.Renditions[renditionIndex])
							}
						}
						return entry
					}
					uploads = append(uploads, scheduledUpload{next.time, selectRenditions('o')})
					if late := selectRenditions('l'); late.HasEncoderSegment() {
						// The standby's arrives first.
						age := map[string]int{"a": 5, "b": 3}[session]
						withAge(second * time.Duration(age))(&late)
						makeLate(&late)
						uploads = append(uploads, scheduledUpload{next.time + second*time.Duration(age), late})
					}
				}
				for index := holeIndex - 17; index < holeIndex; index++ {
					addSegment("a", index, "oo")
				}
				addSegment("b", holeIndex-1, "oo")
				addSegment("a", holeIndex, testCase.primary)
				addSegment("b", holeIndex, testCase.standby)
				for index := holeIndex + 1; index < holeIndex+20; index++ {
					addSegment("a", index, "oo")
				}
				l.uploadRuns(uploads)
				if _, isKept := l.Channels[missedName].findPlacement(upload.CandidateKey{Session: 'b', Index: holeIndex}); isKept != testCase.isKept {
					t.Errorf("expected a copy to be %t, got %t", testCase.isKept, isKept)
				}
				l.requireLabels(missedName, "")
			})
		}
	}
}
