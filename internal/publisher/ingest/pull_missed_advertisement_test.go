package ingest

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkAudioAfterVideoOutage fails both renditions from start until the segments before 10 have left the playlist.
// The advertisements begin at the segments 5 and secondIndex. The audio never fails, so it must air from segment 10 on.
func checkAudioAfterVideoOutage(t *testing.T, start time.Duration, secondIndex int) (err error) {
	const end, firstListedIndex = 40100 * time.Millisecond, 10
	synctest.Test(t, func(t *testing.T) {
		model := &serverModel{
			servers:  []modelServer{{encoder: 1, faults: []serverFault{{faultFails, "low", start, end}, {faultFails, "high", start, end}}}},
			editFile: insertAdvertisements(5, secondIndex), startTime: time.Now().Add(-4300 * time.Millisecond),
		}
		p := startFormatPublisher(t)
		stop := p.startPull(model, "final", "master.m3u8")
		time.Sleep(modelSegmentCount*modelSegmentDuration + 30*time.Second)
		stop()
		segments := p.listPulledSegments()
		for index := firstListedIndex; index < modelSegmentCount && err == nil; index++ {
			if !slices.Contains(segments["audio"], modelEncoderStride+index) {
				err = fmt.Errorf("audio lacks the segment %d: got %v", index, segments)
			}
		}
	})
	return err
}

func TestPullKeepsAudioIfVideoBacklogPrecedesARecentAdvertisement(t *testing.T) {
	t.Parallel()
	if err := checkAudioAfterVideoOutage(t, 15*time.Second, 19); err != nil {
		t.Error(err)
	}
}

func TestPullKeepsAudioIfVideoMissesAWholeAdvertisement(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "missed-advertisement-loses-tracks", "audio lacks the segment", func() error { return checkAudioAfterVideoOutage(t, 11*time.Second, 19) })
}

func TestPullKeepsAudioIfVideoBacklogPrecedesAnOldAdvertisement(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "missed-advertisement-loses-tracks", "audio lacks the segment", func() error { return checkAudioAfterVideoOutage(t, 15*time.Second, 13) })
}
