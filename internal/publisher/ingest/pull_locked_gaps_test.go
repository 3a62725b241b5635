package ingest

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// The primary fails after segment 9, plus failureDelay. The ranges of gaps have a first and an end index.
func TestGapsDoNotMakeALockedBackupAnotherEncoder(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, track             string
		primaryGaps, backupGaps [2]int
		primaryLag, backupLag   time.Duration
		failureDelay            time.Duration
		isDated                 bool
		maxLostCount            int
	}{
		{name: "last segment", track: "high", backupGaps: [2]int{9, 10}, primaryLag: 4 * time.Second},
		{name: "several segments", track: "audio", backupGaps: [2]int{7, 10}, isDated: true},
		{name: "all earlier segments", track: "high", backupGaps: [2]int{0, 10}},
		{name: "gaps continue after the move", track: "audio", backupGaps: [2]int{9, 13}, maxLostCount: 3},
		// The pull passes on the primary's gaps until it has seen the backup list media, which is up to segment 9 and segment 15.
		{name: "backup lags within the primary's gaps", track: "high", primaryGaps: [2]int{3, 99}, backupGaps: [2]int{3, 6}, backupLag: 7 * time.Second, maxLostCount: 7},
		{name: "gaps on both servers exceed the playlist", track: "high", primaryGaps: [2]int{3, 99}, backupGaps: [2]int{3, 15}, failureDelay: 20 * time.Second, maxLostCount: 13},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				primary := modelServer{lag: test.primaryLag, faults: []serverFault{{faultFails, "", 21*time.Second + test.primaryLag + test.failureDelay, modelEndTime}}}
				model := serverModel{
					servers: []modelServer{primary, {lag: test.backupLag}}, isDated: test.isDated, pullStart: 4300*time.Millisecond + test.primaryLag,
					maxDelay: 40 * time.Millisecond, maxSessionCount: 1, maxLostCounts: map[string]int{test.track: test.maxLostCount},
				}
				model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
					body = markGaps("/0/"+test.track, test.primaryGaps[0], test.primaryGaps[1])(request, elapsed, body)
					return markGaps("/1/"+test.track, test.backupGaps[0], test.backupGaps[1])(request, elapsed, body)
				}
				model.checkPull(t)
			})
		})
	}
}
