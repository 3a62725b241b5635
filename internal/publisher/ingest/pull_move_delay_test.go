package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkMoveDelay fails the primary for good, and returns an error if a segment of low is saved over 5 s after its listing.
func checkMoveDelay(t *testing.T, editFile fileEditor) (err error) {
	synctest.Test(t, func(t *testing.T) {
		model := &serverModel{
			servers: []modelServer{{faults: []serverFault{{faultFails, "", 15 * time.Second, modelEndTime}}}, {encoder: 1}}, isDated: true, editFile: editFile, startTime: time.Now(),
		}
		p := startFormatPublisher(t)
		defer p.startPull(model, "final", "master.m3u8")()
		const count = 8
		listingTime := model.startTime.Add(count * modelSegmentDuration)
		for time.Sleep(time.Until(listingTime)); len(p.listPulledSegments()["low"]) < count && time.Since(listingTime) < time.Minute; {
			time.Sleep(100 * time.Millisecond)
		}
		if delay := time.Since(listingTime); delay > 5*time.Second {
			err = fmt.Errorf("the first segment from the backup is saved %v after its listing", delay)
		}
	})
	return err
}

func TestPullMovesInTimeToABackupThatListsGapsForATrack(t *testing.T) {
	testutil.RequireSuccess(t, checkMoveDelay(t, nil))
	for _, track := range []string{"high", "audio"} {
		testutil.ExpectFailure(t, "pull-moves-late-to-backup-with-gaps", `is saved \d+(\.\d)?s after`, func() error { return checkMoveDelay(t, markGaps("/1/"+track, 0, 99)) })
	}
}
