package ingest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// runGapCases calls check with dated and undated models of a primary and each of backups, once for a rendition and once for the audio.
func runGapCases(t *testing.T, backups []modelServer, check func(t *testing.T, model *serverModel, track string)) {
	for _, backup := range backups {
		for _, track := range []string{"high", "audio"} {
			for _, isDated := range []bool{false, true} {
				t.Run(fmt.Sprint("encoder ", backup.encoder, " lag ", backup.lag, " ", track, " dated ", isDated), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						check(t, &serverModel{servers: []modelServer{{}, backup}, isDated: isDated, pullStart: 4300 * time.Millisecond, maxDelay: 40 * time.Millisecond}, track)
					})
				})
			}
		}
	}
}

// markGapsOnBothServers is markGaps for one track.
func markGapsOnBothServers(track string, firstIndex, endIndex int) fileEditor {
	return func(request *http.Request, elapsed time.Duration, body []byte) []byte {
		return markGaps("/0/"+track, firstIndex, endIndex)(request, elapsed, markGaps("/1/"+track, firstIndex, endIndex)(request, elapsed, body))
	}
}

func TestPullSavesATrackAfterGapsOnBothServers(t *testing.T) {
	t.Parallel()
	// The backup is the first to list the segment after the gaps if its lag is negative.
	backups := []modelServer{{}, {lag: -300 * time.Millisecond}, {encoder: 1}, {encoder: 1, lag: -300 * time.Millisecond}}
	for _, indexes := range [][2]int{{0, 4}, {0, 11}, {7, 14}} {
		t.Run(fmt.Sprint(indexes), func(t *testing.T) {
			runGapCases(t, backups, func(t *testing.T, model *serverModel, track string) {
				model.editFile, model.maxLostCounts, model.maxSessionCount = markGapsOnBothServers(track, indexes[0], indexes[1]), map[string]int{track: indexes[1] - indexes[0]}, 1
				model.checkPull(t)
			})
		})
	}
}

var laggingBackups = []modelServer{{encoder: 1}, {encoder: 1, lag: 3 * time.Second}, {encoder: 1, lag: 6 * time.Second}, {lag: 3 * time.Second}, {lag: 6 * time.Second}}

func TestOneGapInOneTrackOfAPullChangesNoEncoder(t *testing.T) {
	t.Parallel()
	runGapCases(t, laggingBackups, func(t *testing.T, model *serverModel, track string) {
		// Without dates, the pull would take the last segments of a lagging backup for a continuation after the primary's end.
		model.servers[1].faults = []serverFault{{faultFails, "", 40 * time.Second, modelEndTime}}
		model.editFile, model.maxLostCounts, model.maxSessionCount = markGaps("/0/"+track, 7, 8), map[string]int{track: 1}, 1
		model.checkPull(t)
	})
}

func TestOneGapInOneTrackOfAPullDelaysNoOther(t *testing.T) {
	t.Parallel()
	runGapCases(t, laggingBackups, func(t *testing.T, model *serverModel, track string) {
		model.editFile = markGaps("/0/"+track, 7, 8)
		model.checkDelays(t, "low", 3*time.Second)
	})
}

func TestPullFillsOneGapFromABackupWithTheSameEncoder(t *testing.T) {
	t.Parallel()
	runGapCases(t, []modelServer{{}}, func(t *testing.T, model *serverModel, track string) {
		model.editFile, model.maxSessionCount = markGaps("/0/"+track, 7, 8), 1
		model.checkPull(t)
	})
}

func TestPullChangesItsEncoderForATrackThatListsOnlyGaps(t *testing.T) {
	t.Parallel()
	runGapCases(t, []modelServer{{encoder: 1}}, func(t *testing.T, model *serverModel, track string) {
		model.editFile, model.maxLostCounts, model.maxSessionCount = markGaps("/0/"+track, 7, 99), map[string]int{track: 2}, 2
		model.checkPull(t)
	})
}

func TestShortOutageLosesNoTrackForWhichTheBackupListsGaps(t *testing.T) {
	t.Parallel()
	runGapCases(t, []modelServer{{encoder: 1}}, func(t *testing.T, model *serverModel, track string) {
		model.servers[0].faults = []serverFault{{faultFails, "", 15 * time.Second, 22 * time.Second}}
		model.editFile, model.maxSessionCount = markGaps("/1/"+track, 0, 99), 1
		model.checkPull(t)
	})
}

func TestTrackThatBeginsWithGapsAfterAMoveOvertakesNoOther(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		model := serverModel{
			servers: []modelServer{{}, {encoder: 1, lag: -150 * time.Millisecond}}, pullStart: 4300 * time.Millisecond, maxDelay: time.Duration(20+random.IntN(40)) * time.Millisecond,
			maxLostCounts: map[string]int{"high": 4, "audio": 5},
		}
		// Only the backup has low from 10 to 13.
		model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
			for _, edit := range []fileEditor{markGaps("/0/low", 10, 16), markGaps("/0/high", 10, 16), markGaps("/1/high", 8, 14), markGaps("/1/audio", 8, 14)} {
				body = edit(request, elapsed, body)
			}
			return body
		}
		model.checkPull(t)
	})
}
